# KA56: the chaos checker trusted `idle_seconds` while a pull counted

- **Found by** a model that read the journal and the changed tests.
- **Symptom.** A count could stand still for 15 s beyond `stall_timeout`, without any fault, if its
  status claimed progress.
- **Cause.** A counted shard adds no bytes or rows, so the checker took the coordinator's word.
- **Fix.** The checker uses bytes, rows and the injected faults only. A shard of the workload is counted
  at once unless a source fault delays it. So a stall of the count may start within 3 s of the start of a
  fault that leaves other holders, at the end of any source fault, or during one that flaps.
- **Rejected.** A figure of counted rows in the status would be a new feature, and would miss the sample
  and the matching of a refresh.
- **Test.** `test_only_faults_explain_a_long_count` in `tests/chaos/test_checker.py` expects the same
  verdict for either value of `idle_seconds`.
