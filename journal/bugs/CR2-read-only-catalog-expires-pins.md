# CR2: A catalog that refuses writes deletes live clients' pinned versions

- **Found by:** A model that tested the core under faults.
- **Symptom:** After SQLite's write lock was held for 24 s, pinned versions raised
  `ArrayNotFoundError`.
- **Cause:** Ages grew while reads succeeded, although no lease could be written.
- **Fix:** Each pass in the last 4 s before an expiry makes a write, and a failed write resets all
  ages.
- **Failed attempts:** None.
- **Test:** `test_pin_survives_catalog_that_refuses_writes`.
- **Cost:** One small catalog write in each pass of the 4 s before a dead client's records expire.
