# FS5: Forced recovery does not name an array that no survivor saw (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** The report named the missing node, but not its array.
- **Cause:** The only other node was stopped during the commit, so it has no copy.
- **Fix:** None yet. No survivor knows the name. The report could say that its list may be
  incomplete.
- **Failed attempts:** None.
- **Test:** `test_forced_recovery_names_array_without_commit_copy`.
- **Cost:** None.
