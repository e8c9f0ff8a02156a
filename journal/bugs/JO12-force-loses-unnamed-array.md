# JO12: `recover --force` does not name an array that it loses

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Arrays that a missing node had created since the checkpoint vanished, and were not
  listed.
- **Cause:** Only that node knew of them.
- **Fix:** A node copies each commit of an array, pin, transfer, backup or limit to two other nodes'
  logs, in other failure domains if possible. A change to an array waits up to 0.2 s for one copy.
  It is still lost unnamed if no copy survives either.
- **Failed attempts:** None.
- **Test:** `test_forced_recovery_keeps_or_reports_array_of_missing_node`.
- **Cost:** Two more control calls for each such commit, which takes three times the log space. The
  added latency was not measured.
