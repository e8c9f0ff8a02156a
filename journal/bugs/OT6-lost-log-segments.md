# OT6: Plain `recover` loses arrays if a node lost its log segments

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After one node's `*.log` files were deleted or truncated, recovery succeeded without
  8 of 12 arrays.
- **Cause:** Only the `origin` file decided whether a log was complete.
- **Fix:** The store directory records each segment's size. A missing or shorter segment is a gap,
  also if later records have made it long enough again.
- **Test:** `tests/operations/test_lost_log_segments.py`, `tests/catalog/test_lost_segments.py`.
- **Cost:** One sparse file in the store directory for each segment, and a few system calls for each
  record. Segments that 0.4.0 wrote are not checked.
