# GL1: Updates of one small array queued without bound

- **Found by:** A model that worked on JO6.
- **Symptom:** At two updates a second on busy cores, some took 11 s while appends took 1.4 s.
- **Cause:** Each update read the catalog, scanned and committed before the next began. Once that took
  longer than the interval between them, the queue grew.
- **Fix:** Concurrent updates or deletes of an array of up to 4 MiB share one scan and one commit.
  After any error, each runs by itself. Larger arrays still take one at a time for each shard.
- **Failed attempts:** None.
- **Test:** `tests/query/test_mutation_batches.py`.
- **Cost:** The array's appends wait for a shared scan, for at most 1 s. A concurrent update of a small
  array makes one more catalog read. Four messages between nodes have a new optional field.
