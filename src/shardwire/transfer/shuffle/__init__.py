"""Pulls that partition or sort. docs/partitioning.md is their manual.

The result's order is (hash partition, sort keys, slice rank). A sample cuts that order into
*buckets*, of which none spans two partitions, and each is small enough for one core.

1. An ordinary pull *stages* a share of the slice on each node. The node splits each staged stripe
   into one *fragment* for each bucket.
2. The buckets' row counts are recorded. They give each output stripe its rows.
3. A holder of an output stripe fetches each bucket's fragments in rank order, and sorts them.

Invariants:
- A bucket's rows depend only on the snapshot, the request and the recorded boundaries. So any node
  may stage any stripe again, and fragments from different holders and times can be combined.
- Output extents enter the ordinary ledger, so they are copied and published like any others.
- The staged rows and the source's pin last until replication ends.
"""
