# Stripes: the first copy goes to whichever holder is free

## Problem

A receiver's rows could go only to their owner, so the slowest node set the time. On 64 → 24
machines, 97% of a terabyte arrived in 47 s and the rest took 25 s. A lost receiver cost a 10 s wait.
Replication ran in rounds with one intent each, so a new plan discarded every copy, and twice a live
receiver was given up under load and 94 to 96% of the copies went with it. Each of 16 copy targets
had its own job and threads.

## Options

| Option | Why not, or why |
|---|---|
| Receivers claim chunks from the owner | A silent owner cannot arbitrate, so the coordinator needs a second mechanism for it. |
| Both holders race on the same rows, and extents are cut where they meet | Chunk boundaries depend on the link and the sender, so two nodes' extents do not tile. Fixed boundaries, as in grouped parts, cost a copy through private memory. |
| Idle holders always fetch their copies from the source | No rate estimate is needed. But equal nodes then send duplicates, which also slow a source that is the bottleneck. |
| Record each move in the catalog, as successors were | A silent node's sealed rows would be dropped at the move, though it may return. |
| **Stripes with fixed holders, assigned by the coordinator** | The decisions are in the pure function, and so are simulated. Memory is reserved once. |

These were compared on paper. Only the last was built.

A stripe is atomic: its first holder decides its extents, and the sum of their IDs' checksums
identifies them. A plan only ever gains holders, which removed dropped parts, superseded parts and
copy rounds. The one destructive step is that a node discards its own extents of a stripe to copy the
published ones. It hides them from its reports from the moment that it has this assignment, and the
coordinator gives none while a publication is in flight.

Stripes with links keep their own holders for each extent. The final assembly confirms those and adds
missing copies through the repair's copy endpoint.

## Measurements

An idle 32-core AMD EPYC machine, Python 3.11, TLS and etcd. The commit before the stripes alternated
with the same commit plus only the changes to `transfer/`. Every run is listed.

`python -m benchmarks.faults --nodes 16 8 --gigabytes 1.43`, checked against the oracle:

| Case, s | Before | Stripes |
|---|---|---|
| Equal links, 40 Mbit/s | 5.72, 5.69, 5.71 | 5.69, 5.73, 5.76 |
| One receiver at 10 Mbit/s | 22.50, 22.50, 22.47 | 6.56, 6.61, 6.62 (1.15x) |
| Added by a receiver lost at 90%, 20 Mbit/s; the survivors' links need 1.6 | 11.21, 10.99, 11.01 | 2.28, 2.11, 2.22 |
| Replicated, equal links | 12.84, 12.63, 12.64 | 12.32, 12.07 (2.17x, 2.11x) |
| Fullest node over emptiest | 1.05, 1.03, 1.05 | 1.01, 1.02 |

One run of the fourth case ended in the benchmark's own error, because it waited for a progress
of 90% and saw the commit first. With the slow receiver, 0.9 to 1.9% of the bytes were sent twice.

`experiments/stripes_timing.py`, medians within a run, rows not checked:

| Case, s | Before | Stripes of 1.9 MB |
|---|---|---|
| 100 rows, 16 → 24 | 0.119, 0.121, 0.105 | 0.061, 0.056, 0.057 |
| The whole table, unshaped, 16 MB a receiver | 0.324, 0.209, 0.200 | **0.259, 0.245, 0.242** |
| A scattered 30%, unshaped | 0.175, 0.151, 0.144 | 0.157, 0.155, 0.147 |
| 16 → 6 at 50 Mbit/s, visible | 4.81, 4.80, 4.80 | 4.81, 4.80, 4.80 |
| The same, replicated | 10.60, 10.34, 10.61 | 10.18, 10.47, 10.09 |
| Refresh of 1% | 0.313, 0.280, 0.278 | 0.289, 0.272, 0.281 |

## What each change gained, and what failed

- **Copies before the commit first made it later.** They started once a node had been idle for 0.2 s.
  With a slow receiver all rows had arrived at 7.0 s, but the commit came at 8.35 s, because the
  manifest's listings and handshakes queued behind the copies. After a loss, withdrawn copies finished
  their open requests and halved the rate of the rows that mattered. Waiting 2 s and aborting withdrawn
  copies took the slow case from 8.4 to 6.9 s (shared machine, incompressible rows). So early copies
  help only behind a straggler that cannot be relieved.
- **Small slices.** One owner would be fastest, but changes the partition of every small test array.
  Four owners leave clusters of up to four nodes as they were. Nodes outside the plan now get no
  calls. The two changes were measured only together.
- **The first copies used a stale compression effort** if the last replication had run on a faster
  link. Other peers now wait for one extent. The gain is within the noise of the runs above.
- **Stripes of 1.9 MB** cut two thirds of their source extents, which are then gathered instead of
  sent as stored. That is the slower whole-table row. The minimum is now 3.5 MB, whose gain for that
  row is not measured. With it, on a shared machine and 29 MB a receiver, equal links took 6.5 s and a
  receiver at a quarter of the rate 7.6 and 7.3 s.
- **Replicated over visible stays at 2.1 to 2.2.** The copies are as many bytes as the rows, their
  acknowledgements share the links, and the fullest node has 2% more than the mean. The shares of
  these causes were not measured.
- **A refresh that needed 7% of the memory failed with 20% free,** because all new rows went to the
  owner whose expired rows are freed only after the commit. Such an owner is now left out of their holders.
- **A flapping link kept a capped pull alive.** No request failed, and each deferral restarted the stall
  timer. Ignoring deferrals for 5 s after an unanswered request then failed a chaos pull 2.7 s after
  its links had healed. In those 5 s a wait now pauses the timer, so only the outages add up.
- **The steps after the last row were no progress,** so pulls with `stall_timeout=0.5` failed at 100%
  on a busy machine. Each manifest, and the confirmation, now counts once.

## 100 refreshes

`python -m benchmarks.refresh`, seeds 1 and 2, on a shared machine whose load varied, so the times
are indicative. Flight's full transfer took 8.5 s. Times are medians of three, and the rest the worst.

| 1% new and 1% expired | First days | After 100 days |
|---|---|---|
| Seconds | 0.45, 0.41 | 0.48, 0.59 |
| Share of a full pull's bytes on all links | 1.9%, 1.9% | **3.2%, 4.4%** |
| Extra memory | 1.7%, 1.7% | 1.6%, 1.5% |
| Fullest node over emptiest | 1.05, 1.05 | 1.02, 1.02 |

The same number of rows moved. The destination received 2.8% a day on average, compaction included, so
compaction during the measured refresh is the suspect for the worst days. That is not established.

## Simulation

The modelled receivers now work between polls, at their own speeds, and keep extents with identities,
so a discard of published rows is detected. Of 80,000 schedules, eight failed:

| Count | Cause | Fix |
|---|---|---|
| 3 | The only node left for a copy had restarted empty three times, and was never used again. | It is the last resort. |
| 2 | A refresh cut a large gap into too few stripes to fit. | Up to 16, as in a first pull. |
| 3 | The model: its measure of an early failure, and its copies of reused rows. | The model. |

A later run of 40,000 pulls passed, and a refresh showed one more fault. A node adopted a link again
from another holder, its digest stayed the same, and the manifest that named only the lost holder was
committed. A link's holders are now part of the digest.

## Costs

- `transfer/` grew from 7,464 to about 8,240 lines. Delegates, successors and rounds were smaller than
  the copy job, the manifest assembly and the balancing that replace them. Replication used to borrow
  repair's code.
- A row range within one stripe has two holders, where extents used to alternate over 16. A stripe is
  a sixteenth of a shard, so a later scan of a narrower range spreads less.
- No copy is evicted. If one loss has used up the free memory and a second takes a stripe's last
  holder, those rows are unreadable until a node returns or memory is freed. The pin keeps them.
