# A lost manifest must not lose rows

In 0.3.0 a manifest had `replicas` copies: on the node that wrote it, and on the next one in a fixed
order. Rebalancing ran each relocation on the move's target, so after one node joined, every moved
shard had its manifest on that node and its successor. Losing those two of eight nodes lost 57 to
100% of the rows, although the two shared about 4% of the extents.

| Option | For | Against |
|---|---|---|
| Relocate on the owner only | One line, and it keeps the manifest with the first copies. | The owner and its successor still lose a whole shard. |
| Rebuild a manifest from the extents | Survives any loss. | Each extent would need its array and position in the store's index. An append or delete shifts positions, and an extent belongs to many versions. |
| A copy on every holder of an extent | Survives any loss. | 17 to 64 writes in each commit, and 1 GB on each node for an appended 40 TB array. |
| **`max(replicas, 2) + 1` copies** | No double loss takes a manifest. One more small write in a commit. | Three nodes can still take a shard: with 8 nodes, one triple in 56 for each shard. |

The last was built, together with the first. None of the others was measured.

- The writer stops once every holder of an extent has a copy, because the manifest then cannot be
  lost before all its rows. A small array and a `replicas=1` shard on one node pay nothing. Counting
  only (`min(3, holder count)`) would be wrong: the copies could be on other nodes than the extents.
- Only `replicas` copies can fail a write. The first unreachable node ends the attempts at further
  ones, and repair adds them. The same check upgrades the arrays of earlier releases.
- A missing further copy does not count as `needs_repair`. Compaction waits for repair, so a node
  without memory for the copy would otherwise have blocked the work that frees memory.

Key sets had the same fault in another form: their holders were the first two of a hash order,
whatever their failure domains, and a failed fetch was not repeated. The order now starts with one
node of each domain, and retained keys have as many copies as a manifest.
