# A restore failed if only the serving node could not reach a member

- **Found by** a model that started each command together with a pause, an isolation and a cut of one link.
- **Symptom.** With nodes 0 and 2 of four cut from each other, `restore_backup` on node 0 failed after 128 s.
- **Cause.** Only a shard's owner could measure and load it. That node is never reported as failed, so every attempt chose it again.
- **Fix.** Each of these jobs has a second node (`list_runners` in `backup/balance.py`).
- **Cost.** None without a fault. The restore took 19 s beside the cut, because two steps still wait for the silent node.
- **Test.** `tests/backup/test_partial_cut.py`.
