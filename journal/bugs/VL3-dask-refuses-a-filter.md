# VL3: `read_array` refused filters that a read accepts

- **Found by:** A model that tested clients and values. No release had it.
- **Symptom:** `where="id < 10 AND gps.x > 3"` on the array `gps`, or a filter near the length limit,
  raised `InvalidRequestError`, or gave `Int64` instead of float64.
- **Cause:** The queries that find the dtypes contain the filter. In a query, the array's name also
  qualifies a column, and one of them did not handle a refusal.
- **Fix:** They alias the array, so a dotted name means what it does in a read. All searches of stored
  columns share one function, which omits a filter that it cannot use.
- **Failed attempts:** None.
- **Test:** `test_filter_of_a_read_is_accepted`.
- **Cost:** With a filter within a few kB of the limit, a null outside the selection makes a column float64.
