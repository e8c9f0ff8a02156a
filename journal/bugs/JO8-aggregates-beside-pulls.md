# JO8: Aggregates took 4.3 s beside twelve pulls on 250 machines (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** P3 was missed.
- **Cause:** Unknown; possibly that of TL6.
- **Fix:** None yet.
- **Failed attempts:** Not reproduced on one machine, where they took 1.0 and 2.1 s. In a second
  attempt, twelve clusters pulled from 32 million events on two cores, beside four aggregates a second.
  In its one run, aggregates took at most 0.46 s (idle: 0.10 s) and a full scan 1.04 s.
- **Test:** `test_aggregates_are_prompt_beside_twelve_pulls` is that attempt. It needs `--full-scale`,
  and passes.
- **Cost:** None.
- **With one thread for all streams:** In four runs of that test on idle cores, aggregates took at most 0.13 to 0.39 s. The run on
  250 machines was not repeated, so this stays open. No local test shows it, so none is expected to fail.
