# JO1: one chaos run lost 1,848 rows after a healthy status

- **Found by** the chaos checker, before 0.4.0. Two nodes were wiped 0.2 s apart during a rebalancing.
- **Cause.** Unknown: the run was never reproduced. Two candidates were
  [closed then](../repair-placement.md#copies-that-were-committed-after-they-were-gone).
- **Fix.** [RA1](RA1-compaction-commits-wiped-holders.md) reproduces the symptom, and its fence covers every
  commit. That it caused this run remains an inference.
- **Tests and cost.** Those of RA1.
