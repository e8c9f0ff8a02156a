# DC2: An unanswerable query takes 16 s to fail beside a cut node (open)

- **Found by:** A model that tested the fixes for lost links.
- **Symptom:** With `replicas=1` and the client's first node cut from its peers, each query of rows on
  both sides fails after 16 s. Before ZC1's fix, the first took 7.7 s and the next 0.1 s. Seen in one
  run of each.
- **Cause:** Probably, the client returns to the refusing node and waits there too.
- **Fix:** None. The query must fail either way, and ZC1's fix lets others succeed.
- **Failed attempts:** None.
- **Test:** None.
- **Cost:** None.
