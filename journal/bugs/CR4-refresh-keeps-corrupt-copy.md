# CR4: A refresh commits a corrupt copy as the only one

- **Found by:** A model that tested the core under faults.
- **Symptom:** With undetected corruption on one holder and the other holder down, a refresh committed
  unreadable rows and freed their intact copy. Replication never ended.
- **Cause:** Links were not verified, and one on another node stayed in the receiver's ledger after it
  proved corrupt.
- **Fix:** Each holder verifies a link before the receiver adopts it. If no holder supplies a link
  during replication, the receiver discards it, and adopts or pulls its rows again.
- **Failed attempts:** None.
- **Tests:** `test_refresh_keeps_rows_whose_reachable_copy_is_corrupt`,
  `test_replacing_pull_with_one_replica_keeps_no_corrupt_copy`.
- **Cost:** A refresh checksums every copy that it reuses (not measured). One new message, `discard_links`.
