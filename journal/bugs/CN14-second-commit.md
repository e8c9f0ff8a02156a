# CN14: a second `commit` with other shards succeeded and published nothing

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `commit` returned, and the array kept the shards of the first call.
- **Cause:** The intent's receipt answers every repetition, whatever its shards.
- **Fix:** `StagedWrite` refuses shards that differ from those of a commit that has, or may have,
  taken effect.
- **Test:** `test_second_commit_with_other_shards_is_refused`.
- **Cost:** None.
