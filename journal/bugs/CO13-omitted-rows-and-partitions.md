# CO13: `load` omitted rows and partition values

- **Found by:** A model that tested the connectors.
- **Symptom:** Two concatenated Arrow streams loaded as the first. A file in a subdirectory of
  `year=2026/` got a null year.
- **Cause:** Reading stopped at the end-of-stream marker, and at the first directory that is no
  partition.
- **Fix:** Concatenated streams, Arrow files and Parquet files are refused. A partition value comes
  from any directory of the path, and a path without it is refused.
- **Tests:** `test_load_reads_or_refuses_concatenated_arrow_streams`,
  `test_partition_applies_to_files_in_subdirectories`, and `tests/files/test_exact_inputs.py`.
- **Cost:** None.
