# VL6: pandas' operations failed on a column with nested nanoseconds

- **Found by:** A model that tested clients and values. No release had it.
- **Symptom:** `sum`, `any`, `+`, `==` and `compare` raised `TypeError` or `ValueError`.
- **Cause:** The extension array of [VC6](VC6-VC13-nested-timestamp-objects.md) had no operators or reductions.
- **Fix:** It applies them to an ordinary column of its objects. Of over 70 operations on five such columns,
  only `.str` now differs from that column, as documented.
- **Failed attempts:** pandas' `OpsMixin` and `WrappedCythonOp` are private, and the latter lacked the method.
- **Test:** `test_maps_with_nanoseconds_have_the_operations_of_objects` and the test after it.
- **Cost:** None.
