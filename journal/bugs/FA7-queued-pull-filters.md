# FA7: Queued pulls with long filters filled the source's etcd memory

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** Sixteen queued pulls with filters of 228 kB took three etcd members above 2 GB within
  75 s.
- **Cause:** By the code, each poll rewrote its pin with the filter, and read all pins of the
  destination.
- **Fix:** None of its own. The case passes since, probably, the fix of TL5, after which queued
  pulls share one poll and rarely write the catalog. In a wait of 15 minutes, the three members
  had 160 MiB after 3 minutes, and between 159 and 179 MiB from then on.
- **Test:** `test_queued_pulls_with_long_filters_do_not_exhaust_the_catalog`.
- **Cost:** None.
