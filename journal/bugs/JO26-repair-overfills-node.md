# JO26: Repair left a node 16 points fuller than the mean (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Seen once in a chaos run.
- **Cause:** Unknown.
- **Fix:** None yet.
- **Failed attempts:** Not reproduced in 77 faults.
- **Test:** The chaos runner's balance check.
- **Cost:** None.
