# TL6: pulls with costly filters delayed small commands

- **Found by:** A model that tested time limits.
- **Symptom:** Beside twelve pulls with 150 `ILIKE` terms, updates of a small array took 19 s and
  queries 12 s.
- **Cause:** Each task ran for seconds, so the pulls also took all eight spare threads.
- **Fix:** A job leaves two spare threads idle if its last task overran, and two more unless it is a
  query, change or read. The slowest command then took 1.1 s.
- **Failed attempt:** Reserving by tenant and total CPU time left reads at 3.4 s: a read's tenant is
  its user, and repeated reads share a job.
- **Tests:** `test_small_commands_are_prompt_beside_pulls_with_costly_filters`,
  `test_overrunning_pulls_leave_threads_for_small_jobs`.
- **Cost:** Costly pulls use four fewer threads beyond `core_count`. A pull's cost is unknown until
  its first task ends, so a small pull can still wait for one such task.
