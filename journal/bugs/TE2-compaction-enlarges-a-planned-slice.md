# TE2: compaction can enlarge an array, so that a pull exceeds its plan (open)

- **Found by** a model that removed a retry loop from a test of `plan_pull`.
- **Symptom.** Compaction grew 20 appends of integers from 1.0 MB to 3.7 MB. A pull then used 520 to
  623 kB a node, where the earlier plan required 284 to 305 kB.
- **Cause.** Each append has a narrow range at its own offset, and a merged extent is encoded
  with their common range. Compaction does not compare the sizes. Five such blocks take 251 kB,
  and 1,250 kB once merged.
- **Fix, in part.** Compaction estimates the growth of integer columns from the extents' bounds. It
  skips a merge that would double the size and add over 64 KiB for each extent. That array now stays
  at 1.0 MB, and the pull fits its plan.
- **Still open.** Smaller appends must merge, and still grow: 16 of 15,000 rows went from 0.24 to
  1.05 MB. Floats and strings have no estimate.
- **Failed attempts.** Encoding the merged column again also gave 1,250 kB. Skipping every larger merge
  would end the compaction of ordinary time series: 25 blocks of 10,000 ascending times grow from 489
  to 563 kB. A block would need an offset for each run of rows, which changes its format.
  Allowing 4 KiB for each extent instead of 64 KiB kept three pulls within their plans, of which two
  exceeded them otherwise. But the estimate then also refuses to merge appends of 3,000 rows with one
  timestamp each, so such an array would gain an extent of 3.4 kB with every append, without limit.
  `plan_pull` could instead allow for every merge that may follow. Its only bound for those is that of
  rows in random order, so it would say that ordinary appended arrays do not fit although they do.
  The pull itself counts again, and reserves the right size.
- **Test.** `test_large_extents_are_not_merged_into_a_much_wider_range` and
  `test_plan_covers_a_pull_after_a_compaction_of_the_source`. The open part is in
  `test_plan_covers_a_pull_after_a_merge_of_small_appends`, expected to fail.
- **Cost.** Such an array keeps one extent for each append.
