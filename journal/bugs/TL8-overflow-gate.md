# TL8: Long queries of many classes block appends

- **Found by:** A model that tested time limits.
- **Symptom:** Beside 48 classes of long queries, one-row appends took 14 s.
- **Cause:** All classes of a user beyond 32 shared one gate.
- **Fix:** Each endpoint has its own overflow gate. A short query can still wait in that of queries.
- **Failed attempts:** None.
- **Test:** `test_small_appends_are_prompt_beside_long_queries_of_many_classes`.
- **Cost:** None.
