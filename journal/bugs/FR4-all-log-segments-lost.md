# FR4: Plain `recover` loses an array if all nodes lost their log segments

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** Recovery succeeded, listed nothing as stale, and the array was gone.
- **Cause:** That of OT6. The copies of commits (JO12) hid it only while another node had its log.
- **Fix:** See OT6.
- **Test:** `test_recover_detects_deleted_log_segments_of_all_nodes`.
- **Cost:** See OT6.
