# AC7: Cached schemas exhaust a node

- **Found by:** A model that tested access control and limits.
- **Symptom:** 60 replacements with 15 MB of schema metadata each took over 2 GB. With the other
  caches bounded, filtered pulls of such versions still did, through the source's caches of slices
  and of counts.
- **Cause:** The caches of schemas, and of plans and filters that refer to them, counted entries.
- **Fix:** Each is bounded by its schemas' uncompressed bytes too. The limits of a node still have
  no common bound (JO19).
- **Failed attempts:** None.
- **Test:** `test_schemas_of_replaced_arrays_do_not_exhaust_node_memory` and
  `test_schemas_of_filtered_pulls_do_not_exhaust_node_memory`.
- **Cost:** Only four schemas above 2 MiB stay cached. Speed was not measured.
- **Recurrence:** The second test exceeded 2 GB once on busy cores. The cache of counts charged a quarter of a
  schema, and so held 35. With half, the peak is 1.18 to 1.41 GB in 8 runs, against 1.68 GB in one before.
