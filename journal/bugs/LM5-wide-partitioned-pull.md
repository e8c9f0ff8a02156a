# LM5: a wide table with many partitions needed many copies of memory

- **Found by** a model that tested the limits of memory and size.
- **Symptom.** A pull of 200 columns into 1,000 partitions reserved 1,429 MiB for a result of 80 MiB
  a copy, so two empty nodes of 512 MiB refused it.
- **Cause.** Each batch has a fragment for each bucket, with a header for each column: 32 MB here.
  Stripes of 3.5 MB limited the batches, so there were 14. The plan also counted the headers of each
  bucket twice, once in the sample's size of a row.
- **Fix.** If a batch's headers exceed the least stripe, no staged stripe or batch has fewer bytes of
  rows than of headers. A small slice is therefore staged on fewer nodes.
- **Options.** Fragments that span several partitions would avoid these headers too, but a sort task
  and a fetch would then cover groups of buckets, which a reassignment can split.
- **Measured** on two nodes, in MiB:

  | Columns, partitions | Result | Reserved in 0.6.0 | Reserved now | Used now |
  |---|---|---|---|---|
  | 200, 8 | 48 | 231 | 209 | 148 |
  | 200, 1,000 | 80 | 1,429 | 663 | 292 |
  | 2,000, 100 | 59 | 898 | 443 | 210 |
  | 2,000, 1,000 | 354 | 6,278 | 2,455 | 1,077 |

  The use is now 3 to 3.7 copies. The reservation is twice that: it allows 282 bytes for a header
  that takes about 170, the sample's error, a spare share and the memory of one task.
- **Test.** `tests/transfer/test_wide_partitioning.py`.
- **Cost.** Such a pull splits larger batches on fewer cores.
