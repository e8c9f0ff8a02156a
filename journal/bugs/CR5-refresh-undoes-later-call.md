# CR5: A running refresh overwrites a later write, revives a dropped array and restores an old filter

- **Found by:** A model that tested the core under faults.
- **Symptom:** A call that was acknowledged while a refresh streamed was undone by the refresh's
  commit.
- **Cause:** The commit replaced whatever the name held.
- **Fix:** The transfer records which pull it refreshes. Its commit fails unless the array is the
  unchanged result of that pull, or of its own request.
- **Failed attempts:** The fix of JO13 covered only writes.
- **Test:** `test_running_refresh_keeps_later_change`.
- **Cost:** A new optional field in the transfer record.
