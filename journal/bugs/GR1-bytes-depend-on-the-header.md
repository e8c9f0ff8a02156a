# GR1 to GR3: The same CSV gave different bytes on different paths

- **Found by:** A model that tested RT1's fix. No release had it.
- **Symptom:** A load into a new array kept `b'abc'`, but an upsert of that file decoded it and duplicated every row.
  A quoted first column name, or a missing header, changed the result too.
- **Cause:** Decoding depended on an existing array, and on a guess from the first byte that `export` had written the file.
- **Fix:** Every binary column is decoded. `export` escapes the values that would be changed. Strings never are.
- **Test:** `test_bytes_are_decoded_on_every_path`.
- **Cost:** In a file that 0.6.0 exported, bytes that are entirely in one of the two forms now load decoded.
