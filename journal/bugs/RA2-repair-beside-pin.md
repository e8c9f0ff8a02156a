# RA2: repair beside a pin put both copies in one failure domain

- **Found by** a model that tested races in storage.
- **Symptom.** After a rack was lost and repaired beside a pin, the status was healthy, and the loss of
  a second rack made the array unreadable.
- **Cause.** Two versions listed one extent with different holders. The planner kept one target for each
  extent ID, and the relocation did not check that target's domain.
- **Fix.** Each shard keeps its own targets, and the relocation skips a target whose domain has a copy.
  The fix of RA4 finds and separates the copies that earlier releases misplaced.
- **Test.** `test_repair_beside_a_pin_uses_distinct_failure_domains`.
- **Cost.** None.
