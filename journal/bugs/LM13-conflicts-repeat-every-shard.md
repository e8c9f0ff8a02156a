# LM13: a change of many partitions took quadratic time beside compaction

- **Found by** a model that timed changes of 102 and of 1,024 partitions.
- **Symptom.** Right after a delete, an upsert took 0.5 s and 31 s.
- **Cause.** Compaction commits 64 shards in each round, and each commit made the upsert scan again.
  That reused its extents, but wrote the manifest of every shard once more. Two smaller costs were
  quadratic too: each shard measured all cached outcomes, and built a mask of all staged rows.
- **Fix.** The coordinating worker keeps each leader's response with those outcomes, so a repeated
  scan calls only the leaders of changed shards. Their age makes the commit check their holders.
- **Rejected.** Making compaction wait for running changes would delay the return of memory, and
  would not help beside appends or repair.
- **Test.** `tests/query/test_repeated_scans.py`.
- **Cost.** The cache also holds a response for each shard.
