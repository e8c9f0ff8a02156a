# EN8: a native scan of a dataset failed on appended categories

- **Found by:** A model that tested engines and clients.
- **Symptom:** A union of `client.dataset` raised `ArrowInvalid` for 200 categories with int8 codes.
- **Cause:** A fragment is an IPC file, which has one dictionary for all its batches.
- **Fix:** If the dictionaries cannot be unified, the file has plain values, which Arrow's scan
  encodes batch by batch. An ordered column would lose its order that way, and gets an error that
  says to widen its index type. Arrow has no cast to a list view, so for those columns a fragment ends
  where its dictionary would overflow.
- **Failed attempts:** Wider indices in the dataset's schema would differ from the array's. Parquet fragments
  read list views, but a dataset has one format for all columns, and Parquet changed `date64` values and
  overflowed on large timestamps in seconds.
- **Tests:** `test_union_reads_dictionaries_that_differ_by_batch` and
  `test_union_reads_such_dictionaries_in_a_list_view`.
- **Cost:** Opening a dataset reads its list views of dictionaries with 8 or 16 bits once. None for other columns.
