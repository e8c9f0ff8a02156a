# UO7: A drain returned while the node had the only copy of staged rows

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After `begin_write(replicas=1)`, a drain and the node's removal, the commit raised
  `DataUnavailableError`.
- **Cause:** The drain covered versions and transfers, but not open writes.
- **Fix:** It copies the objects of open writes that no remaining node has. A commit searches the
  live nodes for an object whose holders are all drained or removed.
- **Failed attempts:** Waiting for the commit would deadlock a program that drains before it
  commits.
- **Test:** `tests/maintenance/test_drain_staged_rows.py`.
- **Cost:** Such rows can have one extra copy until the write ends. One new call between nodes.
