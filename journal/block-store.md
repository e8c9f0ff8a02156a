# Block store: one sparse segment, huge pages and a record log

All figures are CPU time on a shared, loaded 32-vCPU KVM guest.

## Problem

First touch of a tmpfs page costs more CPU than receiving its bytes, and raises SIGBUS if the tmpfs
is full. A node must also re-attach 625 GB within 5 s after SIGKILL at any instruction.

## Landing memory

Allocate, fill and seal 512 MiB as 1.1 MB objects; CPU seconds per GB in three alternating runs.
Raising `_MIN_HUGE_ALLOCATION_BYTES` in `store/arena.py` gives the small-page variant.

| | Small pages | `MADV_COLLAPSE` |
|---|---|---|
| New memory | 1.32, 1.33, 1.28 | 0.20, 2.29, 2.82 |
| New memory, six processes at once (two runs) | 4.29, 1.08 | 1.70, 1.89 |
| A range that was just freed | 0.20, 0.21, 0.19 | 0.14, 0.13, 0.10 |
| Return to the operating system | 0.36, 0.35, 0.34 | 0.012, 0.011, 0.011 |

The guess that huge pages always win was wrong: new huge pages were either 6 times cheaper or twice
as expensive. The likely cause, not confirmed, is that the guest reports free huge pages to its
host, while scattered small pages stay resident. Small pages cost 4.3 s/GB in the first run that
needed 3 GiB of them. Huge pages stay because reuse is cheaper and release is 30 times cheaper.
Reuse is the dependable gain, so freed ranges stay resident for one to two seconds.

Every allocation calls `fallocate`, even on a resident range. Protection from SIGBUS then does not
depend on the residency bookkeeping.

## Index

The index is a log of checksummed records. Removal overwrites a state byte, because an appended
tombstone could not be written on a full tmpfs, exactly when freeing matters. Free space is not
stored, so a crash cannot leak it.

With 198,682 objects in random order and a hole after each:

| Change | Before | After |
|---|---|---|
| Keep inherited free ranges in a list, not in two more range sets | re-attach 4.7 s; first trim did not end in 90 s | 2.3 to 2.7 s; trim 2.8 s |
| `SortedList` in place of `bisect` on lists | free everything 37 s | 19 s; re-attach 2.7 to 3.4 s |

The load varied between these runs, so only the large differences are reliable.
