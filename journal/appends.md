# Concurrent appends and exactly-once commits

## Problem

An append swaps the array's version pointer by compare-and-swap. Concurrent appends conflict, and each
loser rewrites a manifest. A client that loses a commit's reply must also learn what happened without
appending twice.

## Design

- **Receipts.** One transaction publishes the version, deletes the writer's intent and writes a receipt.
  A repeated request returns the receipt. A failure is reported only after the intent is aborted, so a
  delayed duplicate cannot commit later. `drop` opens an intent too: with a receipt alone, a request
  delayed past the receipt's expiry would drop a newer array of the same name.
- **Routing.** Mutations of an array go to one node, chosen by rendezvous hashing. It is only a hint.
- **Group commit.** Up to 48 appends that arrive during one commit share the next transaction.
- **Layout.** The last shard grows to 1/(4N) of the array (16 KiB to 256 MiB), then the next node starts
  a shard. Above 4N shards, the smallest adjacent pair shares a manifest. No rows move in that merge, so
  part of a merged shard is not on its owner. Moving it would cost hundreds of GB per merge at the
  design size and was not built. Runs of small extents are compacted inside the commit.

## Measurements

`experiments/append_latency.py etcd 4 50`: 50 appends a second of 100 rows to one array, open loop, from
six processes; variants alternated. **The 32-core machine had a load average of 108 to 135**, so only
the comparison means anything.

| Variant | p50, ms (three runs) | p99, ms |
|---|---|---|
| Both | 220, 160, 905 | 811, 773, 1,667 |
| Without group commit | 3,180, 2,998, 4,606 | 5,360, 4,846, 6,522 |
| Without routing | 1,869, 773, 551 | 3,632, 2,878, 2,066 |

At a load average of about 20, with 8 nodes, plain blocks and one client process (one run each):

| Rate | SQLite p50 / p99, ms | etcd p50 / p99, ms |
|---|---|---|
| 20/s | 37 / 103 | 72 / 132 |
| 50/s | 28 / 89 | 77 / 141 |
| 100/s | 1,454 / 2,424 | 2,980 / 4,591 |

At 100/s the single client process was saturated: an append cost it 5.5 ms of CPU serially and 13 ms
with 16 threads. Six client processes also missed the 250 ms target at 100/s, but at a load average of
90 to 150. The capacity on an idle machine is unmeasured. Under that load, the nodes together used
31 ms of CPU per append, 5 ms of it in the commit node's control process, whose profile was mostly HTTP.

## Faults

Three appenders and a reader that also updates ran for 75 s on 4 nodes with etcd, through 39 kills,
wipes and pauses. All 1,084 appends were acknowledged and present exactly once, and memory returned to
zero after the drop. Append latency was 76 ms at p50, 1.3 s at p99 and 2.6 s at most.

The first version had two gaps, found by reading the code. An append failed if the last shard's only
holder was down, and a full node stopped all appends, because the rotation advances only on success.
Now the merge is optional and appends skip full nodes.

## False failures

A committed append could raise `CatalogUnavailableError`. An audit of the retries and forwards outside
transfers found five paths of this kind.

| Path | Fix |
|---|---|
| The stream pool resent a forwarded mutation, and only the second reply was judged | Mutations are sent at most once |
| A refused probe of the commit node became the mutation's error | Any probe failure means that the mutation may have executed |
| A node reported a lost reply to a forwarded recovery as a definite failure | The client treats `NodeUnreachableError` in a reply as unknown |
| The catalog read after a membership change or a drain failed | The change succeeds, or its outcome is unknown |
| An internal error left the intent open | Every non-retryable error aborts the intent first |

[compaction.md](compaction.md) replaces the merge inside the commit, and the layout of small arrays.
