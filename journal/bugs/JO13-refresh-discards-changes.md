# JO13: `refresh` silently discards changes to the slice

- **Found by:** A model that read the journal and the documents.
- **Symptom:** After pull, append and refresh, the appended rows were gone.
- **Cause:** A refresh was a plain pull with `replace=True`.
- **Fix:** It is refused unless the current version is the one that a pull published, or its
  compaction or restored backup. The commit repeats the check under the array's comparison, so a
  concurrent change fails the refresh.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_refresh_conflicts.py`.
- **Cost:** Programs that relied on the loss must call `pull(replace=True)`. So must, once, a slice
  that an earlier release restored from a backup. The pull request and the transfer record have a
  new optional field.
