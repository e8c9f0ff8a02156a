# DL4: A backup call raised a definite error after its effect

- **Found by:** A model that tested the fixes to clients.
- **Symptom:** With a node lost in mid-call, 16 of 48 deletions and 2 of 48 creations raised
  `DataUnavailableError`, but had taken effect.
- **Cause:** The job's error did not say how far it had got.
- **Fix:** A job commits a marker before its first effect. A later failure, on any node, raises
  `OutcomeUnknownError`.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_unknown_outcomes.py`.
- **Cost:** One more commit for each backup, and a key under `calls/` that expires with the others.
