# The coordinator as a state machine

**Problem.** Fault tests of 0.2.0 found lost committed rows and transfers that never ended. Five
coroutines shared a mutable attempt inside a loop that retried any exception, and timeouts ended at
commit, so each missing transition was a hang. Commit 5163254 has that design, the relay of tiny
pulls (`transfer/relay.py`, `scan/batches.py`) and the unsaved plan.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Form of the function | Record the event, then issue whatever the state calls for. A retry and a takeover need no code of their own. | A table of event and state pairs: each omitted pair is a hang again. |
| Purity | Copy the state, then change the copy. A test compares the argument before and after. | Nested frozen updates, which obscure the logic. |
| Memory for a lost receiver's rows | Each round of copies has its own intent. Closing it in the catalog frees them, and a late message can only free what is closed. | A "drop the copies" message under one intent: a late one could drop the final copies. |
| A copy target that restarts | Wait for it. | Redirecting its share, which filled the other nodes in 0.2.0. |
| The pin after commit | A 24-hour time to live, set in the last 0.3 s of streaming. Renewals are ordered, so it can be lowered again. | No expiry, which leaks. Raising it after commit, which leaves committed rows briefly unprotected. |
| A revoked grant after commit | Keep the pin and send nothing. | Sending, because the source cannot verify a peer's claim to have committed. |
| Resent rows | Progress until a node has lost its rows three times. | Only new peaks count: one loss late in a long pull would then fail it. |
| Status without a coordinator | A small checkpoint every 1 to 2 s. | A cache on the serving node, which another node's clients do not see. |
| `max_transfers` | Pin as queued, then admit in a transaction on one key for each destination. | Pin, count and release, with which two racing pulls refused each other. |

## What was wrong at first

| Found by | Defect | Change |
|---|---|---|
| Simulation, first 1,000 seeds | After a loss in a full cluster the parts are unequal. Even shares of the copies never fitted, although the machine came back empty. | Shares by free memory when even ones do not fit. |
| Seed 1266 | Parts were matched to shards by node and range, so a part that moved away and back freed published rows. | The record lists the published parts. |
| Seeds 4409, 19284, 22178 | A node returned with its rows, and was also given those rows to pull again. | It keeps its published parts. |
| Seed 4935 | A wipe during a takeover went unnoticed, and obsolete copies held the memory. | Incarnations are in the checkpoint. |
| Seed 65884 | After a full target, the same tight even placement was chosen for ever. | Shares by free memory come first then. |
| Four real 24 MiB nodes at 90% | Replication stuck at 99%: every node had spare memory, but less than one 2 MB extent. Giving the rows' 5% margin to the copies was not enough. | In a nearly full cluster, chunks shrink to as little as 1/32 of a node's rows. |

## Cost

A pull is one catalog write longer without the unsaved plan. The count now always overlaps the
acceptance write. These figures are from one run at 4 → 4 with etcd, on 32 cores at a load average
of about 50, without a run of 0.2.0 beside it.

| Measure | Result |
|---|---|
| Time outside streaming and the pin's extension, 15 pulls of 400,000 rows | Median 76 ms, 44 to 245 ms |
| 200 simultaneous pulls, until all are replicated | 21 s; 0.14 CPU s a pull in the destination's control processes |
| One simulated schedule | 7 ms of CPU time |

The first run of seeds 0 to 99,999 had two violations, seeds 22178 and 65884. After their fixes it
had none: 64,821 transfers were replicated, 30,348 failed, 4,382 were cancelled, 353 were rejected and
96 were left to repair after a forced release. Where parts are unequal, the model frees some memory
after the last fault before it requires replication, because such parts have no exact placement.
