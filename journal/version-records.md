# Version records that do not fill the catalog

## Problem

Every commit wrote the schema and all shards: 30 kB on 64 nodes, or 200 kB with a wide schema. etcd
reached its quota within minutes.

## Options

| Option | Outcome |
|---|---|
| Content-defined chunks of the shard list | Not built. A commit group already takes 100 of a transaction's 120 writes, and an update can change every chunk. |
| A schema part, a base list of shards and the differences from it | Built. It adds at most two writes. An append to 4,000 shards with a 200 kB schema writes under 500 bytes for the version. Commits that each change another shard cost O(√shards) on average. |

A record used to be self-contained, so a forced recovery needed only the last committer's log. To keep
that, a process writes the parts again unless it also published the predecessor.

## Result

`python -m benchmarks.aging appends --nodes 64 --destination-nodes 4 --rate 200 --seconds 180`, one run
on an idle 32-core machine, beside 149 pulls. The first 18 s had a p50 of 81 ms and a p99 of 2.1 s. In
the other nine intervals the p50 was 42 to 52 ms and the p99 64 to 111 ms. etcd's file reached 16 MB and
was still growing by 85 kB/s. That rate fits the receipts, which expire after at most 16 minutes, but
the run was too short to show the plateau.
