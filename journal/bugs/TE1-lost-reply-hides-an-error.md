# TE1: a lost reply turns a mutation's error into `DataUnavailableError` (open)

- **Found by** the chaos checker's failover check, in a `standard` run.
- **Symptom.** A node paused for 1.2 s during an update of a missing array. The update raised
  `DataUnavailableError` ("was aborted, or expired") instead of `ArrayNotFoundError`. Nothing changed.
- **Cause.** An attempt that fails aborts its intent, and records no cause. If its reply is lost, the
  retry finds only that the intent is gone.
- **Fix.** None was tried. The abort could store the error as a commit stores its receipt.
- **Test.** `test_update_of_a_missing_array_keeps_its_error_after_a_lost_reply`, expected to fail.
