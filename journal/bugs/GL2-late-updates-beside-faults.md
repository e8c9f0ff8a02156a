# GL2: Updates exceed 2 s beside faults on saturated cores (open)

- **Found by:** The chaos checker.
- **Symptom:** On five cores, `python -m chaos local --fault-count 45 --seeds 1` reports a p99 of 3.4 s
  for updates (10 of 185 late) and 3.2 s for deletes.
- **Cause:** In a traced run before the fix of GL1, the cores were saturated, and one scan took 1 to 2 s
  while a node restarted. An update scans again after a change of the members, or when a writer with
  another filter overtakes it. It also replaces the copies of a holder that failed meanwhile.
- **Fix:** None yet.
- **Failed attempts:** The fix of GL1 is not enough. The traced run before it had a p99 of 7.9 s.
- **Test:** `test_commands_are_prompt_beside_faults`, which needs `--full-scale` and is expected to fail.
  In one run on a busy machine, the p99 was 5.5 s for updates (15 of 78 late) and 6.3 s for deletes.
- **Cost:** None.
- **Later:** A trace [rules out admission](../command-queue.md#why-updates-are-late-in-the-chaos-runs-gl2).
- **With one thread for all streams:** In one run on five idle EPYC cores, the p99 was 5.6 s for updates (27 of 98 late) and 9.3 s for deletes,
  and 2.5 to 5.9 s for the other row commands and the probes. That covers the first 62 s of the workload, with its 46 faults.
