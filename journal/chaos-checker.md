# Checking the promises under faults

## Problem

The fault tests of each package inject one fault at a chosen point, and their authors wrote the
code. They cannot find what needs two faults, or an assumption that code and test share. The chaos
runner was written from the promises, by a model that wrote none of the product.

## Decisions

| Question | Choice | Rejected, without measurement |
|---|---|---|
| What does a read record? | Batch IDs and one counter per row group. The client regenerates the table from them and compares every bit. | A digest: the checker would have to build a table for every candidate order of concurrent writes. |
| How are concurrent writers checked? | A linearizability search per array. A transfer is a read of the source plus a write of the destination. | One writer per array, which cannot lose an update. Ordering by version IDs, which trusts the product. |
| How is the search bounded? | Array names change every 20 s, observations apply at the first opportunity, and dominated configurations are dropped. 29,348 calls take 8 s. A property test compares it with an enumeration of all orders. | |
| Where do in-process faults go? | `socket.socket.send`, `time.time` and the store's two free-space calls, switched through a mapped file. | Hooks in the product. |

## Runs

All on a shared 32-vCPU machine, so the latencies are pessimistic.

| Run | Faults | Calls | Transfers | Load average | p99, source and destination | Other violations |
|---|---|---|---|---|---|---|
| Seeds 3 to 6, working tree at 01d10cb, 365 s | 1,002 | 46,911 | 2,599 | 90 to 160 | 2.5 s, 2.8 s | 34, from causes 1, 2, 4 and 5 |
| Seeds 7 and 9, corruption only, a7744ef | 101 | | | | | Causes 3 and 4. Pulls were broken at this commit. |
| Seeds 11 to 20, 891e65a, stopped at 200 s | 1,008 | 29,348 | 1,215 | above 300 | 3.6 s, 3.3 s | 1, from cause 6 |
| Seeds 1 to 5, c434a3f, 333 s | 1,031 | 68,819 | 4,107 | 18 to 50 | 1.12 s, 1.02 s | 0 |

The third run's time limit interrupted the final phase of five seeds. The other five returned to
their initial memory and pin counts, as did all four seeds of the first run.

## Findings

| | Symptom | Cause |
|---|---|---|
| 1 | 13 transfers failed with "deadline=6000 s passed" after a few seconds. | A takeover subtracted one node's wall clock from another's. It needs clock skew and a coordinator fault together. |
| 2 | 4 pulls returned a handle without a snapshot. | The client inferred acceptance from a phase timer that stopped before the record was saved. |
| 3 | 3 `SELECT *` results had wrong values. | Query results had no checksum, so with `tls=False` nothing detected a flipped bit. |
| 4 | 10 writes failed with `PermissionDeniedError`. | The list of extent proofs had no checksum either, and corruption looked like a forged signature. |
| 5 | Tracebacks in node logs. | uvloop logs a write to a closed TLS transport as a fatal error. |
| 6 | 1 pull raised `ArrayNotFoundError` for an existing array. | The coordinator died between pinning and recording the version. The pin expired, and its successor treated the tombstone as a missing array. |
| 7 | 100-row writes took 2.4 s and more with one silent node. | Each stage of a write waited for its own timeout on the same node. |
| 8 | 100-row arrays had one copy 17 s after a wiped node returned. | Restoration paused for nine times each copy's wall time, however small the object. |

Causes 1 to 5 were fixed before the third run and did not recur. The changes for 7 and 8 were also
in it, but the machine's load hid their effect.

## The run at c434a3f

`python -m chaos local --seeds 1 2 3 4 5 --fault-count 205` ran once, on an export of the commit, and
reported no violation. All five seeds ended with no pins, used bytes or reserved bytes. Both the code
and the load differ from the third run, so the lower p99 cannot be attributed to either.

The histories also show these events, which the checker permits:

| Observation | Cause |
|---|---|
| 13 of 7,087 timed commands took 2.04 to 3.30 s. All were 100-row writes during a node's pause or cut. | Probably the remainder of cause 7: `SAVE_SHARD` (1.2 s), forwarding (0.65 s) and `CHECK_STORE` (0.7 s or more) can each time out on the same node. This is inferred from the code, not traced. |
| 2 timed queries raised `DataUnavailableError` in seed 5. | Node 3 was killed 0.6 s after node 2 returned from a wipe. Node 2 logged that it could not restore its copies from node 3. |
| 1 pull with `stall_timeout=60` failed before acceptance in seed 4. | A 22 s cut between the clusters outlasted the fixed 15 s timeout for acceptance. |
| 1 attempt with `stall_timeout=0.5` stalled in seed 5 with no node or etcd fault active. | Not isolated. It began 0.4 s after a wiped sender returned. |

The checker does not time pulls. Outside client faults and periods without an etcd leader or a running
node, 8,354 `pull` calls had a p99 of 0.29 s, and 7 exceeded 2 s. That count includes errors and
repeated IDs, many of them after the last fault, so it understates the latency of a new pull.

[Guarantees](../docs/guarantees.md#results) lists what the run does not establish. Three more gaps:

- Nothing checks that a node without a quorum answers "unavailable" within 2 s.
- Outside the timed commands and the final reads, `DataUnavailableError` passes without a fault.
- "Faults during a transfer" (1,031 of 1,031) is an upper bound. A transfer counts as running until
  a client sees its outcome, which can be minutes late if its own client was killed.

## Mistakes in the checker

- The first 1,002 faults missed cause 3. All queries were aggregates, whose small results travel
  inside the TLS message. Reading the code for cause 4 revealed it, and a `SELECT *` in the workload
  then confirmed it within 101 faults. A workload must reach every payload type.
- The `single_copy` build made the runner wait forever: a wipe requires the previous loss to be
  repaired, which never happened. A product bug in repair would likewise have suppressed wipes
  silently. The final phase now requires repair to complete, and repeated skips end the run.
- A killed worker's fault was recorded as over before the worker had restarted, so the next fault
  could take a second node and cause P3 misses. The fault now lasts until the data port listens.
