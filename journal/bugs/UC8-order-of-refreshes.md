# UC8: A refresh with an older snapshot undid a newer one

- **Found by:** A model that tested transfers.
- **Symptom:** A refresh that was briefly cut from the source pinned newer rows than one that
  started after it. The older rows prevailed.
- **Cause:** FC2's fix ordered pulls by their start in the destination, not by their snapshots.
- **Fix:** The source returns a catalog revision at which the pinned version was current. The start
  orders only pulls from a 0.4.0 source, or across a recovery of the source's catalog.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_refresh_order.py`.
- **Cost:** An optional field in one message and two records.
