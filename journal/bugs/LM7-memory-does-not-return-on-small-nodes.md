# LM7: Memory did not return after a delete on small full nodes

- **Found by:** A model that tested the limits of memory and size.
- **Symptom:** Two nodes of 256 MiB at 96.5% used more memory 120 s after a delete than before it.
- **Cause:** A rewrite needs room for an extent, and the deletion vectors took half of the headroom. A round that
  lacked memory was repeated once, often before the last one's extents were collected.
- **Fix:** [Filters](../deletion-filters.md) leave the headroom free, and such rounds repeat for 20 s after their last progress.
- **Second cause:** Extents of wide rows, and all on nodes below 64 MiB, were larger than the headroom. Writes of tables and merges now
  make them at most 1/50 of the budget, if the rows do not compress. A limit for all rows made the sample events take 49%
  more memory on nodes of 64 MiB, because each extent repeats its dictionaries.
- **Third cause:** A job ended at its first refusal, and began with the most deleted rows. A pulled array has extents of
  several sizes, and freed nothing in 100 s on nodes of 64 and 256 MiB. A round that follows a refusal now begins with the
  smallest result, and both freed 2% of the budget in about a minute, beside readers.
- **Remaining:** Pulls, streams, query results, rows that compress a little and earlier releases have extents of 12 MiB whatever the budget. If an array has only those, a full
  node below about 600 MiB cannot rewrite one: a sorted pull freed nothing on 256 MiB. A block has one checksum, so no part
  of it can be freed first. `test_headroom_has_room_for_a_pulled_extent` is an expected failure.
- **Failed attempts:** [Two](../delete-overdraft.md) lost rows after reboots: SW2 and RB2.
- **Test:** `test_memory_returns_after_delete_on_full_cluster`, which takes 12 s with 256 MiB, and 7 s with 64 MiB.
- **Cost:** A round that cannot progress is tried five times instead of twice.
