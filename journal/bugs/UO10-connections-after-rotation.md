# UO10: A node with a distrusted certificate stayed alive

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** A node that missed a rotation was alive and its copies counted, although no new
  connection to it worked. Stopping another node made rows unreadable.
- **Cause:** Servers checked the caller's CA at each request, but callers reused connections that
  the removed CA had verified.
- **Fix:** A connection is reused only with the TLS context that opened it.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_credentials.py`.
- **Cost:** After a reload, a node's calls open new connections. Running calls continue.
