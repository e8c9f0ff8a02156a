# JO17: A starved worker delayed updates

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Updates took up to 9.8 s.
- **Cause:** A runnable worker counted as healthy, and each of its rare answers ended its peers'
  suspicion.
- **Fix:** A node fails its heartbeats if its worker is silent and runnable with under 2% of a core,
  while the control process gets its CPU time. That lasts until the worker has been prompt for 5 s.
- **Failed attempts:** None.
- **Test:** `test_small_updates_are_prompt_beside_a_starved_worker`, and
  `tests/node/test_starvation.py`.
- **Cost:** A starved node serves no statements, and repair replaces its copies after 10 s.
- **Open:** After nine passing runs, updates took 15.5 s in one full test run. The worker may have had
  just enough CPU time to escape detection.
