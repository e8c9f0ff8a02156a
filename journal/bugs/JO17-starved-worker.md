# JO17: A starved worker delayed updates

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Updates took up to 15.5 s.
- **Cause:** A runnable worker counted as healthy, and each of its rare answers ended its peers'
  suspicion. Once a shared scan took 0.9 s, the queued updates also ran one at a time.
- **Fix:** A node fails its heartbeats if its worker is silent and runnable with under 2% of a core, or
  if the worker's scheduling delay exceeds 12 ms and 30 times that of the control process. An interval
  above 1.25 s counts as two samples. Updates of one shape keep sharing scans of up to 3 s while no other writer waits.
- **Failed attempts:** The first rule alone missed a worker with 6.5% of a core, which answered its pings.
  With one sample for each answer, slow answers delayed the detection, and 7 of 11 runs on a busy machine failed.
- **Evidence:** The cluster test passed 12 of 12 runs on four idle cores, and 5 of 5 beside four busy loops on
  them, where no command took over 0.5 s. It is no longer expected to fail. These runs do not show which change cured it.
- **Test:** `test_small_updates_are_prompt_beside_a_starved_worker`, `tests/node/test_starvation.py`
  and `tests/query/test_shared_scan_order.py`.
- **Cost:** A starved node serves no statements, and repair replaces its copies after 10 s.
