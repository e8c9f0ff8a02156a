# CI9: A restore kept the copies of an interrupted repair, and ran out of memory

- **Found by:** `test_restore_fits_beside_repair`, once, when two rebooted nodes started 11 s apart.
- **Symptom:** `InsufficientMemoryError` on a cluster that is 86% full.
- **Cause:** Repair began to copy the later node's extents to the earlier one. When the later node returned empty, the
  earlier one released its reservation for their common extents, and repair's running jobs filled it. Repair could no
  longer commit. But the restore took over its intent, whose ID they share, and so protected those copies from
  collection. Holding the jobs back until that moment gave the error. That the first failure had this order is inferred.
- **Fix:** If a restore that has taken over an intent lacks memory, it waits for the jobs' lease, closes the intent,
  waits for each node's collection, and starts again. A missing copy that it loads may also use the headroom.
- **Test:** `test_restore_frees_the_copies_of_an_interrupted_repair`.
- **Cost:** Such a restore loads its files twice, and takes 5 s longer, also if it cannot fit.
