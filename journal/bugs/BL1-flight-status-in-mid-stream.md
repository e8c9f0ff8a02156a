# BL1: Flight reported every error after the schema as `FlightServerError`

- **Found by:** A model that tested the connectors.
- **Symptom:** A lost holder or a revoked grant had no status by which a client could choose to retry.
- **Cause:** `RecordBatchStream` drops the status of an error that its reader raises.
- **Fix:** A `GeneratorStream` yields the reader, and then raises its error.
- **Failed attempts:** None.
- **Test:** `test_error_in_mid_stream_keeps_its_status`.
- **Cost:** None measured.
