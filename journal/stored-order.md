# Recording a version's partitioning and order

**Problem.** Filters skip partitions by the recorded key, so a stale record gives wrong answers. Every
writer, and repair, compaction and restore, can change a version.

**Decision.** A version has the field IDs of its keys, and a partition is a published shard. The commit
queue applies one rule to each change (`arrays/ordering.py`). A change must name the columns that it
assigns to keep anything, so a new kind of change clears both properties by default.

| Question | Choice | Rejected |
|---|---|---|
| Where | A field of the version, absent in older records | Schema metadata follows renames for free, but would leak into reads and plain pulls, whose rows have another order. |
| Partitions that a lost receiver has split | `published_row_counts`, which deletes update | An index in each shard: workers rebuild shards in many places. |
| An update of the second sort key | Clears `sort_by` | Keeping the first key is true, but reports an order that nobody requested. |
| Bounds of a string sort key | 64 bytes of the minimum and maximum, in eight ordinary records | One 8-byte record cannot tell `sensor-000123` from its neighbours. Bounds for all strings would cost every pull a pass over their text. |
| Those bounds after compaction | The union of the merged extents' | Measuring them again needs the key in every job. |

A test found that deletes could empty one shard of a split partition, after which the next
empty partition took that shard and its owner. Such shards are now dropped.

## Colocation

Repair scattered a lost node's extents over all nodes, and rebalancing moved random ones. Both kept the
partitions, but no node then had a whole one.

- **Repair** gives a partition one successor, by rendezvous hashing of its index, so all arrays choose
  the same node without knowing each other. Fewer links carry those first copies. A node that would be
  over 85% full is skipped. An extent whose other copy is in the successor's failure domain goes elsewhere.
- **Pulls and restores** now use the same function, and repair reconciles what faults leave. See
  [colocation groups](colocation-groups.md).
- **Rebalancing** moves only further copies. With one copy, even memory use wins over colocation, and
  whole partitions move.

## Limits

Decimals beyond 64 bits and float16 have no bounds, and float16 keys prune no partitions. `keys=` prunes
none either.
