# The transfer protocol

**Problem.** A transfer must commit exactly once through crashes of its coordinator, and a 100-row
pull should not pay for that with a long chain of catalog calls.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Workers per node | Several processes; one threaded process | One. The allocator, the ledger and the limits on bytes in flight then need no cross-process protocol, and "memory is reused only after every worker has released it" is a reference count. The several-process design was not built. The single process costs single-link throughput: see `receiver-throughput.md`. |
| Coordinator state | An event-sourced state machine; phases that start from the record | Phases. A takeover is the same code as a first run. The decisions that have many interleavings (chunk scheduling, hedging, tuning, assignment) are pure and have seeded tests. |
| Receiver protocol | Start and report messages; one idempotent long poll | One poll that carries the whole assignment, so a restarted receiver and a new coordinator need no recovery path. |
| Reads | Their own path; the transfer's count and chunk requests | Shared. |
| Race 5 (stale receivers) | Incarnations in the commit's comparison; a confirmation round | Reports older than 50 ms are confirmed just before commit. A wipe inside that window equals a wipe just after commit, which the non-expiring pin covers. |
| Writes to an unreplicated array | Allowed; wait | They wait. A derived version would share single-copy extents that the pin could no longer restore. |

Steps that overlap: the count with the record of the version, and the non-expiring pin with the last
0.3 s of streaming. A slice under 256 KiB skips the plan's write. These were not timed one by one.

## What was wrong at first

- **Replication trusted liveness.** With a control process paused and its worker running, the
  receivers completed, but replication refused the only holder for ever. The test that stops the
  coordinator around each step found it in six of its cases.
- **The plan was indexed by shard.** Recovery after commit splits a shard under the same version ID.
  An onward pull would then have paired old counts with new shards. We found this by reading. The
  record now has a checksum of the layout, and the coordinator counts again if it differs. Resumed
  client reads had the same fault and did return wrong rows in a test.
- **`deadline` used two nodes' wall clocks** after a takeover. The chaos runner failed 13 transfers
  with it.
- **`pull` reported acceptance** for an attempt that had failed before its version was recorded, so
  a retry could take newer rows (4 cases in chaos runs).
- **A pin that expired before acceptance** was reported as a missing array (1 case in 1,008 faults).
- **Byte balance interpolated across whole extents.** A table with 500-byte and 1-byte strings in
  one extent missed 5%. Shards with at most eight selected extents now bisect them.

One test was itself wrong. It expected progress from the ledger while the whole source was down, but
a new coordinator needs a ticket from the source first. Its first replacement was too weak: the one
running sender could supply 25 of the 30% that it required. Now that sender holds none of the slice,
and the test fails if the ledger omits one chunk per part.

The test of race 5 also passed with the confirmation round disabled. A second test waits for every
report and uses `replicas=1`, so that recovery after commit cannot hide the defect.

## Probes on a saturated link

A stale coordinator, or one without a catalog, still claimed its transfers.
The probe therefore reads the catalog. With its 0.8 s timeout and a 0.4 s timeout for forwarded
status calls, a 64 → 24 transfer at 10 Mbit/s then reported no progress until it committed. The
timeouts are now 3 s and 1.5 s, and a node that is marked dead is not probed. We did not isolate
which of the two mattered. A restarted coordinator still adds 6.5 s there, against 5 s allowed.
[Takeover timers](takeover-timers.md) and [pull latency](pull-latency.md) continue from here.
