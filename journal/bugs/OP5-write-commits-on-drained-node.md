# OP5 (ST2): a write that committed after a drain landed on the drained nodes

- **Found by** two models, which tested the operator's tools and the storage core.
- **Symptom.** Shards were staged, nodes were drained, and the write committed. Switching those nodes off
  lost acknowledged rows.
- **Cause.** A drain sees only published versions and running pulls. A commit replaced only failed holders,
  and a drained node also kept a copy of each manifest that it wrote.
- **Fix.** A commit first moves its copies off draining nodes. The [holder fence](RA1-compaction-commits-wiped-holders.md)
  admits a draining holder only if its drain provably still waits: the replaced version or the pull's plan
  lists it. Waiting for open writes instead would let one idle client block a drain.
- **Tests.** `test_write_that_spans_drain_survives_removal`, `test_drain_covers_write_in_progress`,
  `tests/maintenance/test_holder_fence.py`.
- **Cost.** Such a commit copies those rows, and needs memory for them. If every holder of staged rows is
  drained and stopped before the commit, the write fails without effect.
