# GM2: Cached plans of long updates fill a node's memory

- **Found by:** A model that tested the largest permitted requests.
- **Symptom:** Eight updates, each with a `CASE` of 11,000 branches, added 0.5 GB to a node's peak
  memory. Both of its processes cached up to 64 such plans.
- **Cause:** The cache weighed a plan by its schema alone, and long assignments compiled concurrently.
- **Fix:** Updates and deletes use the same kind of cache as filters and queries, which is bounded by
  text length and compiles one long text at a time.
- **Test:** `test_cache_of_updates_is_bounded_by_text_length`.
- **Cost:** An update no longer shares its compiled filter with reads and other updates.
