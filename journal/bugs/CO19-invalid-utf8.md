# CO19: invalid UTF-8 was stored, and broke every reader

- **Found by:** A model that tested the connectors.
- **Symptom:** A Parquet string column with Latin-1 bytes loaded. Then `read_pandas()` and `upper()`
  failed.
- **Cause:** Neither clients nor nodes validated text.
- **Fix:** A worker checks each text block that a user sends, with the kernel in `encoding/utf8.py`.
  It does not decode the block, whose text can be far larger than its stored form. Blocks from nodes
  are not checked, so arrays that already have such text can be repaired, pulled and restored.
- **Tests:** `test_load_refuses_invalid_utf8_in_parquet_strings`, and `tests/arrays/test_utf8.py`.
- **Cost:** One pass over the stored text on each holder.
