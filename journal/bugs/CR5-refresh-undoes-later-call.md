# CR5: A running refresh overwrites a later write or restores an old filter

- **Found by:** A model that tested the core under faults.
- **Symptom:** A write or another refresh that was acknowledged while a refresh streamed was undone
  by its commit.
- **Cause:** The commit replaced whatever the name held.
- **Fix:** The transfer records which pull it refreshes. Its commit fails if the array is anything
  but the unchanged result of that pull, or of its own request.
- **Failed attempts:** The finder also reported that a running refresh creates a dropped array
  again. Failing it broke `test_reused_rows_outlive_a_drop_of_the_array`, which checks released
  behaviour that loses no rows, so that stays and is documented.
- **Test:** `test_running_refresh_keeps_later_change`.
- **Cost:** A new optional field in the transfer record.
