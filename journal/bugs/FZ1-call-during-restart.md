# FZ1: A call gives up while all nodes restart (open)

- **Found by:** A model that recorded histories under faults.
- **Symptom:** With nodes starting 3 s apart, a read raised `CatalogUnavailableError` long before
  its timeout. 0.4.0 waited.
- **Cause:** The client counts a node's wait for its peers (JO4) as a catalog without quorum.
- **Fix:** None yet. The client should not count that error.
- **Failed attempts:** None.
- **Test:** `test_read_waits_for_staggered_restart`.
- **Cost:** None.
