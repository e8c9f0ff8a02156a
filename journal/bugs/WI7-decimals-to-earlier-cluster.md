# WI7: Appending Python decimals needs an upgraded cluster

- **Found by:** A model that tested the fixes to input.
- **Symptom:** `VersionMismatchError` from a 0.4.0 cluster, which U3 permits.
- **Cause:** UL4's fix asks for the array's schema, as a stream does (FL2).
- **Fix:** None. The upgrade steps put clusters before clients.
- **Failed attempts:** None.
- **Test:** That of FL2.
- **Cost:** None.
