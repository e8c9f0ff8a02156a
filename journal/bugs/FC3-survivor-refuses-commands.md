# FC3: After a cut and the reporter's death, the survivor refuses commands

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** Commands were refused for 13 to 23 s.
- **Cause:** The fix of HI2 made a node that is reported as failed refuse every command.
- **Fix:** That of FC5.
- **Failed attempts:** None.
- **Test:** `test_survivor_serves_reads_after_its_reporter_dies`.
- **Cost:** None.
