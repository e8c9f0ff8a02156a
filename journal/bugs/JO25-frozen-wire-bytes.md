# JO25: `wire_bytes` stands still without an error (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** It did so for 6.6 s under a cap of 2 Mbit/s.
- **Cause:** Probably a payload's wait for the cap, which counts as progress.
- **Fix:** None yet.
- **Failed attempts:** Reproduction was not tried.
- **Test:** None.
- **Cost:** None.
