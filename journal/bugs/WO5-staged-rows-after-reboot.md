# WO5: Staged rows do not commit after a drain, reboot and cancellation (open)

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** With one replica, the commit fails without effect, although another node has a copy.
- **Cause:** The commit searches other nodes only while every holder is draining or removed.
- **Fix:** None yet. It should search whenever the holders lack the object.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_operator_variants.py`.
- **Cost:** None.
