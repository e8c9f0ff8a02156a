# DC2: An unanswerable query took 16 s to fail beside a cut node

- **Found by:** A model that tested the fixes for lost links.
- **Symptom:** With `replicas=1` and the client's first node cut from its peers, each query of rows on
  both sides fails after 16 s. Before ZC1's fix, the first took 7.7 s and the next 0.1 s. Seen in one
  run of each.
- **Cause:** Each side waited 7.4 s for the other, although the failure was already reported.
- **Fix:** A call to a [suspect](../silence.md) fails at once if its host is silent and either node is
  reported. The first query failed after 3.0 s, most of which is the report, and the next three after 1.4 to 1.8 s.
- **Failed attempts:** None.
- **Test:** `test_reported_suspect_fails_at_once_if_its_host_is_silent`.
- **Cost:** With one copy, a query no longer outlasts a cut of 2 to 7 s. It fails, as after a crash.
