# VA4: `CASE` does not guard a failing constant

- **Found by:** A model that tested values and answers.
- **Symptom:** `CASE WHEN 'n/a' = 'n/a' THEN 0 ELSE 'n/a'::INT END` failed.
- **Cause:** Constants were folded during compilation, also in branches that no row takes.
- **Fix:** Inside `CASE`, a constant that cannot be folded fails when a row evaluates it.
- **Failed attempts:** None.
- **Test:** `test_case_guards_failing_cast`,
  `test_constant_in_case_fails_only_if_a_row_takes_its_branch`.
- **Cost:** Such an error now comes during the scan, not before it.
