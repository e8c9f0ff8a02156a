# KA53: an empty partition kept a lost owner, and a late retry can fail

- **Found by** a model that read the journal for open limits.
- **Empty partitions.** An empty shard has no holders, so repair never looked at it, and `list_partitions` named
  a dead or removed node. Repair now gives it the node of its [colocation group](../colocation-groups.md), by a
  change of the record alone. Test: `test_empty_partitions_leave_a_lost_node_with_the_others`.
- **Late retries.** A failed transfer releases its pin, and its retry must deliver the same snapshot. If the
  source has changed meanwhile, that snapshot is freed. Another transfer's pin keeps only that transfer's blocks,
  so the retry fails exactly as it would without that pin. To avoid it, every failed transfer would have to keep
  its memory, which the guarantees exclude. This stays.
