# SP7: pins show no version, and the old name of a renamed array

- **Found by** a model that used the status page in Chromium.
- **Symptom.** Pulls of a tag and of the current version have equal headings. After a rename, both
  show the old name.
- **Cause.** The page omitted the pin's `version`. A rename retires the version under the old name,
  where pins keep it, and no record leads from there to the new name.
- **Fix.** Each pin shows its version. The page and `list_outbound` name the array whose current version
  has the pinned version's ID or namespace, both of which a rename keeps. Nothing new is stored.
- **Limit.** The old name remains once the array has been replaced or dropped, and may remain above
  1,000 arrays, where neither reads all versions.
- **Test.** `test_source_shows_the_user_the_rate_and_the_pinned_memory` checks the version, and
  `test_pin_names_its_array_after_a_rename` in `tests/monitoring/test_figures.py` the name.
