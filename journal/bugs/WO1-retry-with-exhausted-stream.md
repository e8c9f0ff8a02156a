# WO1: A retry committed a consumed stream as empty

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** A repeated `write_shards` replaced 40 rows by 20.
- **Cause:** UL12's fix accepted any iterator without items, also a new wrapper of an exhausted one.
- **Fix:** Only empty lists and tuples are accepted.
- **Failed attempts:** None.
- **Test:** `test_retry_with_wrapped_stream_loses_no_rows`.
- **Cost:** See UL12.
