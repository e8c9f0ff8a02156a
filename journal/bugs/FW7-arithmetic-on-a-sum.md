# FW7: arithmetic on a sum returned decimal256

- **Found by:** A model that tested the fixes FV1 to FV15.
- **Symptom:** `sum(x) // 2 + 1` and `sum(x) % 2` were 256-bit decimals.
- **Cause:** The fix of FV11 matched only an outermost quotient.
- **Fix:** All integer arithmetic on sums is int64 if it fits.
- **Tests:** `test_arithmetic_on_a_sum_is_not_decimal256`,
  `test_only_integer_arithmetic_on_sums_is_narrowed`.
- **Cost:** These results change their type.
