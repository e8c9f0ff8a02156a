# JO23: Pulls with a short `stall_timeout` fail without an outage (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** On 10 Mbit/s links, some pulls with `stall_timeout=0.5` fail.
- **Cause:** Queueing delay counts as silence.
- **Fix:** None yet.
- **Failed attempts:** None.
- **Test:** `test_pulls_with_short_stall_timeout_complete_without_an_outage`.
- **Cost:** None.
