# VA3: `sum(x) // n` is refused

- **Found by:** A model that tested values and answers.
- **Symptom:** `InvalidRequestError` for documented SQL.
- **Cause:** An integer sum is a decimal until it is returned, and `//` took only integers.
- **Fix:** `//` takes decimals of scale 0, and shares its exact division with `%`.
- **Failed attempts:** None.
- **Test:** `test_integer_sum_supports_integer_division`,
  `test_integer_division_of_decimals_truncates`.
- **Cost:** None.
