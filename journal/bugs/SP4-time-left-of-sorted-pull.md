# SP4: the time left of a sorted pull is far too long

- **Found by** a model that used the status page in Chromium.
- **Symptom.** A capped pull that takes 64 s shows "49%, about 1 min 3 s left" after 60 s.
- **Cause.** Staging always counts as half of `progress` (`transfer/coordinator/reporting.py`), and
  the page extrapolates linearly.
- **Fix.** Staging has its expected share of the time: its seconds at its last new rows, against a sort
  at 100 MB/s for each node, between 50% and 95%. The share only grows, and only with rows. The page
  shows no time left during staging, and then extrapolates from the sort alone.
- **Rejected.** No share is right in advance, because the rate between the destination's nodes is not
  known yet. With all links slow, the sort takes half of the time and has the last 5%.
- **Test.** `test_progress_of_sorted_pull_predicts_the_remaining_time` in
  `tests/monitoring/test_figures.py`.
