# CL12: a failed reader reported a normal end

- **Found by:** A model that tested the client.
- **Symptom:** The second `read_all()` on `reader.cast(...)` of a closed reader returned no rows.
- **Cause:** Native consumers read an IPC stream from a generator, which is exhausted after it has
  raised.
- **Fix:** `_IpcStream` repeats its first error.
- **Tests:** `test_failed_reader_never_reports_the_end_of_the_rows`.
- **Cost:** None.
