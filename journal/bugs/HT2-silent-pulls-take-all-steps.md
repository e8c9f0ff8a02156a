# HT2: Pulls that waited for one paused node delayed pulls of other arrays

- **Found by:** A model that checked recorded histories. FB1's fix was incomplete.
- **Symptom:** Beside 70 such pulls, a pull of 1,000 rows from healthy nodes took 5 to 28 s instead of 0.1 s.
- **Cause:** All pulls from a cluster shared one limit on steps, which the silent requests filled for 5 s at a time.
- **Fix:** A job that has had no response for a second counts toward a second limit, until it gets one.
- **Options not taken:** No limit on silent requests would open a connection for each pull and silent node.
- **Test:** `test_silent_jobs_delay_no_other_job_of_their_kind`. The finder's case passes too.
- **Cost:** Up to twice as many open requests on a link during an outage.
