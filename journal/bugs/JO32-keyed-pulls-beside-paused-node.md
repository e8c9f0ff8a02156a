# JO32: Keyed pulls took 4 s beside one paused node

- **Found by:** the developers of an earlier release.
- **Symptom:** 6 and 7 of 30 keyed pulls were accepted late, after up to 4.4 s.
- **Cause:** Each staging call chose a source node at random. The staging call, the upload and its
  second copy each waited for the same silent node in turn.
- **Fix:** All calls of a node share one client for each source. The upload passes over a preferred
  holder after 0.6 s of silence, and each hop tells the next which nodes were silent. With each of
  four nodes paused twice, the slowest of 96 pulls took 1.2 s.
- **Failed attempts:** The shared client alone left 7 of 30 late. With the 0.6 s timeout, three
  timeouts in a row still took 2.4 s in some runs.
- **Test:** `tests/overload/test_time_limits.py::test_keyed_pulls_are_prompt_beside_a_paused_node`,
  `tests/scan/test_key_upload.py`.
- **Cost:** Over a slow link, keys can be sent to one more node than needed. Two optional message
  fields.
