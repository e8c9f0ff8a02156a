# UO4: One node's damaged state file was believed by all

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** One flipped bit in `principals` made a plain `recover` revive a dropped admin. One in
  `catalog-state` fenced an intact catalog for all nodes. An empty file stopped the node with an
  error that named no file.
- **Cause:** `principals`, `catalog-state`, `members`, `origin` and `truncation` had no checksum.
- **Fix:** `save_state_file` writes one. A damaged `principals`, `members` or `origin` counts as
  absent, and a damaged `truncation` as a gap in the log. A damaged `catalog-state` is replaced by
  the store's copy, or else is an error that names the file.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_damaged_state_files.py`, `tests/catalog/test_state_files.py`.
- **Cost:** The files have a 12-byte header, which 0.4.0 cannot read. Files without it are still
  read.
