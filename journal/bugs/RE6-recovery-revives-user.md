# RE6: Plain `recover` revives a dropped user

- **Found by:** A model that tested recovery and node replacement.
- **Symptom:** After a `drop_user` that timed out once in etcd, the recovered catalog accepted the
  user's token.
- **Cause:** The log kept the outcome unknown for good, and recovery ignored uncertain keys other
  than arrays.
- **Fix:** A node learns a late outcome from its writer slot, and logs it. Recovery merges the
  nodes' saved principal records, and refuses for uncertain principals, pins, transfers, members,
  backups and limits. So that a write in flight at an ordinary loss does not need `--force`, an
  unknown outcome is ignored if logged commits account for every later revision that any node saw.
- **Failed attempts:** None.
- **Test:** `test_recover_keeps_revocation_that_was_retried`, `tests/catalog/test_commit_log.py`.
- **Cost:** One etcd request after an unknown outcome. The report has a new field,
  `unverified_records`.

With three clients appending without pause on four nodes, 11 of 12 losses of etcd recovered without
`--force`. The other named two arrays with an append in flight. No acknowledged row was lost.
