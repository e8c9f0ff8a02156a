# RE7: Plain `recover` loses the commits of a node with a read-only disk (also DE1)

- **Found by:** Two models, which tested recovery and assumptions about disks.
- **Symptom:** Acknowledged arrays were gone, with nothing reported.
- **Cause:** A gap was recorded only by unlinking a file on the disk that had failed.
- **Fix:** The gap is recorded in memory and in the store directory. The log restarts only after a
  whole truncation interval without a lost record.
- **Failed attempts:** None.
- **Test:** `test_recover_detects_log_on_read_only_disk`,
  `test_recover_restores_or_refuses_commits_made_on_read_only_disk`,
  `tests/catalog/test_commit_log.py`.
- **Cost:** A marker file in the store directory.
