# WI8: A restore just after two reboots ran out of memory

- **Found by:** A model that tested the fixes to backups.
- **Symptom:** `InsufficientMemoryError` on a cluster that is 86% full. A retry 6 s later succeeded.
- **Cause:** A rebooted node reserves memory for its missing copies. The restore stored the same extents
  without reducing that reservation, so they counted twice. Also, a worker that still listed a returned
  node as dead gave its copies to the other nodes, and filled them. Third, XO3's balancing added
  the saved bytes to a usage that already included them, except on a node that had not yet checked its
  store. That node seemed empty, and got copies that the others were fetching too.
- **Fix:** A restore or copy job that stores a missing copy releases its share of the reservation. If a
  restore still lacks memory, it waits for the node's running round of repair, which releases the
  reservation of lost copies, and tries once more. Each attempt first refreshes stale member views.
  Balancing counts only the copies that a node neither stores nor will fetch, and moves no others.
- **Failed attempts:** A lock for each object, against concurrent fetches, still failed 2 of 12 runs.
  Keeping such copies in place, while still counting them twice, filled a node in 1 of 6 runs.
- **Tests:** `tests/backup/test_restore_during_repair.py`, `tests/backup/test_reserved_memory.py`,
  `tests/backup/test_stale_views.py`.
- **Cost:** A restore that does not fit fails only after that round. Each attempt makes one more call
  to every live node, and waits up to 2 s for it. It also asks each saved holder which extents it has.
