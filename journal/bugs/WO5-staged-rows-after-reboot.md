# WO5: Staged rows did not commit after a drain, reboot and cancellation

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** With one replica, the commit failed without effect, although another node had a copy.
- **Cause:** The commit searched other nodes only while every holder was draining or removed.
- **Fix:** It also searches if the holders are unreachable or have lost their memory.
- **Failed attempts:** None.
- **Tests:** `tests/maintenance/test_drain_staged_rows.py`, `tests/maintenance/test_writes_during_drain.py`.
- **Cost:** A commit whose rows are lost asks every live node before it fails.
