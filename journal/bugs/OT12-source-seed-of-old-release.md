# OT12: A destination never leaves a source seed of another release

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With one 0.2.0 node in the source, every pull through a node that had chosen it
  raised `VersionMismatchError`.
- **Cause:** That error caused no failover.
- **Fix:** The call tries the other seeds, and raises only if all have another protocol version.
- **Test:** `tests/cluster/test_release_routing.py`, and `tests/compatibility/test_mixed_releases.py`,
  which is skipped without the earlier release.
- **Cost:** None.
