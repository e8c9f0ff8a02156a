# LM7: Memory did not return after a delete on small full nodes

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** Two nodes of 256 MiB at 96.5% used more memory 120 s after a delete than before it.
- **Cause:** A rewrite needs room for an extent, and the deletion vectors took half of the headroom. A round that
  lacked memory was repeated once, often before the last one's extents were collected.
- **Fix:** [Filters](../deletion-filters.md) leave the headroom free, and such rounds repeat for 20 s after their last progress.
- **Second cause:** Extents of wide rows, and all on nodes below 64 MiB, were larger than the headroom. Writes now make
  them at most 1/50 of the budget. That does not apply to pulls, or to what earlier releases have stored.
- **Failed attempts:** [Two](../delete-overdraft.md) lost rows after reboots: SW2 and RB2.
- **Test:** `test_memory_returns_after_delete_on_full_cluster`, which takes 12 s with 256 MiB, and 7 s with 64 MiB.
- **Cost:** A round that cannot progress is tried five times instead of twice.
