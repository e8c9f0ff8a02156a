# FA5: An audit log that is a FIFO got no events

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** The reader of the FIFO received nothing. No release has this bug.
- **Cause:** The fix of DE9 opened the log in a mode that needs a seekable file.
- **Fix:** The log is opened only for appending. The last byte is read separately, and only from a
  regular file.
- **Test:** `test_audit_log_can_be_a_pipe`.
- **Cost:** One more `stat` and `open` for each event.
