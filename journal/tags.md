# Tags

## Problem

A replaced version was freed within seconds unless a live process pinned it. Nobody could read
yesterday's table, or give several pulls one snapshot. A tag must outlast every process, and get the
same protection as the array: repair, drains, and recovery of the catalog.

## Options

None of the rejected options was built. Their costs come from reading the code.

| Option | What it needs | Verdict |
|---|---|---|
| A hidden array for each tag | A filter in every listing. Compaction and rebalancing treat it as current, rewrite it apart from the array, and so duplicate shared blocks. | Rejected |
| A version record that is neither current nor retired | Rebalancing, compaction, losses, the status page and recovery all equate "not retired" with "current". | Rejected |
| One record for each array, with all its tags | A rename would move any number of tags. But expiry, the snapshot of collection and `list_pins` must each learn of it, and an omission frees tagged rows. | Rejected |
| A pin that nothing renews | Expiry, collection, repair, drains, key sets, a pending pull's replication and recovery already keep pins. An omission only shows a tag in a list of pins. | Chosen |

A tag's `ttl` is the pin's, so it uses observed time and no wall clock. A clock that jumps a week
ahead must not delete a version. The price is that downtime, a rename and a recovery postpone expiry.

## What a pin did not give

**A drop must see every tag.** etcd transactions here compare single keys, so a listing of the tags
proves nothing at the commit. Each new tag rewrites `tag-fences/NAME`, which a drop compares. Rewriting
the array's pointer instead would fail concurrent appends, and recovery reads a pointer's revision as
a change of rows. Writes never read tags.

**A retired version may be incomplete.** Collection prunes one that only transfers pin. Refusing
every unpinned version would be safe, but `create_tag(version=describe().version)` would then fail at
random on an array with appends. So an unpinned version is accepted unless the pin of a slice of it was
released after its retirement, which leaves a tombstone for the version. The first design looked for any
transfer's tombstone, and only in `create_tag`. An unrelated transfer then refused a tag, while a reader
could still pin the pruned version until its record was deleted, and a tag could take that pin.

**Compaction's rule for pins fails for tags.** It lets a pin cost 1/64 of the array and then stops. With
a permanent pin, rows appended later would never give back the memory of their deletes. Without any
rule, deleting 2% of the rows would double the memory. Row positions cannot tell which extents a tag
has, because deletes and replacements shift them, and extent IDs cannot, because a delete gives shared
blocks a new ID. Only the holder's store knows, so compaction asks it and skips those extents. Merges of
newly appended rows ask nothing.

**`retained_bytes` needs the stores too.** The status page's bound counts whole shards whose manifests
differ, which is the full size after any update. The nodes count blocks instead.

## Measurements

20 million rows of four int64 columns (480 MB a copy), two copies, four nodes and etcd on four cores
of a machine with a load average near 39. One run.

| Step | Result |
|---|---|
| `create_tag` | Median 14 ms of 20 calls |
| Delete 2% of the rows, scattered | Memory +0.06%; `retained_bytes` 0 |
| Then update one of the three random columns | Memory +33%; `retained_bytes` 320 MB; `list_tags` 8 ms |
| `delete_tag` | 200 MB were free again after 4.9 s |
| Append to a small array without tags, and with 1,024 tags on as many versions | Medians of 22 and 16 ms, which is noise |
| `list_tags` and a read by tag with those 1,024 | 208 and 65 ms |

## Wrong guess

A test expected appended rows to shrink by a quarter when a quarter were deleted. They shrank by 9%,
because consecutive IDs had taken no space before and did afterward.

## Open

- Rebalancing leaves a tag's copies where they are, so moved extents are stored twice until the tag goes.
- The leader's expiry lists all pins about three times a second, and each pin on a retired version lists
  them once. Both now grow with the number of tags. More than 1,024 in a cluster were not measured.
