# XC4: Changes that began just after their node was cut from all peers failed or took up to 41 s

- **Found by:** A model that tested the core.
- **Symptom:** Updates failed after 6 to 9 s, and appends after 18 and 26 s.
- **Cause:** Each command waited 7.4 s for each peer while its heartbeats kept the client there. It then
  aborted its intent, so the retry on another node failed too.
- **Fix:** That of XC3. A node that is reported as failed and finds a live peer silent cancels its
  queries and changes with a retryable error, before any abort. The commit of a staged write or a drop continues
  in the background, and the intent admits only one of the attempts.
- **Failed attempts:** None.
- **Test:** `test_update_fails_over_at_start_of_cut`.
- **Cost:** As for XC3. These commands still wait for the failure report: 2.8 to 3.8 s on three cores.
- **Later:** A node without any peer had no witness. etcd is now [that witness](../silence.md), and these
  commands take 1.0 to 1.6 s.
