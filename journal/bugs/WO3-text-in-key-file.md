# WO3: A node did not start with non-ASCII text before its key

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** An error about the ASCII codec, for a key file that 0.4.0 loads.
- **Cause:** UO8's fix read the key as ASCII.
- **Fix:** It is passed on byte for byte.
- **Failed attempts:** None.
- **Test:** `test_node_starts_with_utf8_text_in_key_file`.
- **Cost:** None.
