# CO11: DuckDB values, vectors and mixed lists changed silently

- **Found by:** A model that tested the connectors.
- **Symptom:** The largest `UHUGEINT` became -1, `TIMETZ` lost its offset, NaN in a pandas vector
  became null, and `[np.float16(0.5), 0]` became `[0, 0]`. Trying pairs of objects found more: `[3,
  UUID(int=1)]` became `[3, 1]`, and a pandas timestamp of the year 20000 became 1972.
- **Cause:** Arrow coerces every object to the type that it infers, and unknown input was accepted
  by default.
- **Fix:** A list holds one listed kind of object, or integers with floats or decimals. Mixed NumPy
  numbers are compared with the result. Vectors are built from their arrays.
  `client/duckdb_checks.py` refuses what DuckDB's export changes.
- **Tests:** `test_duckdb_values_are_stored_or_refused`, `test_pandas_vectors_keep_their_elements`,
  `test_list_of_numpy_floats_and_integers_keeps_fractions`, and
  `tests/arrays/test_input_properties.py`. `test_data_frames_and_relations_are_accepted` expected
  null for NaN in a pandas vector, and now expects NaN.
- **Cost:** One more pass over each list of objects.
