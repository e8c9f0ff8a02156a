# FV10: a list among NumPy vectors was refused

- **Found by:** A model that tested the fixes to SQL, files and Python input.
- **Symptom:** The pandas column `[np.ones(2), [0.0, 0.0]]` was refused.
- **Cause:** The fix of CO11 refused every mix of object types.
- **Fix:** A list or tuple of numbers takes the arrays' type if that changes no value.
- **Tests:** `test_pandas_vectors_accept_a_list_among_arrays`,
  `test_inexact_list_among_vectors_is_refused`.
- **Cost:** None.
