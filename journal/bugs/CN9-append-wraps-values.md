# CN9: `load --mode append` wrapped values that overflow

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** 45000000.00 became 2050327.04 in decimal32, and the partition `device=0xFF/` became
  -1 in int8.
- **Cause:** Arrow's casts miss these overflows.
- **Fix:** Decimals pass through `rescale_decimals`, and partition values through `parse_values`,
  which also refuses to round.
- **Tests:** `test_appended_decimal_overflow_is_refused`,
  `test_appended_partition_overflow_is_refused`.
- **Cost:** None.
