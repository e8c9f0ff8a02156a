# JO40: an append with another order of categories was accepted

- **Found by:** A model that tested the connectors.
- **Symptom:** Rows that were appended with reversed categories silently took the array's order.
- **Cause:** Only the first dictionary was kept, and later ones were not compared with it.
- **Fix:** Ordered dictionaries are merged, by the client within a write and by the commit across
  appends. A contradiction is refused. Refusing one between two unused values too was tried, and
  refused rows of the 0.1.0 fixture, which compare the same in either order.
- **Tests:** `test_known_40_append_with_another_order_is_refused`, and
  `tests/arrays/test_categories.py`.
- **Cost:** An append that adds ordered categories changes the schema, so the next refresh reuses no
  rows.
