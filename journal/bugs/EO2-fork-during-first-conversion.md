# EO2: A child that was forked during a first write hung again

- **Found by:** A model that tested the follow-up fixes, and wrote this one.
- **Symptom:** It blocked on the import of `pyarrow.pandas_compat` or `pyarrow.vendored.version`.
- **Cause:** DL3's fix narrowed the check too far.
- **Fix:** The check has the modules that Arrow imports on first use.
- **Failed attempts:** None.
- **Test:** `test_child_forked_during_first_conversion_does_not_hang`.
- **Cost:** The list must follow Arrow's lazy imports.
