# PF1: A refresh failed beside a paused destination node

- **Found by:** The test that crosses phases with faults.
- **Symptom:** With `stall_timeout=6`, the refresh failed while counting, although every row had another copy.
- **Cause:** The search for reusable rows tried a shard's next holder only once the first had failed, after 7.6 s.
- **Fix:** It uses the next one as soon as the first is suspect, as other calls with an alternative do.
- **Failed attempts:** None.
- **Test:** The fault `pause_receiver` of a refresh in `tests/transfer/test_phase_faults.py`.
- **Cost:** None. Creating the links still waits 3 s for the paused holder.
