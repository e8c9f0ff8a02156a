# UL4: Rows of a frame could not be appended to that frame's array

- **Found by:** A model that tested the clients.
- **Symptom:** `Decimal("1.50")` after `Decimal("22.50")`, or a date column with only `None`, was
  refused as another schema.
- **Cause:** Each call or batch infers the types of Python objects from its own values.
- **Fix:** Null and decimal columns of dicts and pandas frames take the type of the array or the
  first batch, where that is exact.
- **Failed attempts:** None.
- **Test:** `tests/arrays/test_inferred_types.py`.
- **Cost:** Such an append takes two more control requests. A stream's first batch still sets its
  types.
