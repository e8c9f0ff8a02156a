# Where repair puts its copies

In 0.3.0 each shard chose targets alone, by the order of a write, and without regard to memory. After
one loss, two of 16 nodes went from 79% to 96%, and writes failed. Each version was also copied whole, so a pin across an update doubled what a
replaced node needed.

## Choosing targets

| Option | Why not |
|---|---|
| Each shard chooses the least utilized nodes | Up to 64 shards run at once on the same reading, and choose the same nodes. |
| Hashing, weighted by free memory | Even only on average. A node with 30 extents gets several points too many. |
| Always the least utilized node, centrally | One empty node would receive everything through one link. |
| **Centrally, in turn among the nodes within 3 points of the mean** | Built. The leader handles each missing extent, on a thread, and at most 4,096 of a shard in a round. |

These were rejected by argument, not measured. The plan stays in the leader's memory until the array
is healthy, so that a retry finds the copies that it has made. A worker still falls back to the
order of a write if a planned target fails.

The extra step cost nothing measurable: draining 1.1 GB from one of four nodes took 1.02, 2.04 and
1.27 s before, and 1.56, 1.29 and 1.29 s after (alternating runs, an idle 32-core machine).

Writes use a weaker rule: they avoid only a node with under half of the mean free memory. With the
rule of repair, an owner whose loader starts late would fill with second copies before its own rows
arrive.

## Shared blocks

An index of every block's checksum would find all duplicates, but costs hundreds of MB on a full
node. The source already knows which objects share pages. The target asks it, reuses the equal blocks
of the related objects that it has, and fetches only the rest. It verifies those objects first,
because a corrupt block is usually corrupt in all of them. Related copies run one at a time, and the
planner sends them to one node. The question costs a call for each object, so it is asked only while
a version is pinned.

## Shards that writers keep replacing

A relocation applied only if its shard was unchanged at the commit. A round over a large shard takes
longer than the interval between updates, so its repair could starve. The new holders are now rebased
onto the writer's shard: unchanged pages are swapped whole, and only the others are decoded.
Committing through the array's queue was rejected, because that transaction cannot compare the
repair intent, which protects the new copies.

Draining one of four nodes beside three writers that pause for 20 ms, with and without rebasing (one
run each, a shared machine, 48 MB): 3.4 against 8.9 s beside appends, and 3.0 against 4.4 s beside
updates. Starvation itself needs larger shards, and was not reproduced.

## Copies that were committed after they were gone

A chaos run lost 1,848 rows: a rebalancing ran while two nodes were wiped 0.2 s apart, after the status
had reported no missing copy. That run was not reproduced. Reading the code found two ways to publish a
manifest that names a copy which no longer exists, and both are closed.

1. The commit did not compare the members' revision. A target could restart empty after the last check,
   and report from an older snapshot that it lacked nothing. The commit now compares that revision, and
   a node reports its missing copies only from a pass after its registration. Delaying the whole first
   pass instead leaked a failed restore's objects, which a lost manifest might have listed.
2. Equal requests join one job, and an array's repairs all use one intent ID. A new attempt could take
   the result of a cancelled one whose copies had been freed. Each request now has an attempt ID.
   An interrupted rebalancing reproduced this one without any fault: 8.4 MB of copies were missing.
