# FA2: A filter or GROUP BY of under 4 kB exhausted a worker

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** A filter that concatenates 128 copies of a column, or 320 group keys, took a worker
  above 4 GB on 100 MB of strings.
- **Cause:** The fix of AC1 sized slices only by outputs and sort keys.
- **Fix:** Group keys and HAVING count too, and every filter is evaluated in slices by the same
  rule.
- **Tests:** `test_filters_and_group_keys_stay_within_node_memory`,
  `test_filter_that_is_evaluated_in_slices_selects_the_matching_rows`.
- **Cost:** Speed was not measured.
