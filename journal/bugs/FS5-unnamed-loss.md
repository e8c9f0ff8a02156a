# FS5: Forced recovery does not name an array that no survivor saw (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** The report named the missing node, but not its array.
- **Cause:** The only other node was stopped during the commit, so it has no copy.
- **Fix:** None is possible. The survivor's memory, disk and messages are the same whether or not the
  write happened, and for any name, so no report can contain that name. Only refusing writes while
  one of two nodes is down would prevent this, and the cluster must serve after that loss. Plain
  `recover` refuses and names the missing node. The command's report now says that its lists can
  omit such arrays.
- **Failed attempts:** None.
- **Test:** `test_forced_recovery_names_array_without_commit_copy`, an expected failure.
- **Cost:** None.
