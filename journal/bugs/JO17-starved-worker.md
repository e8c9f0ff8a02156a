# JO17: A starved worker delayed updates

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Updates took up to 15.5 s.
- **Cause:** A runnable worker counted as healthy, and each of its rare answers ended its peers'
  suspicion. Once a shared scan took 0.9 s, the queued updates also ran one at a time.
- **Fix:** A node fails its heartbeats if its worker is silent and runnable with under 2% of a core, or
  if the worker's scheduling delay exceeds 12 ms and 30 times that of the control process. Updates of
  one shape keep sharing scans of up to 3 s while no other writer waits.
- **Failed attempts:** The first rule alone missed a worker with 6.5% of a core, which answered its pings.
- **Test:** `test_small_updates_are_prompt_beside_a_starved_worker`, `tests/node/test_starvation.py`
  and `tests/query/test_shared_scan_order.py`.
- **Cost:** A starved node serves no statements, and repair replaces its copies after 10 s.
- **Open:** Of 11 runs on five cores of a busy machine, 7 failed, with commands of up to 13.6 s. The
  delay rule takes one sample for each answered ping, and needs four within 5 s. In two traces, which
  both passed, a starved worker's samples were 0.7 to 4.1 s apart and detection took 4.4 and 4.8 s, so
  slower answers can delay or prevent it. Weighting samples by their duration was not tried: it could
  report workers that are only overloaded, and needs runs of the overload tests. The case keeps its
  non-strict xfail mark.
- **Later:** An interval above 1.25 s counts as two samples (`test_slow_answers_do_not_delay_the_detection`).
  The cluster test passed three runs with an earlier form of that, but also three without, so the fix is
  unproven and the mark stays.
