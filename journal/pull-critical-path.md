# A pull's critical path

## Problem

A 100-row pull took 28.6 sequential round trips until it was replicated, and about 60 ms of every
1 → 1 pull was neither counting nor streaming. On 64 → 24 machines, a pull of 904 GB spent 1.7 s counting
with idle sources, 1.9 s committing, and its last 5 s with most receivers idle.
[`timeline.py --trace`](experiments/pull-timeline) prints every call of one pull.

A catalog commit is two round trips, to etcd and to the nodes that keep its copy, and takes 4 ms on a
Xeon and 7 to 12 ms on an EPYC with slower syncs. So the aim was to take commits and reads off the path.

| Step until the array is visible | Round trips before | Now | Runs beside it now |
|---|---|---|---|
| The client's call, and the user's record unless it is cached | 2 | 2 | |
| Record the request | 2 | 2 | The source's reads, and a large count |
| Pin | 4 | 3 | |
| Record the acceptance | 2 | 2 | A small count, and the reservations |
| Reserve | 1 | 0 | |
| Record the plan | 2 | 0 | |
| Assign and stream | 2 | 2 | The plan's write |
| Extend the pin | 2, and 2 beside the stream | 3 | The manifests, and a tiny slice's copies |
| Commit | 2 | 2 | |
| Sum, counted from the code | 19 | 16 | |

`python -m benchmarks.commands costs --nodes 4` measures 15.3 until visible, and 26.0 until replicated
and released. **The target of 12 is missed.**

## Rows move while the plan is recorded

Release 0.2.0 did this, and [the state machine](coordinator-state-machine.md) dropped it. Now the
coordinator simply continues with the plan as its record while the write is outstanding. Clients see the
stored record. If a read shows that the write was lost, it forgets the receivers' reports and plans again.

- **Only a recorded plan is published.** All writes of a record have one key, so none is sent beside the
  plan's, and after a failure a read precedes the next. A late write compares the record's revision, so
  either it or its replacement applies. The simulation asserts that a commit has the stored plan.
- **An attempt has at most one early plan.** It needs a recorded acceptance, and a coordinator that
  began before that acceptance. So one flag tells the two kinds of plans apart, in the record, the
  assignments, the reports and the ledger's entries.
- **Rows of different plans never mix.** A ledger loads only its own kind, and the coordinator ignores
  reports of the other.
- **No published row is freed.** An assignment that is not early belongs to the recorded plan, so it may
  free early rows. An early one frees nothing of the other kind, because a restarted worker cannot know
  that it is stale.
- **No memory is left for good.** Early rows have the attempt's intent, so collection frees them at the latest ([EP1](bugs/EP1-early-rows-outlive-their-plan.md)).
- **A drain** waits only for recorded plans. The plan's write still compares the membership.

Pulls that partition or sort wait for their plan, as before.

## Pins without reads

The source reads the array when the pull is announced, and the pin's transaction compares that
version's retirement marker. A renewal or release compares the revisions that this process last wrote,
and reads only if that fails.

| Idle EPYC, both changes, three alternated runs, medians in ms | Before | After |
|---|---|---|
| 100 rows, 1 → 1 | 64.8, 62.3, 48.5 | 62.7, 51.3, 46.5 |
| 7.5% of 6 GB, 8 + 8 cores | 227, 194, 186 | 218, 185, 171 |
| Its phase `plan`, which is the early plan's own gain | 7.1, 6.2, 5.7 | 0 |
| The phase `accept` of 100 rows, which is the pins' | 11.1, 11.7, 9.5 | 11.2, 8.5, 7.3 |
| 100 rows, 64 → 24, one run | 74 | 72 |

The later commit also had other changes, and the host was busy in the first pair.

**A defect gave two round trips back.** A slice under 64 KB had its pin extended to 24 hours as soon as
it was planned. Five of the first 8,000 simulated schedules, all beyond the 3,000 in the suite, then cut
the source before any row arrived, and left that pin. It is now extended after the rows, like any other.

## The count's handshakes

On 64 machines, each source counted for 0.4 s, but the last began 0.85 s after the first. The
coordinator's control process was at a full core: it made a call for each of 256 shards, and each long
poll needs its own TLS connection. One call now counts up to 64 shards of a node.

32 local nodes, 256 shards that take 0.3 s each, two alternated runs: a cold count fell from 0.98 and
0.94 s to 0.50 and 0.57 s, and the coordinator's CPU time from 0.45 to 0.15 s. My first comparison showed
nothing, because a write had merged its small shards into 32. Not measured again on separate machines.

## Copies before the commit

Nodes that had been idle for 2 s began their copies. On 24 machines those had 50 MB in flight on each
link when the manifests were built, which is the probable cause of the 1.9 s. They could not shorten the
replication, because the slowest node bounds that and is never idle. They are deleted, except for slices
under 64 KB. The gain is not measured on separate machines.

## The tail of the stream

[A model](experiments/pull-timeline/stripe_tail.py) with the real coordinator and rates like the 24 machines'
took 31 s, where the machines took 29.5 s and an even division needs 24.2 s. A receiver divides its link
among 11 source shards, so it has started 11 of its 16 stripes by the time that a holder is idle.

| Mean seconds of two to four seeds | Uneven | Uneven, rates ±40% | Equal, rates ±40% | Resent, uneven |
|---|---|---|---|---|
| Idle holders only | 31.2 | 31.2 | 27.1 | 7.0% |
| 46 stripes; 69 stripes | 30.0; 29.9 | | | 2.7%; 2.2% |
| An idle holder takes no more than an even share | 31.3 | | | 7.2% |
| A lower cost for a restart | 32.2 | | | 9.2% |
| Busy holders too, at 1.15 times the even time | 27.7 | 27.8 | 27.5 | 1.5% |
| At 1.3 times | 28.7 | 27.8 | 28.2 | 1.9% |
| **At 1.5 times** | 28.6 | 28.2 | 27.2 | 2.8% |

I had expected smaller stripes to be the cure. The lower factors chase noise on equal nodes. The rule
applies only to a node that has started most of its stripes: for others, early moves were 2% slower than
late ones. It doubles the coordinator's CPU time in the model, to 3.7 s.

`benchmarks.faults --nodes 32 4 --gigabytes 1.43 --link-mbit 50`, one run each, checked: with one
receiver at a quarter of the rate, the pull took 14.44 s before and 12.77 s after. Equal links took 10.4 s,
so the limit is 12.8 s.

## Results

An idle EPYC with 32 vCPUs, TLS and etcd. All rows were checked, except in the burst.

| Case | Result | Target |
|---|---|---|
| 64 → 24 at 50 Mbit/s, a range of 12 GB, alternately with Flight's 7.98 s; the host was busy | 1.23, 1.42, 1.34 s: **6.0x**. Release 0.3.0 had 1.07 s; the cause is not known | 7x |
| The same from 6.1 GB, alone, before the last three changes | 0.64, 0.66, 0.69 s, where the links need 0.48 s | |
| Its scattered 30% | 2.12 to 2.15 s: **1.5x** of Flight's 3.25 s, calculated from its 6.39 s at 12 GB | 1.65x |
| Replicated over visible for those two | 1.81 to 1.89; **2.02 to 2.14** | 2.0 |
| 100 rows, 64 → 24, 1 Gbit/s, alternately with Flight's 57 ms | **87, 93, 81 ms** | 60 ms |
| One of 8 receivers at a quarter of 40 Mbit/s, three platforms at once | **1.16x, 1.20x, 1.27x** | 1.15x |
| A receiver lost at 90%, 20 Mbit/s, one run on four cores of a Xeon | Adds 2.24 s | 2.1 to 2.3 s |
| 400 pulls at once, with [the queue](command-queue.md) | Accepted in **2.57, 2.66 s**; replicated in 7.3 s, against 14.5 s | 2 s |

The scattered slice's wire bytes alone need 1.94 s, so 1.65x needs fewer bytes. Twelve pulls were not measured.

## Not built

| Option | Gain | Reason |
|---|---|---|
| Pin beside the first write | 2 round trips | A crash leaves a pin that no record names. A large count hides both anyway |
| Stream before the acceptance is recorded | 1 | A successor could no longer tell that an early plan may exist |
| Extend the pin beside the commit | 2 or 3 | Committed rows would briefly have no lasting second copy |
| Commit a tiny slice with all its copies | None until visible, about 5 until replicated | A slow receiver would delay visibility, so it needs a timer and both paths |
| Copies placed by each node's speed | Up to half of the replication on uneven machines | A full destination has no memory for it, and any other would stay unbalanced. `partition` weights do it |
| Cheaper transitions for 1,000 parts, by keeping unchanged objects | None measured | Built and dropped: the workers' 3 ms for each part are the limit |

## What stands in the way

One pull of 7.5% of 6 GB on 8 + 8 cores of the idle EPYC, 176 ms:

| ms | What happens |
|---|---|
| 0 to 16 | Four calls and two reads, until the first count task |
| 16 to 43 | The count |
| 43 to 60 | The count's reply, the reservation, the assignment, the listing and the link's probe |
| 60 to 68 | Half of the ten streams start, about 1 ms apart |
| 68 to 158 | The senders' cores; half of them end by 142 |
| 158 to 176 | The last chunk 5, the manifest 4, the commit 7, the reply 2 |

Only the last commit is still on this path. The rest is a dozen hops between Python processes, of 1 to
3 ms each. Removing all of the 51 ms outside the count and the stream would leave 125 ms, where twice
Flight's speed needs about 105.

On equal shaped links, each receiver's link carries its copies after its rows, so replicated over
visible cannot fall much below 2.0.
