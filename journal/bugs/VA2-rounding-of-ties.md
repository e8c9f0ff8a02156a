# VA2: Ties round against the documented rule

- **Found by:** A model that tested values and answers.
- **Symptom:** `round(x, 2)` of the float64 1.005 was 1.0, and an update stored 1.00.
- **Cause:** A tie was recognized only if the scaled value had a fraction of exactly 0.5, and
  float32 was widened first.
- **Fix:** The tie is computed, rounded to the value's own type and compared with the value.
- **Failed attempts:** None.
- **Test:** `test_float_nearest_to_tie_rounds_away_from_zero` and its update case. The oracle in
  `test_number_extremes.py` now accepts one result, not either of two.
- **Cost:** Two more array operations for each rounding (not timed).
