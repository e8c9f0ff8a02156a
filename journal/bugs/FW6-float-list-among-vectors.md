# FW6: a float list among narrower vectors is refused

- **Found by:** A model that tested the fixes FV1 to FV15.
- **Symptom:** The pandas column `[np.ones(2, "float32"), [0.1, 0.2]]` is refused. 0.4.0 stored it
  exactly, in a wider type.
- **Cause:** The arrays determine the element type (FV10), and float32 cannot hold 0.1.
- **Fix:** None; the refusal is intended. One row must not change the type of a vector column, and
  arrays of mixed types are refused too. Convert all rows to one type.
- **Tests:** `test_float_list_that_the_vector_type_cannot_hold_is_refused`.
