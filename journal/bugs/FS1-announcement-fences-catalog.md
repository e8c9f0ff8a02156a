# FS1: An address announcement can fence an intact catalog (open)

- **Found by:** A model that tested the fixes of recovery.
- **Symptom:** After a moved node died and etcd restarted, commands reported a lost catalog. 0.4.0
  passes.
- **Cause:** FR3's check requires a revision after the announcement, which nobody wrote.
- **Fix:** None yet. A confirmed node should commit an ordinary write before it remembers such a
  revision.
- **Failed attempts:** None.
- **Test:** `test_announcement_does_not_fence_intact_catalog`.
- **Cost:** None.
