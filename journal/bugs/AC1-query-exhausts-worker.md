# AC1: One short query exhausts a worker's memory

- **Found by:** A model that tested access control and limits.
- **Symptom:** Twelve doubling aliases, or one column 320 times, took over 3 GB.
- **Cause:** Batches were sized by the text before alias expansion, and a result was allocated
  before it was charged.
- **Fix:** Batches are sized by the expanded text and the bytes of repeated columns. Computed values
  have a limit for each batch, and a result is charged first.
- **Failed attempts:** None.
- **Test:** `test_query_of_a_reader_stays_within_node_memory`.
- **Cost:** Two new limits, in docs/sql.md. Speed was not measured.
