# OT11: One 0.3.0 node makes writes fail after an upgrade

- **Found by:** A model that tested the operator's tools.
- **Symptom:** From about 15 s after the upgrade, some writes failed as aborted.
- **Cause:** A 0.3.0 node registers again after 15 refused attempts. Until its next failure report
  it was the commit node of some arrays.
- **Fix:** A member's record names its release, and commits go only to nodes of the sender's
  release. The old node still counts as alive until that report.
- **Test:** `tests/cluster/test_release_routing.py`, and `tests/compatibility/test_mixed_releases.py`,
  which is skipped without the earlier release.
- **Cost:** A new field, `release`, in member records. Each node writes it when it starts.
