# EL1: Large catalog transactions failed on a busy etcd

- **Symptom:** On busy cores, three concurrent transactions of 1.3 MB raised `OutcomeUnknownError` in 10 of
  16 runs of `test_concurrent_large_transactions_and_reads`.
- **Cause:** A request was repeated every 0.25 s and failed after 1.7 s, whatever its size. Each repetition
  is decoded, replicated and synced again.
- **Fix:** Both times grow by a second for each MB of the request. None of 24 runs failed under that load.
- **Cost:** Such a transaction takes that much longer to avoid a paused member.
- **Related:** Without a leader, attempts follow each other closely, so one was often unanswered at the
  deadline, and a refused write had an unknown outcome. A request now waits one hedge delay for a member
  that has refused it before (`test_refusal_that_arrives_just_after_the_deadline_counts`).
