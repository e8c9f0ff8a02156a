# DE9: The first audit event after a full disk is lost

- **Found by:** A model that tested assumptions about dependencies.
- **Symptom:** A `drop` was missing from the log after the disk was freed.
- **Cause:** The event was appended to a partial line, which readers skip.
- **Fix:** The writer ends a partial last line first.
- **Failed attempts:** None.
- **Test:** `test_audit_log_keeps_first_event_after_full_disk`.
- **Cost:** One read of one byte for each event.
