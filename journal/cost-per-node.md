# Maintenance that costs what a node holds

Counts and CPU times here are from a shared, busy machine, on Python 3.11.

## Collection of an appended array

Merged shards have extents on every node, so each collector loaded every manifest. Merging only
shards of one owner cannot work, because neighbors have different owners. Moving the rows would
rewrite the array several times as it grows. Instead, a manifest's holder sends each node its own
entries, page by page (`manifest/holdings.py`). Scans use the same entries.

One synthetic shard of 12,500 extents with 11 bounds on 64 nodes, multiplied by 256 shards (40 TB):

| For each node | Whole manifests | Own entries |
|---|---|---|
| Received | 1,072 MB | 36 MB |
| CPU time to decode | 26 s | 0.7 s, and 1.0 s on the holders |
| Retained | 2,072 MB | 99 MB |

## The shard list

On 1,000 nodes the list reached 2.16 MB, and a transaction takes 1.4 MB. Pages do not help alone: a
repair or a full update changes every shard, and a new commit node writes all parts again, so they
would need several transactions and protection from expiry between them. Holders are now a bitmap of
125 bytes, and the count is limited to 1,024. A large array's merges move no rows, so more shards
gained nothing there. A test publishes the worst case, with 900 holders and 32 bounds a shard.

## Snapshots

A reader discarded all decoded records when one changed, and concurrent callers each decoded them.
It now keeps them, under a lock: 200 arrays beside a writer take at most 202 record reads.

## Idle cost

With 200 arrays, 64 idle nodes sent etcd 87 requests a second, and received 191 kB/s. A trace showed
that each node listed all versions every 5 to 10 s. Each pass renewed a reservation of 0 bytes, which
advanced the store's sequence number, so the next pass saw a changed store. Replaced manifests had
been freed only because of that loop; their wait now keeps a pass incomplete. The audit of compaction
also skips an unchanged catalog.

Afterwards they sent 77 requests a second, which is mostly each node's poll of the members, and
received 33 kB/s. The three members used 0.43 cores before and 0.33 after; each is one run of 60 s,
and other changes to the catalog client fall between the two. While any writer runs, each node still
lists the keys of all versions every 5 to 10 s.

## Compaction

- **Bulk loads.** A streamed shard starts with small extents, and the first append lowered the limit
  on a shard's extent count from 8 to 1.1 times the least. Larger first extents fix that case, but not
  a load with many shards for each node. Extents without lineage are from a load, and now keep the
  limit of 8.
- **Parallel rewrites.** A node rewrites one run for each core, and a round with a backlog is followed
  at once. After a 2% delete from 2 GB on four nodes, compaction ended after 8.8, 5.3 and 5.1 s before,
  and 3.9, 3.5 and 3.7 s after (alternating runs, an idle 32-core machine). All include the initial
  delay of 1 s. The two changes were not measured separately, and the remaining limit was not found.
- **Few deleted rows.** Extents with under 1/128 deleted stay as they are, if a shard has over
  256 MiB of them. The cost is that a whole-table pull gathers those extents instead of sending them
  as stored.
- **Open: a rewrite can grow an extent.** Consecutive IDs take almost no space until rows are removed.
  Compacting a 2% delete took a table of such IDs and one random column from 160 to 189 MB. Keeping
  the deletion vector instead needs a mark in the manifest, or each audit would try again.
