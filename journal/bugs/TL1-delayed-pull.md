# TL1: A pull that raised a definite error runs later

- **Found by:** A model that tested time limits.
- **Symptom:** After a cut of about 1 s, TCP delivered the abandoned request. It replaced an array
  or revived a dropped one.
- **Cause:** Only a call that started an attempt left a record. A refusal or a join left none.
- **Fix:** Clients number the attempts of a change. A retry records its number before it reads any
  state, and every attempt compares that record in its commit (`cluster/call_fence.py`).
- **Failed attempts:** None.
- **Test:** `test_pull_has_no_effect_after_its_explicit_error`.
- **Cost:** A retry after an ambiguous attempt costs one more catalog read and write. The header
  `Shardwire-Call` is new, and optional.
