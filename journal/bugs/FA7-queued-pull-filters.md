# FA7: Queued pulls with long filters filled the source's etcd memory

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** Sixteen queued pulls with filters of 228 kB took three etcd members above 2 GB within
  75 s.
- **Cause:** By the code, each poll rewrote its pin with the filter, and read all pins of the
  destination.
- **Fix:** None of its own. The case passes since, probably, the fix of TL5, after which queued
  pulls share one poll and rarely write the catalog. The members peaked at 0.68 GB in 150 s. Memory
  was still rising slowly, and longer waits were not measured.
- **Test:** `test_queued_pulls_with_long_filters_do_not_exhaust_the_catalog`.
- **Cost:** None.
