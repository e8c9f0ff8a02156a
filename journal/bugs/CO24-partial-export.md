# CO24: SIGTERM left a hidden partial export

- **Found by:** A model that tested the connectors.
- **Symptom:** A `.partial` file stayed after SIGTERM or SIGHUP.
- **Cause:** The default action of these signals skips `finally` blocks.
- **Fix:** While the file exists, a handler removes it and raises the signal again. SIGKILL still
  leaves it.
- **Tests:** `test_stopped_export_leaves_no_file`, `test_ignored_sighup_stays_ignored`.
- **Cost:** None.
