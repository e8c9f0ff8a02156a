# KA28: each bulk process kept its heap, so memory grew with the core count

- **Found by** a model that read the journal, after the kernel had killed a worker beside a sort.
- **Symptom.** A node with 16 cores and a budget of 2.1 GB kept 1.2 GB in its idle bulk processes.
  Four `count(DISTINCT)` queries then took it to 2,267 MiB outside its store.
- **Cause.** A process freed its heap only 30 s after the node's last call.
- **Fix.** The processes share 384 MiB and 2% of the budget. One that is above its share frees its
  heap when a channel has had no call for 0.1 s. The same queries now peak at 1,732 MiB.
- **A second fix.** A query on 32 processes still measured 2.05 GB once in CI. Its tasks reserved under
  16 MiB each, below which no heap was trimmed, so every thread kept that much after its reservation
  had passed on. A process above its share now trims after each call that had a reservation. That
  query peaks at 1,079 to 1,165 MiB instead of 1,435 to 1,502, and took 1.7 to 3.0 s against 1.6 to 2.4.
- **Rejected.** Trimming after every call: faulting the heap in again costs a sort a fifth more.
- **Still open.** Processes that are working take about 80 MB each. With 16 cores and that budget,
  four concurrent queries that are refused for their size reached up to 2,528 MiB, above the 2,048 MiB of
  `docs/deployment.md`. With four cores they reached 1,841 MiB.
- **Test.** `tests/bulk/test_retained_memory.py`.
