# LK2: a pull's keys expire during a cut before its acceptance

- **Found by** a model that tested pulls under link faults.
- **Symptom.** The clusters are cut for 30 s between the upload of the keys and the acceptance, with
  `stall_timeout=40`. The pull then fails with "no reachable node has the selection's keys". After a
  cut of 5 s it completes.
- **Cause.** Until acceptance only the upload's pin retains the keys, and it expires after 20 s
  (`transfer/key_staging.py`). Its renewal uploads nothing, and the coordinator never sends the
  destination's copy.
- **Fix.** If a count fails and the pull is old enough for that pin to have expired, the coordinator sends the
  destination's copy, once (`transfer/key_resending.py`). The client keeps its pin if the pull's outcome is unknown.
- **Failed attempt (PU1).** The client extended the pin by `stall_timeout` once the keys had arrived. A model that
  tested it killed the client during its second upload, and the source kept the whole version for a day. The source
  cannot tell that from a cut, so no time to live serves both.
- **Test.** `test_keyed_pull_completes_after_a_cut_before_its_acceptance` in `tests/transfer/test_link_faults.py`.
- **Cost.** A keyed pull whose count fails after 10 s, for any reason, uploads its keys once more.
