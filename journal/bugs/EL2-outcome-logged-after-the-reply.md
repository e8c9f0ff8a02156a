# EL2: A crash just after a commit made a recovery need `force`

- **Symptom:** `test_replaced_host_does_not_answer_a_recovery_for_its_replacement` failed in 2 of 74 runs on
  busy cores: "arrays ['results'] may have changed". No data was lost.
- **Cause:** A thread appended each commit's outcome to the log, and the reply did not wait for it.
  Delaying that thread gave the same error in every run. The failed runs' logs were not kept.
- **Fix:** The commit waits for that write, which runs beside the sync that it already waits for.
- **Test:** `tests/cluster/test_logged_outcomes.py`.
