# HT1: A pull of unreachable rows failed many times later than `stall_timeout`

- **Found by:** A model that checked recorded histories.
- **Symptom:** One source node with `replicas=1` was killed. Filtered pulls kept `idle_seconds` low, without a new row.
- **Cause:** The coordinator moves a stalled stripe to another holder, in case only that node has lost the source.
  Each received the stripe's reachable rows again, which restarted the timer. Small chunks wait unsealed for a merge,
  and were dropped at the next move, so no limit on discarded rows applied.
- **Fix:** The coordinator keeps the most rows that a node had of each stalled stripe. Rows up to that count pause
  the timer while they arrive, and do not restart it. Rows that the first such helper seals still do.
- **Failed attempts:** Counting all rows of the first helper left the failure 7 to over 15 s late, because stripes
  move in turns. Counting no repeated row would fail a helper that needs longer than `stall_timeout` to catch up.
- **Test:** `tests/transfer/test_unreachable_rows.py`.
- **Cost:** None. A new coordinator forgets the counts.
