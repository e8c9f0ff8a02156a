# XO2: A replacement on a removed node's host fenced an intact catalog

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The whole cluster reported a lost catalog.
- **Cause:** The old ID's last commit was compared with the new ID's writer slots.
- **Fix:** `catalog-state` has the node's ID, and commits under another ID are ignored.
- **Failed attempts:** None.
- **Tests:** `tests/cluster/test_reused_state.py`.
- **Cost:** Two more optional fields in `catalog-state`.
