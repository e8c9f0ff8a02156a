# SP1: a sorted pull reports a rate far above its cap

- **Found by** a model that used the status page in Chromium.
- **Symptom.** Under a cap of 1.75 MB/s, the page and `get_status()` show 167 MB/s once staging has
  ended.
- **Cause.** At the start of a phase, `_compute_rate` in `transfer/coordinator/reporting.py` divides
  the bytes of all phases by this phase's time.
- **Fix.** The early rate divides by the time since streaming began, which also corrects the commit
  phase of any pull. While a pull only sorts, the rate is 0, and no limit of the source is named.
- **Test.** `test_rate_of_sorted_pull_is_within_the_cap_after_staging` in
  `tests/monitoring/test_figures.py`.
