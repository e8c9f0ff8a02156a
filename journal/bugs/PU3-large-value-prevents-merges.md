# PU3: One large value kept a query's states from being merged

- **Found by:** A model that tested LM6's second fix. No release had it.
- **Symptom:** A grouping with a result of 3 MB was refused on a 256 MiB node, if one sampled group had 300 kB.
- **Cause:** The merged size was estimated as 256 times the sample's bytes.
- **Fix:** The states are also merged if the sample's row count shrinks.
- **Failed attempts:** None.
- **Test:** `tests/query/test_unmerged_states.py`.
- **Cost:** None for keys that never repeat.
