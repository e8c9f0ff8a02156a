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

[The chaos runner's page](../chaos/README.md) lists what the run does not establish. Three more gaps:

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
- A use-after-free in the compressor caused no violation, because a receiver retries a chunk that
  fails its checksum. On even seeds decryption rejects every injected bit flip, so any other checksum
  failure in a node is now a violation. `--defects corrupt_sender` shows that the check can fail.

## The speed work after release 0.1.0

### Defects

| Method | Result |
|---|---|
| 15,252 generated aggregate queries, on 0.1.0 and on the new kernels | Two wrong answers, both fixed. `max(coalesce(x, x))` on a decimal with scale -3 had become 1,000 times too large. In 0.1.0 too, Arrow's `min` and `max` discarded the values before a signalling NaN. |
| Reading the changes | A failed abort write restarted the stall timer of a transfer with an unsaved plan. Fixed. |
| 87,520 mutated wire payloads before guard pages, 39,520 of them with `MALLOC_PERTURB_` | No fault. The first 48,000 missed the use-after-free, because the test kept the blocks alive. |

### Coverage

No query of the workload lacked a GROUP BY, and its arrays were too large for most new paths. Each
client now has one more thread for small requests; the other threads are unchanged. Temporary
counters in the nodes then showed:

| Path | Seeds | Count |
|---|---|---|
| Commits of 2 to 4 changes | 101, 102 | 174 of 1,702 |
| Chunk requests of pulls | 101, 102 | 1,488 uncompressed, 1,631 at efforts 1 to 4, 880 deferred |
| Failed gRPC attempts | 101, 102 | 2,025 refused, 695 without a leader, 29 leader changes, 28 resets, 34 timeouts |
| Replayed updates and deletes | 107, 108 | 30 |

In each run 8 to 15% of the pulls with rows were relayed, and the others streamed. `corrupt` does
not reach relayed chunks or inline appends, which travel inside TLS.

### Runs

Each run had its own cores, and other cores were busy. The code changed between runs.

| Seeds | Cores per seed | Faults | Calls | P3 p99, source and destination | Violations |
|---|---|---|---|---|---|
| 101, 102 | 3 | 223 | 11,927 | 2.05 s, 1.77 s | P3 in seed 101: 2.59 s |
| 101 on release 0.1.0, old workload | 4 | 113 | 5,120 | 0.84 s, 1.19 s | 0 |
| 101 | 4 | 111 | 5,997 | 1.20 s, 1.51 s | 0 |
| 103, 104 | 4 | 302 | 21,927 | 1.31 s, 1.02 s | 0 |
| 107, 108 | 4 | 203 | 12,908 | 1.65 s, 1.01 s | 0 |
| 109, 110 | 4 | 304 | 20,427 | 1.18 s, 1.52 s | 0 |
| 111, 112 | 4 | 221 | 15,698 | 1.06 s, 1.41 s | 0 |

The second and third rows diagnose the first. Both kept four cores 80% busy, so three are too few.
Seven of the eight misses also came within 2 s of two node faults.

Seed 3 missed P3 in another run: three queries failed as unavailable. Node 0 was killed 1.2 s after
node 1 returned from a wipe, while node 1 was restoring and still lacked 270 objects. The queries
succeeded once node 0 returned. So both holders were out, and no rows were lost. Seeds 107, 108 and
110 have the same sequence. Restoration yields to transfers: under this workload, 21 to 355 objects
took 0.4 to 13.7 s (36 cases), and on 0.1.0, 24 to 248 objects took 0.3 to 8.5 s (3 cases). The
checker still counts these misses. A seed of 100 faults times about 350 commands on each side, so
four misses fail it.

Seeds 1 to 5 then ran twice on 28 cores, because [a fix to recovery](catalog-recovery.md) followed
the first run.

| Commit | Faults | Calls | P3 p99, source and destination | Timed commands that missed | Violations |
|---|---|---|---|---|---|
| 45771a2 | 1,029 | 80,658 | 1.28 s, 1.03 s | 10 slow; 6 queries found no reachable holder | 0 |
| 37b17b7 | 1,030 | 82,464 | 1.04 s, 1.18 s | 17 slow | 0 |

## The rewrite after release 0.2.0

The coordinator, scan engine, chunk path, manifests and catalog records were replaced, and P4 and P6
became stricter. A model that wrote none of that code extended the runner.

### Gaps between the promises and the checker

| Promise | The checker accepted | Now |
|---|---|---|
| P2 | No subset or refresh was requested | Both are checked against the same model |
| P3 | Any latency of pulls, and of commands on an array being sent | Two more latency classes |
| P3 | A late error without a quorum | A listing must fail within 2 s |
| P4 | Any failure at `stall_timeout=0.5` or before acceptance | It needs a fault during that attempt; `no_outages` has none |
| P4 | A commit that never replicates, and progress that falls and rises again | Stalls are measured after commit too, against the highest progress so far |
| P4 | `InsufficientMemoryError` after the reservation | It needs a fault in the destination |
| P6 | Only losses after replication, in an almost empty cluster | Losses before replication, full clusters and bit flips |
| All | Unavailable and unknown results without a fault | They need a fault in the last 10 s |

### Decisions

| Question | Choice | Rejected, without measurement |
|---|---|---|
| How does a loss hit the time between commit and replication? | A switch delays the copies until a pull has committed. | Polling alone, because small arrays replicate in milliseconds. |
| What does a subset record? | A digest of its key columns, which the checker computes for each candidate snapshot. | Row ranges in the model. |
| Which rows does a sample select? | One read of an array of positions before the faults. | A copy of the product's hash function. |
| How is an early return of `drain_node` detected? | The node is wiped at once. With one replica, that loses rows. | Its used bytes, which fall only after collection. |

### Runs

All on a shared 32-vCPU machine. Load is the peak one-minute average per core.

| Commit | Profiles and seeds | Faults | Load | Violations |
|---|---|---|---|---|
| About 1528a26 | The old runner, 1 and 2 | 241 | 2.0 | 0 |
| The same, Python 3.14t | The old runner, 4 | 121 | 2.0 | Cause 1 |
| An unfinished refresh branch | Three profiles, 2 | 0 | | No array could be read; the branch lacked a field |
| b4611e6 | `operations`, `bit_flips`, `full_85`, 2 | 82 | 2.1 | Causes 2 and 3 |
| 8d36009 | `full_70` and both replica counts, 3 | 155 | 2.1 | Cause 4; P3 three times, causes 5 and 6 |
| e289dd9 | `stalls`, `flapping`, `no_outages`, 2 | 78 | 1.2 | 0 |
| 222acb4 | `bit_flips`, 2 | 51 | 1.1 | Causes 2 and 7 |
| aa8929a, dc54a0c | `main-job` | | | Cause 8, twice |
| dc54a0c | `operations`, `full_85`, 4 | 90 | 1.3 | Cause 3 |
| 2b0be71 | `main-job --resident-share 0.3` | | | 0; 90.6% full |
| 2b0be71 | `full_85 --fill-jitter 0.6`, 4 and 5 | 224 | 2.2 | P3, cause 9 |
| f95cafb | `suite --jobs 4`, 641 s | 1,048 | 3.1 | Causes 9, 10 and 11 |
| 7c8fabb | `main-job` | | | 0; 92.2% full |
| 7c8fabb, Python 3.14t | `standard`, `bit_flips`, `full_85`, 12 | 335 | 6.4 | Causes 12 and 13. P3 six times, with a p99 of 10 s or more: all three platforms stalled during the same 25 s. |
| 90fbd10 | `suite --jobs 4`, 680 s | 1,048 | 10 | Cause 11, for 2.8 s at `stall_timeout=0.5`. P3 six times, with a p99 of 2.0 to 9.0 s. |
| a346b46 | `suite`, 533 s | 1,049 | 3.9 | Causes 14 and 15. P3 twice, with a p99 of 2.15 and 2.71 s. |
| a346b46, Python 3.14t | `standard`, `full_85`, 12 | 222 | 3.9 | P3 for new pulls, 3.10 s |
| a346b46 | `main-job` | | | 0; 92.2% full |

The two options in the 2b0be71 rows let runs continue past causes 3 and 8. The defaults kept failing
until those were fixed.

### Findings

No run returned a wrong, partial or duplicate row, or lost one.

| | Symptom | Cause |
|---|---|---|
| 1 | Tracebacks on Python 3.14 | `asyncio.shield` logs the error of an abandoned call. |
| 2 | Corrupt objects stayed for over 90 s. | Superseded manifests were neither freed nor restored. |
| 3 | Equal writes left five nodes 64 to 90% full, and were refused at 83% on average. | Every new array started its copies at the same offset. The first guess, ties in `assign_groups`, was wrong. |
| 4 | The retry of a keyed pull raised `ArrayNotFoundError`. | Its keys were staged on the current version, which had been dropped. |
| 5 | 100-row writes took 2.1 to 3.5 s with one silent node. | Inferred: each stage had its own timeout on that node. |
| 6 | Keyed pulls took 2.0 to 2.8 s to be accepted. | Inferred: staging, upload, pull and release ran in series. |
| 7 | A worker had a segmentation fault. | Inferred: a bit flipped between a batch's verification and its decoding. The same window could have changed a value. |
| 8 | A pull that would end 90.2% full was refused. | It reserved 1.085 times its size, and the headroom takes 3.1%. |
| 9 | 100-row writes failed only after 5.1 s. | Repair had filled the survivors, and writes waited 5 s for memory. |
| 10 | A traceback in a worker | Nothing retrieved the error of a cancelled batch. |
| 11 | On flapping links, `progress` and `wire_bytes` stood still for 10.8 s at `stall_timeout=8`. The pull then committed. | Inferred: partial chunks or waits for the cap reset the stall timer, and the status shows neither. |
| 12 | Tracebacks on Python 3.14 after a connection reset | Inferred: the garbage collector finalizes a stream's close future before its protocol. |
| 13 | One extent kept a single copy for 90 s after the last fault, at 91% full. | A wiped node filled up before it had restored that copy, probably through rebalancing. Repair does not move the copies of a live node. |
| 14 | A read raised `VersionMismatchError` for format version 130. | A bit flipped on the wire, and a chunk's blocks were validated before its checksum was compared. |
| 15 | As 11, for 10.7 s. | The statuses name the cap whenever the links are up, and `idle_seconds` then restarts. The cap excuses no period with a fault. |

### Mistakes in the checker

- The first `stalls` run had only one transfer that failed while streaming; the others had not been
  accepted. Long outages now wait for a stream, and their senders are slower.
- Twelve true memory errors were reported as unexplained, because no status could be sampled for up
  to 47 s around them. Such a gap then took the previous sample.
- Cause 11 led to two changes that accept more histories. New bytes of an incomplete chunk are
  progress, now that `wire_bytes` includes them. A period is also exempt if all its statuses name the
  bandwidth cap: release 0.2.0 already documents that wait as progress, and a failure without a fault
  would itself violate P4. This exemption trusts the coordinator's `bottleneck`.
- Another model's review showed that all three of these changes accepted too much. `bottleneck` stayed
  "cap" while every sender was paused, bytes could grow without limit, and a sample of any age excused
  a memory error. The cap now excuses at most 15 s without a fault, and bytes count up to the slice's
  size. A gap needs full samples on both sides within 60 s, in a cluster that started filled.
- A worker that its supervisor restarts lacks the in-process faults. After cause 7, the runner
  therefore also reported that the node kept its corrupt copies. This is not fixed.

## The redesign after release 0.3.0

A model that wrote none of the redesign extended the runner and reviewed the changed tests.

### Decisions

- The switch that delays a pull's copies still patched relocation, which transfers no longer use. It
  now also patches the receivers' copy job.
- Pins, backups, overload and slow nodes got four new profiles, so the old ones keep their schedules.
- The stall check no longer reads `bottleneck`. A wait may exceed the limit by the bytes that all
  transfers received meanwhile, divided by the configured cap. The bounds of 15 s and no fault remain.
  Waits during an overload are exempt, because a wait for a busy sender is documented as progress.
- The balance check applies to every status, whatever the cause of an excess.
- The short seed in `tests/chaos` ignores only P3. On two cores shared with two busy loops and other
  runs, it passed 4 times of 6. A pull with `stall_timeout=0.5` failed once, and a worker took 95 s to
  restart once. Both checks applied before too, and the restored stall check never failed. The test
  cannot be both strict and reliable on such a machine, and it stays strict.

### Runs

"Dedicated" is a 32-vCPU sandbox that ran nothing else. Seven or eight concurrent profiles still
load it to over 3 runnable threads per core at times. "Shared" is six cores of a busy machine, where
P3 proves nothing. The p99 is the worst of the four classes, over all profiles of a run.

| Commit | Machine | Command | Faults | p99 | Violations |
|---|---|---|---|---|---|
| 6b8b4dd to 4468c88 | Shared | 14 runs of 9 profiles | | | Cause 2. On starved cores, two failed pulls at `stall_timeout=0.5`, and one pin whose reads timed out for 70 s. |
| d058c13 | Dedicated | `suite --jobs 7 --first-seed 25753` | 1,261 | 1.17 s | Causes 1 to 7 |
| 9c87036 | Dedicated | `flapping` and `repairs`, seeds 25755, 25763, 3 and 4 | 264 | 1.38 s | Causes 2 and 8. P3 three times for new pulls, 2.1 to 2.2 s. |
| 9c87036 | Both | `main-job` | | | 0; 91% full |
| a267b6b | Shared | `backups` 25762, `three_replicas` 25760 | 264 | | Cause 9 |
| a267b6b, Python 3.14t | Dedicated, but its vCPUs waited 5,300 s for the host | `suite --jobs 8 --first-seed 25753` | 1,257 | 2.96 s | Causes 7 and 9. P3 33 times. A time limit ended `overload` before its final phase, so its history is undecided. |
| 59b6eeb, Python 3.14t | Shared | `overload` 25765 | 5 | | 0 |
| d17cd45, Python 3.14t | Shared | `backups` 25762, `repairs` 25763 | 154 | | Causes 10 and 12. P3 three times. |
| d17cd45 | Shared | `operations` 42, `slow_nodes` 43 | 151 | | P3 twice |
| d17cd45 | Dedicated, but its vCPUs waited 3,070 s for the host | Seven profiles, seed 32341 | 614 | 3.30 s | Causes 10 and 11. Eight failed pulls under `overload`; the three that were inspected had `stall_timeout=0.5`. P3 20 times. |

### Findings

| | Symptom | Cause | State |
|---|---|---|---|
| 1 | 1,848 rows were lost after a wipe that followed `under_replicated_bytes=0`. | Inferred: rebalancing named a copy that was gone. An equal request joined an abandoned attempt's job, whose copies had been freed; a delayed relocation reproduced that. Nor did the commit compare the members. | Fixed in fd7072b |
| 2 | Repaired manifests stayed after all arrays were dropped. | A node that stopped being a holder of a manifest forgot its copy. | Fixed in fd7072b |
| 3 | A restore raised `CorruptDataError` during a drain. | It did not read the draining node's files. | Fixed in fd7072b |
| 4 | `verify_backup` failed after a drained node returned empty. | It ignored the files that the drain had moved. | Fixed in fd7072b |
| 5 | A pull failed 2.7 s after its links stopped flapping. | Waits for the cap between outages counted as a stall. | Fixed in 9c87036 |
| 6 | A stall was reported 0.7 and 0.9 s later than the limit and its margin. | Inferred: waits for the cap, and for a start slot, count as progress until a call fails. | Open |
| 7 | On busy cores, pulls with `stall_timeout=0.5` failed at `progress=1`. | Assembly and commit were no progress. They count since 9c87036, but a single step can exceed 0.5 s. | Open in part |
| 8 | `wire_bytes` stood still for up to 6.6 s next to a fault, at `stall_timeout=0.5`. | A payload waits for the cap before its first byte, which takes seconds at 2 Mbit/s. | Open |
| 9 | `verify_backup` raises `CorruptDataError` for a backup that restores. | A holder that was down during the backup gets its record later, and is then expected to have files. | Fixed in 129870a, except for a holder that fails during the backup |
| 10 | In `repairs`, a node was 16 points above the mean for 3 and 9 statuses. | Unknown. In one case the others were even, at 53 to 57%, and the node was at 77%. | Open |
| 11 | Three of five overloads missed P3 after 10 s. After one, small queries timed out for 21 s. | Unknown. The host withheld CPU time, and two other runs recovered every time. | Open |
| 12 | One read failed after 20 s with a broken pipe, with no fault in the checker's window. | Unknown | Open |

Reading the code found two more, both fixed. Replacing nodes one by one destroyed a backup, because
a node that had received files had no record, so its own drain skipped them. And two drains could
put both copies of a file on one node.

### Mistakes in the checker

- The balance check first reported excesses of 11.5 to 12.6 points in three runs. Each time a returned
  node had counted as refilled, and had then freed its replaced copies and lowered the mean. A node
  now counts again only 10 s after its fault. The limit is unchanged.

## Checks that the fixes after release 0.4.0 weakened

| Change | What it hid | Now |
|---|---|---|
| The final phase wiped a node before the last reads | That node's leaks: `reservation_leak` went undetected | The node is paused, and resumes before the drops |
| Row probes and status calls joined the probes' classes | A slow original probe, above all after an overload | They have their own arrays, rate and classes |
| Any earlier write excused a refused refresh | A refusal after a write of no rows, or after a replaced one | Only a change of rows since the latest pull does |

With three runs at once on five cores of a machine at a load of about 50, the short seed failed two
times of four on calls that timed out. The seed with long outages failed once, on pulls with
`stall_timeout=0.5` (JO23), so its short timeout is 8 s, which is still below its outages. One run at
a time passed three times of three.

## Two false reports after release 0.5.0

| Report | Cause | Now |
|---|---|---|
| "The pulled rows were never read" | A client was killed while it waited for a refresh, and the array was read and dropped before any status showed the commit. That read equalled the replaced rows, so it could precede or follow the commit. | A replacing pull needs no delivery if its array is dropped after such a read. |
| "No progress for 3.0 s" in state `counting`, at `stall_timeout=0.5` and `idle_seconds=1.04` | A counted shard is progress, but changes neither `progress` nor `wire_bytes`. With two source workers paused one after the other, a refresh counted for 3.1 s in 3 of 5 trials: the first shard's failover ended at 1.5 s, and the pull failed 1.6 s later, within its promise. | While counting, a stall may start at a failover or recovery that an injected fault explains ([KA56](bugs/KA56-checker-trusts-idle-seconds.md)). A count that exceeds `stall_timeout` by 15 s is still reported, whatever the status says. |

The failing run's history was not kept, so the second cause is inferred from the reproduction.

## The check before release 0.6.0

The workload already had ordered pulls, tags, column changes, upserts and refreshes, but each on its own
arrays, with flat columns, and it measured memory only inside the store. `python -m chaos pipelines`
combines them on nested rows. One writer for each array makes the expected rows unique, so it needs no
linearizability search. All three pipelines report the `late_pin` build.

Each run had three cores of a host at a load of 3 to 7 for each core, and most shared them with tests.

| Command | Seeds | Faults | Wrong answers, losses or leaks | Missed time limits |
|---|---|---|---|---|
| `local`: `standard`, `bulk_processes`, `operations`, `full_85`, `bit_flips`, `backups` | 6101 (twice), 6108, 6110, 6111, 6114, 6116, 6118, 6119 | 574 | None | P3 in every run, with a worst p99 of 5 to 64 s. 22 calls of two runs timed out without an excusing fault. |
| `local`: `backups` with nine nodes | 6106, twice | | Not decided: no final phase | A drain took over 90 s, and the injector's next call timed out. The second run's logs show that it still moved one or two arrays a second. |
| `pipelines` | 6102, 6103, 6107, 6112, 6120 | 472 | None | Not checked |
| `catalog`, `rack-loss` | 6104; 6105, 6109 | 5 episodes; 2 racks | None | None |

- A run without its final phase has false P1, P4 and P5 reports, because it never fetches the last
  statuses. The logs had a commit for each of the 15 arrays in its P1 reports.
- An earlier run of seed 6112 found that a refresh fails once the `colocate_with` array is renamed or dropped.
  A refresh without it would end the colocation silently, so the manual now states the refusal.
- Earlier runs of seeds 6116 and 6118 were lost to a full disk.
- After all drops, the largest node kept 408 MB, 193 descriptors and 148 threads, and no zombie process.

## The check of 0.6.0, at a41390ae

Six runs at once, each on 4 to 9 of 32 otherwise idle cores. None had a wrong answer, lost data or a leak.

| Run | Result |
|---|---|
| `local`, seed 6201, 100 faults | **P3:** deletes 2.2 s at p99 |
| `local --profiles bulk_processes`, seed 6202 | **P3:** updates 2.15 s. A killed bulk process also made its worker log a traceback, which is fixed |
| `local --profiles backups`, seed 6203, 40 faults | **P3:** deletes 2.0 s, updates 2.3 s, the source's row commands 3.0 s |
| `pipelines`, seed 6204, 100 faults; `rack-loss`, seed 6206 | No violation |
| `catalog`, seed 6205 | Two episodes without a violation. The time limit ended the third, so the logs were not checked |

The checker classed the three `local` runs as overloaded.
