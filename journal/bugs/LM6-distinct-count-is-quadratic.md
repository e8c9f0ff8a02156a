# LM6: `count(DISTINCT)` took quadratic time

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** 1.5 million distinct values took 0.96 CPU seconds, and 15 million 30.
- **Cause:** Two. A merge filtered the whole state once for each partition. And Arrow returns groups
  as slices of one buffer, which pickle copied whole for each slice, so the states of a bulk process
  arrived 16 times as large. Each pair of them therefore reached the threshold for another merge.
- **Fix:** One pass distributes the rows to their partitions, and groups are combined into one chunk.
- **Failed attempts:** The single pass alone still took 20 to 25 s. A log of each merge's rows and
  bytes showed the second cause.
- **A second fix:** The ratio was then 7.6 to 14.4. A larger input passed through more merges, whose
  total also depends on where the last doubling falls: 4.5 passes for 15 million, 4 for 1.5 million.
  An accumulator now merges the rows of one key in 256, and merges all rows only if that sample
  shrinks by a quarter, or by 3% above a quarter of the limit. So a merge is paid for by the rows that
  it removes, and keys that never repeat get none before the result.
- **Rejected:** A larger growth factor after a merge that removed little. It only moves the sizes
  at which the ratio is worst, and lets keys that repeat late fill the limit.
- **Measured:** CPU seconds of one node with two cores on a busy machine, best of two and of three:

  | Values | Before | Ratio | Now | Ratio |
  |---|---|---|---|---|
  | 0.25 and 2.5 million | 0.11, 1.15 | 10.5 | 0.07, 0.65 | 9.3 |
  | 0.6 and 6 million | 0.23, 3.20 | 13.9 | 0.16, 1.49 | 9.3 |
  | 1 and 10 million | 0.45, 4.44 | 9.9 | 0.30, 2.41 | 8.0 |
  | 1.5 and 15 million | 0.60, 7.46 | 12.4 | 0.39, 3.83 | 9.8 |
  | 2.5 and 25 million | 1.12, 13.2 | 11.8 | 0.63, 6.36 | 10.1 |
  | 5 and 50 million | | | 1.23, 14.5 | 11.8 |
- **Test:** `tests/query/test_large_states.py`. It counts merged rows, so that busy cores cannot fail it.
- **Cost:** A merge of over 65,536 rows hashes their keys once more.
