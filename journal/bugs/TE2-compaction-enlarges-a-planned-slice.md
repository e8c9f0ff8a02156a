# TE2: compaction can enlarge an array, so that a pull exceeds its plan (open)

- **Found by** a model that removed a retry loop from a test of `plan_pull`.
- **Symptom.** Compaction grew 20 appends of integers from 1.0 MB to 3.7 MB. A pull then used 520 to
  623 kB a node, where the earlier plan required 284 to 305 kB.
- **Cause.** Each append has a narrow range at its own offset, and a merged extent is encoded
  with their common range. Compaction does not compare the sizes. Five such blocks take 251 kB,
  and 1,250 kB once merged.
- **Fix.** None. Encoding the merged column again, as compaction does for strings and floats, also
  gave 1,250 kB. Discarding larger merges would end the compaction of ordinary time series: 25
  blocks of 10,000 ascending times grow from 489 to 563 kB. A block would need an offset for each
  run of rows, which changes its format.
- **Test.** `test_plan_covers_a_pull_after_a_compaction_of_the_source`, expected to fail.
