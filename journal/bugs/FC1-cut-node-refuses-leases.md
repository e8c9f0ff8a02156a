# FC1: A cut node refuses lease renewals, so live pins expire

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** A client that reached only a cut node lost its pinned version in a cut of 135 s.
  0.4.0 kept it.
- **Cause:** The fix of HI2 made a node that is reported as failed refuse every command.
- **Fix:** It serves renewals, which need only the catalog.
- **Failed attempts:** None.
- **Test:** `test_pin_survives_if_client_reaches_only_a_cut_node`.
- **Cost:** None.
