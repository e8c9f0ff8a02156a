# AC1: One short query exhausts a worker's memory

- **Found by:** A model that tested access control and limits.
- **Symptom:** Twelve doubling aliases, or one column 320 times, took over 3 GB. With 32 threads, a
  refused update of 60 string columns took 2.6 GB, and queries and updates of wide strings over
  3.4 GB.
- **Cause:** Batches were sized by the text before alias expansion, and a result was allocated
  before it was charged. Limits applied to each thread. The allocators kept freed memory for each
  thread, and a task's error kept its values.
- **Fix:** Batches are sized by the expanded text, repeated columns and repeated constants. Computed
  values have a limit for each batch, and a result is charged first. All tasks of a node reserve
  their values from one budget, and so do the new blocks of all updates. A task that waits frees its
  scheduler thread. Large tasks return their memory, and glibc has at most eight arenas.
- **Failed attempts:** A limit for each extent alone. The shared budget without the allocator
  changes: 16 concurrent updates still took 3.4 GB.
- **Test:** `test_query_of_a_reader_stays_within_node_memory`, `test_update_stays_within_node_memory`,
  `tests/overload/test_many_threads.py` and `tests/scan/test_working_memory.py`.
- **Cost:** New limits, in docs/sql.md. With many cores and a small budget, fewer extents are
  evaluated at once. Speed on many cores was not measured.
