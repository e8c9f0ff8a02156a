# FV6: timestamp formats with names stopped matching

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `%b` did not match `January`, and `%Z` text could not be appended to `timestamp[s]`.
- **Cause:** The fix of CO8 uses Python's stricter `strptime`, and gives `%Z` a zone.
- **Fix:** Month and weekday directives match both forms. The names UTC and GMT also fit a type
  without a zone. `%H` with `%p` is still refused, because `%p` would be ignored.
- **Tests:** `test_month_directive_matches_both_name_forms`,
  `test_utc_text_appends_to_the_type_of_earlier_loads`.
- **Cost:** None.
