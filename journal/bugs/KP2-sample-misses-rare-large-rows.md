# KP2: the sample missed a few huge rows

- **Found by** a model that tested partitioned pulls.
- **Symptom.** If 200 rows of 1 MB among two million shared a key, `plan_pull` gave their partition
  18 MiB instead of 195. The pull was reassigned or refused only after its rows had moved.
- **Cause.** The sample was uniform over rows, and skipped extents that had none of its ranks.
- **Fix.** A row is large if, in that sample, it would stand for over 0.1% of the slice's bytes. Large
  rows are also sampled in proportion to their bytes, from every extent: about 4,096 at most, or 256
  with string keys. Where a bucket clearly has more than its share, their weights give its size, and
  the buckets are cut again with them. That partition is now planned at 191 MiB.
- **Failed attempt.** Without the second cut, all large rows were in one bucket. Every node reserved
  the memory to sort it, 3,267 MiB in all instead of 737.
- **Test.** `test_partition_of_large_rows_is_refused_before_rows_move`,
  `test_plan_has_the_rare_large_rows_of_one_key` and `tests/reordering/test_text_sizes.py`. The
  correction after staging is now tested with the second sample switched off.
- **Cost.** The source reads the offsets of all strings, except in small dictionaries. For 8 million
  rows with two such columns on two nodes, `plan_pull` took 170 ms instead of 43, and the pull 2.2 to
  2.6 s against 2.4 in 0.6.0.
