# AC1: One short query exhausts a worker's memory

- **Found by:** A model that tested access control and limits.
- **Symptom:** Twelve doubling aliases, or one column 320 times, took over 3 GB. So did an update
  of 60 string columns.
- **Cause:** Batches were sized by the text before alias expansion, and a result was allocated
  before it was charged.
- **Fix:** Batches are sized by the expanded text and the bytes of repeated columns. Computed values
  have a limit for each batch, and a result is charged first. An update has the same limit for each
  extent, on each string that it computes and on its encoded columns together.
- **Failed attempts:** None.
- **Test:** `test_query_of_a_reader_stays_within_node_memory` and `test_update_stays_within_node_memory`.
- **Cost:** Two new limits, in docs/sql.md. On a node with a budget under 4 GiB, an update's string
  expression may take less than the earlier 1 GiB an extent. Speed was not measured.

Updates are still open: in a full test run on 32 cores, the case with 60 columns took 2.5 GB, so its
test is an expected failure. In that run the aliases query exceeded its 20 s timeout, within the memory
bound. That test now has five cores of its own.
