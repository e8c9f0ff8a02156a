# JO23: Pulls with a short `stall_timeout` fail without an outage (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** On 10 Mbit/s links, some pulls with `stall_timeout=0.5` fail.
- **Cause:** Queueing delay counts as silence. The coordinator waited a fixed 0.3 s for reports, and
  then judged from reports that predated the timeout.
- **Fix:** It waits up to 1 s, unless it knows a fault and every receiver has reported since the
  timeout.
- **Test:** `test_stall_without_a_known_fault_waits_for_delayed_replies`, and
  `test_pulls_with_short_stall_timeout_complete_without_an_outage`, which may still fail.
- **Cost:** A stall without a known fault is reported up to 0.7 s later.
- **Still open:** With four or five platforms on five cores, the second test failed in 2 of 8 runs.
  Senders were then silent for longer than the timeout, which a receiver cannot tell from an outage.
  With one platform on five cores it passed 9 runs of 9. A longer allowance for silence would report
  real outages late, so none was added.
- **0.6.0:** One platform on four busy cores passed 3 runs of 3. Four at once, at four runnable threads for
  each core, failed 5 of 8.
- **With one thread for all streams:** On five idle EPYC cores, 5 of 7 runs failed, with one to five of the eight pulls. So it needs no saturated cores.
