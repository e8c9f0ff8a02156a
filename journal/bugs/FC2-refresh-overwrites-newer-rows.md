# FC2: A slow refresh overwrites the newer rows of a later refresh

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** An acknowledged refresh was undone when an earlier one committed its older snapshot.
- **Cause:** The check of CR5 compared only the two requests, which were equal.
- **Fix:** Replacing pulls record the catalog's revision at their start. A refresh fails if the
  array has another source version from a later pull.
- **Failed attempts:** None.
- **Test:** `test_running_refresh_keeps_rows_of_later_refresh`.
- **Cost:** One more catalog read for a replacing pull, and an optional field in two records.

In one run, 5 of 55 overlapping refreshes failed for this reason.
