# DF4: A dropped fork returned with the next silent node

- **Found by:** A model that tested the merge of histories.
- **Symptom:** Two nodes missed a forced recovery. The first to return published a fork, which the
  user dropped. The second published it again.
- **Cause:** Both logs had the commit, and publishing (FS5) required only that the name was absent.
- **Fix:** The transaction also writes `published-forks/NAME@fork-ID`, and requires its absence.
- **Rejected fix:** Raising the array's revision in the other nodes' coverage records. That could
  omit a different version, since revisions of two histories are not comparable.
- **Tests:** `tests/cluster/test_override.py`.
- **Cost:** One empty key for each such fork, which is never deleted.
