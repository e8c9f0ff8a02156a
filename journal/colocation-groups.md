# Repair keeps colocated arrays together

**Problem.** Colocation was only the result of one pull. Four places then chose a lost partition's node by
four rules: the pull's plan (the base's second holder), its recovery (free memory), repair (rendezvous
hashing) and a restore (in turn, after the copies in memory). TA3 and OR11 were two of the combinations.

| Option | Result |
|---|---|
| One function in all four places, and nothing else | Not enough. The function depends on the usable nodes, which differ between the calls: a node can return between a pull's recovery and the base's repair. |
| The pull reads the base's nodes again at its commit | Closes that window only. It needs the base's name, which a rename ends, and does nothing for a restore. |
| Record fixed home nodes, and always move back to them | Every return of a node would move its partitions a second time. |
| **One function, a group ID, and reconciliation by repair** | Any sequence of faults converges. |

These were compared by reasoning. Only the last was built.

- `cluster.placement.choose_partition_node` is the function: the preferred node if it is usable, or else
  rendezvous hashing of the partition's index.
- `Ordering.colocation_id` comes from the `colocate_with` array, or from the array that a refresh replaces.
  Renames and backups keep it.
- `Shard.lacks_owner` says that a manifest has an extent without a copy on the owner, so the leader finds
  scattered partitions without reading manifests.
- The index group `partitioned` lets the leader and a restore find the group's arrays without listing all.
  Where the arrays disagree, the node with most bytes wins, which moves least and cannot oscillate.

Arrays with `replicas=1` are followed but not moved, because rebalancing would move them back.

**Cost.** A byte for each shard record, 32 for each partitioned version, and one index entry. The leader
keeps the records of all partitioned arrays in memory. With 100 arrays of 32 partitions and two appends a second,
its control process used 0.72 s of CPU time in 20 s and 268 MB, against 0.64 s and 263 MB on 0.6.0 (one run each).
In 15 outages of a node beside pulls, refreshes, restores and updates, the group had converged 1.1 to 5.7 s after
the node's return or the operation's end.

An array that 0.6.0 stored is a group of its own, which later pulls and refreshes with its name in
`colocate_with` join ([GR6](bugs/GR6-base-without-a-group.md)). Such arrays follow the function, and a restore gives them their owners in turn as before.
