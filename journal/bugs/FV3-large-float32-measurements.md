# FV3: large measurements did not load into float32

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** `149597870.7` and `6.02214076e23` were refused for float32.
- **Cause:** The fix of CO12 treated every number as an exact integer.
- **Fix:** float32 and float16 refuse only changed integer text. float64 refuses only text that has
  all its whole digits. Other rounding gives the warning.
- **Tests:** `test_large_measurement_appends_to_float32`, `test_rounded_number_gives_a_warning`.
- **Cost:** None.
