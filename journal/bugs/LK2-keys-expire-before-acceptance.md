# LK2: a pull's keys expire during a cut before its acceptance

- **Found by** a model that tested pulls under link faults.
- **Symptom.** The clusters are cut for 30 s between the upload of the keys and the acceptance, with
  `stall_timeout=40`. The pull then fails with "no reachable node has the selection's keys". After a
  cut of 5 s it completes.
- **Cause.** Until acceptance only the upload's pin retains the keys, and it expires after 20 s
  (`transfer/key_staging.py`). Its renewal uploads nothing, and the coordinator never sends the
  destination's copy.
- **Fix.** Once the keys have arrived, the client extends the upload's pin by `stall_timeout`, as a transfer's own
  pin is. If that call fails, it uploads again. It does not release the pin if the pull's outcome is unknown.
- **Rejected.** A long pin from the start would outlive a client that dies during the upload by over 20 s. If the
  coordinator sent the destination's copy, it would need the client's rules for retries and earlier versions too.
- **Test.** `test_keyed_pull_completes_after_a_cut_before_its_acceptance` in `tests/transfer/test_link_faults.py`.
- **Cost.** One more call to the source for each keyed pull.
