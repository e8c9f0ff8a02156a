# JO32: Keyed pulls took 4 s beside one paused node

- **Found by:** the developers of an earlier release.
- **Symptom:** 6 and 7 of 30 keyed pulls were accepted late, after up to 4.4 s.
- **Cause:** Each staging call chose a source node at random, and the upload waited 3 s for a silent
  key holder.
- **Fix:** All calls of a node share one client for each source. That alone left 7 of 30 late, so
  the upload also passes over a preferred holder after 0.6 s of silence, and tries it again last.
- **Test:** `tests/defects/test_time_limits.py::test_keyed_pulls_are_prompt_beside_a_paused_node`.
- **Cost:** Over a slow link, keys can be sent to one more node than needed.
