# CN7: appended pandas periods changed their dates

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** Daily periods that were appended to monthly ones read as the year 3674. A process
  that had registered the type could not read the array.
- **Cause:** An unregistered extension type is a storage type with field metadata, which appends
  ignored. Readers that knew the type rebuilt it, and refused it.
- **Fix:** A column that is not text must have the array's extension metadata, or none. A stored
  schema always deserializes to storage types.
- **Tests:** `test_appended_periods_keep_their_dates`,
  `test_loaded_array_is_readable_beside_pandas`.
- **Cost:** None.
