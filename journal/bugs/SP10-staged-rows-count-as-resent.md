# SP10: a sorted pull counted its freed staged rows as resent

- **Found by** the browser test of a capped, sorted pull.
- **Symptom.** In 14 of 20 runs without a fault, `resent_bytes` was a third of `wire_bytes`, although the
  2 MB had arrived once. Just before the commit, `progress` fell to 68% in one run.
- **Cause.** The ledger counts every discarded extent as resent, also the stripes that a helper has
  staged for another node, and frees after the sort.
- **Fix.** The receiver subtracts the bytes of complete stripes that it frees from `resent_bytes`.
  `progress` counts sorted rows as staged.
- **Failed attempt.** Correcting the release at the attempt's end changed nothing: no report follows it.
- **Test.** `test_capped_sorted_pull_is_shown_from_start_to_end` in `tests/monitoring/test_browser.py`.
