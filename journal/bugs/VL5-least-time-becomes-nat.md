# VL5: A time of -2^63 became NaT in pandas

- **Found by:** A model that tested clients and values.
- **Symptom:** An upsert of a frame from `read_pandas` stored null for that nested timestamp or duration.
  Flat columns and the other units had the same fault.
- **Cause:** NumPy takes those bits for NaT.
- **Fix:** A nested one is an Arrow scalar, like other times that no Python object holds. A flat column
  that has one gets an `ArrowDtype`. Dask needs its dtypes before it reads, so there the task refuses
  the flat column, and names the value.
- **Failed attempts:** None.
- **Test:** `test_upsert_of_a_frame_keeps_the_least_time`, `test_timestamp_with_the_bits_of_nat_is_refused`.
- **Cost:** One minimum of each column of timestamps or durations.
