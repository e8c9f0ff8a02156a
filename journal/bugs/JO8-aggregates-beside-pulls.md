# JO8: Aggregates took 4.3 s beside twelve pulls on 250 machines (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** P3 was missed.
- **Cause:** Unknown; possibly that of TL6.
- **Fix:** None yet.
- **Failed attempts:** Not reproduced on one machine, where they took 1.0 and 2.1 s.
- **Test:** None.
- **Cost:** None.
