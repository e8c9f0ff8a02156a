# FZ1: A call gives up while all nodes restart

- **Found by:** A model that recorded histories under faults.
- **Symptom:** With nodes starting 3 s apart, a read raised `CatalogUnavailableError` long before
  its timeout. 0.4.0 waited.
- **Cause:** The client counts a node's wait for its peers (JO4) as a catalog without quorum.
- **Fix:** The client does not count that error. It retries until its timeout, and then raises it.
- **Failed attempts:** None.
- **Test:** `test_read_waits_for_staggered_restart`.
- **Cost:** If the other nodes never start, the error arrives only at the timeout.
