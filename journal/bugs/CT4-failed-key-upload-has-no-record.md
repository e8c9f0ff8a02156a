# CT4: a keyed pull that fails before its submission has no record

- **Found by** the chaos checker, which was then made to exempt this one message from P5 (KA58).
- **Symptom.** `pull(keys=...)` raised `TransferFailedError` if the keys did not reach the source in time, but its
  ID was unknown afterwards.
- **Cause.** The client submitted the pull only after the upload.
- **Fix.** It submits the pull with the upload's error, and the destination records a failed attempt. The
  checker's exemption is deleted.
- **Rejected.** Another error class would break the programs that catch this one.
- **Test.** `test_pull_whose_keys_do_not_reach_the_source_has_a_record` in `tests/scan/test_key_upload.py`.
- **Cost.** None.
