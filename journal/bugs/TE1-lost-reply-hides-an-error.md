# TE1: a lost reply turns a mutation's error into `DataUnavailableError`

- **Found by** the chaos checker's failover check, in a `standard` run.
- **Symptom.** A node paused for 1.2 s during an update of a missing array. The update raised
  `DataUnavailableError` ("was aborted, or expired") instead of `ArrayNotFoundError`. Nothing changed.
- **Cause.** An attempt that fails aborts its intent, and records no cause. If its reply is lost, the
  retry finds only that the intent is gone.
- **Fix.** The abort stores the error under the request's new `call_id`, and a later attempt of that
  call raises it. It expires with the receipts.
- **Failed attempt.** Without `call_id`, a second `commit()` of a staged write repeated an error that
  was no longer true.
- **Cost.** A failed mutation takes one more catalog read, and a record of up to 1,024 characters.
- **Test.** `test_failed_update_keeps_its_error_after_a_lost_reply`.
