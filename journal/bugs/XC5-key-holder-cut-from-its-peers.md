# XC5: Keyed pulls failed beside a source node that was cut from its peers

- **Found by:** A model that tested the core.
- **Symptom:** If that node was the keys' first holder, `pull(keys=)` took 27 s, or failed with
  `stall_timeout=15`.
- **Cause:** The holder waited for each peer in turn to store a second copy. UC1's fix made its late
  error final, so the client went through every destination node, and each began with that holder.
- **Fix:** A forwarding node skips one holder that returns a late error. A holder that is reported as
  failed stops copying or fetching keys at its next failure.
- **Failed attempts:** None.
- **Tests:** `tests/transfer/test_cut_key_holder.py`, `tests/scan/test_key_upload.py`.
- **Cost:** A forwarding call can last for two slow holders. Pulls that started within 2 s of the cut
  were accepted after at most 9.2 s (0.4.0: 9.5 s).
- **Later:** The holder still waited 0.6 s for its first peer and 3 s for each further one, so pulls were
  accepted after 3.9 to 7.4 s. It now [checks its links](../silence.md) beside those calls, which replaces
  both parts of this fix. The slowest of 48 pulls was accepted after 1.7 s.
