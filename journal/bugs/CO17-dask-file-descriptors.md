# CO17: the Dask example exhausted file descriptors

- **Found by:** A model that tested the connectors.
- **Symptom:** With 1,002 partitions on one worker, reads failed with `Too many open files`.
- **Cause:** Each task unpickled a client with its own pools and threads, which stayed for 60 s.
- **Fix:** The unpickled clients of a process share one session for each profile and timeout.
- **Tests:** `test_dask_worker_reads_a_thousand_partitions`, and
  `tests/arrays/test_client_lifecycle.py`.
- **Cost:** `close()` of an unpickled client leaves the shared connections open until they have been
  idle for 60 s.
