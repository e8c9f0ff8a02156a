# EO3: An empty column of a keys file could become a key

- **Found by:** A model that tested the follow-up fixes, and wrote this one.
- **Symptom:** With the header `id,city,,` and an array that has `column_3`, `export --keys` returned no
  rows.
- **Cause:** DL2's fix kept padding that the array names, and a null key matches nothing.
- **Fix:** A keys file omits it unless an option names it.
- **Failed attempts:** None.
- **Test:** `test_padding_of_keys_file_is_no_key_column`.
- **Cost:** None.
