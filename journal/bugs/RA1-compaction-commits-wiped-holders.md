# RA1: compaction committed an extent whose holders were wiped during its round

- **Found by** a model that tested races in storage.
- **Symptom.** One job of a round was slow. Two other nodes were rebooted in turn, each after a healthy
  status. The round then committed, and 992 rows were lost.
- **Cause.** Holders were checked after each job, but the commit followed the slowest one. A node neither
  counts nor restores unpublished copies. Writes, updates and pulls had a shorter gap of the same kind.
- **Fix.** Every transaction that publishes holders includes `load_holder_fence`. It refuses a holder whose
  member record changed since the writer stored or confirmed its copies, a drained holder, and copies in one
  failure domain. It compares the members' revision, so the verdict holds at the commit. The writer then
  confirms or replaces its copies, and commits again. A change of any other node costs one more
  transaction. A node also registers again if only its worker restarted and lost objects.
- **Tests.** `test_rolling_reboot_during_compaction_keeps_rows`, `tests/maintenance/test_holder_fence.py`.
- **Cost.** One comparison for each commit, and one call to the holders when an update scans again.
