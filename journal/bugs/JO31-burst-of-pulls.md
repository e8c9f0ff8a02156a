# JO31: 400 pulls at once are accepted late (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Acceptance took up to 4.8 s.
- **Cause:** Each pull makes three catalog writes.
- **Fix:** None yet.
- **Failed attempts:** None.
- **Test:** `test_burst_of_pulls_is_accepted_promptly`.
- **Cost:** None.
