# Slowness must not create work

**Problem.** In 0.3.0 a slow command gained a pin, renewals, probes, connections and a second
committer. After a 10 s burst, goodput was still zero 150 s later. On 64 machines, 384 loaders took
etcd down for three minutes.

Unless marked *idle host*, figures are single runs on seven cores of a shared host, where CPU times
varied by 2x. The counts come from wrappers in every process. No run was alternated with 0.3.0.

## Result

`python -m benchmarks.overload`. The idle host had 16 nodes on 4 cores. Its second figures are from the
code before shedding, and its first from before commands were ordered by their age at the client. The shared host had 8 nodes on 2 cores.

| Case | Target | Measured |
|---|---|---|
| Three times capacity, *idle host* | goodput 90% | **73%** of 590 a second; **53%** of 544 |
| 500 closed-loop callers, *idle host* | 90% | **87%**; 115%. No errors |
| p99 before, and 10 s after CPU hogs, *idle host* | normal | 0.09, 0.07 s |
| The same for a slow etcd | normal | 0.17, 0.16 s |
| The same for a paused commit node | normal | 0.09, 0.14 s; 1.0 s during the pause |
| The same for a 5x burst from 3 processes; from 8 on the *idle host* | normal | 0.08, **12.7 s**; 0.10, **15.7 s** |
| 1,000 loaders, 8 nodes on all 7 cores | all succeed, others' p99 2 s | all in 38 s, 1.5 s |
| The same, 16 nodes on 12 cores of the *idle host* | | all in 20 s, 1.2 s |
| 200 appends a second, 64 nodes, 60 s, *idle host* | p99 0.5 s, flat | 0.07 to 0.10 s |

After a burst the cluster serves its backlog at capacity. That took about 20 s, and new writes were
slow meanwhile. With one client process, whose backlog is bounded, queries were at 0.02 s again 9 s
after a 4x burst.

These figures predate [shedding](#shedding-stale-commands), whose one run on the idle host is in
[the figures of 0.4.0](figures-of-0.4.0.md#overload-simulation-and-sqlglot).

`benchmarks.concurrency --scenario pulls unshaped scans --gigabytes 2` ran once on the idle host,
with 176 nodes on 32 cores, which waited for their hypervisor for 116 CPU s. `pulls` came first, so its
connections were new, and source queries and updates had a p99 of **5.4 and 7.6 s**. Every class was
within 1.3 s in `unshaped`, and within 1.9 s in `scans`.

## Shedding stale commands

**The limit was the cluster.** At three times capacity the nodes' two cores were 98% and 99% busy in
two runs, and the generators' cores 25% and 21%. The capacity went to the wrong commands: answers in
time fell to zero after 7 to 9 s, while 200 to 400 late ones a second continued. The bound of 512 late
commands refused new commands and kept old ones. It also counted neither listings nor the second call
of a change. Those probably filled the generator's 800 threads, behind whose queue every command is
late. When that happens varies, which may explain 73% against 53%; the two commits were not compared.

A process that reaches the bound now gives up its commands that have waited 1 s, in its pools and at
the nodes' gates. Shared host, 8 nodes on 2 cores, three generators, in this order:

| Run | Capacity | Goodput at 3x | 500 callers | p99 before, and 10 s after a burst | Errors in the burst |
|---|---|---|---|---|---|
| New | 260 | 135% | 99% | 0.13, 0.10 s | 1,440 |
| Old | 320 | 115% | 95% | 0.13, **12.3 s** | 836 |
| New | 306 | 144% | **80%** | 0.13, 0.21 s | 2,696 |
| Old | 260 | 101% | 99% | 0.08, **5.6 s** | 0 |

The old code also met the goodput target here, so only the recovery is a clear gain. A burst that
leaves a process below the bound is still served in full, and recovers no sooner.

Goodput exceeds 100% because cheap listings survive best. It says little about changes: with 12 nodes
on 3 cores, only 5 to 12% of the answered appends were in time during the overload. They are admitted,
and then take up to 20 s. The commit node probably gets no more CPU time than any other process. The
500 callers never reach the bound, and had no errors.

| Attempt, with two generators | Goodput at 3x | p99 10 s after a burst | Verdict |
|---|---|---|---|
| None | 59% | 1.55 s | |
| Shed until 5 s after the last refusal | 110% | 0.15 s | Refusals sustained it: 500 callers then got 1,120 errors |
| Shed while recent commands become late | 89% | 0.18 s | Kept, with 1 s of hysteresis |

With 16 nodes on 2 cores that still gave 72%. Every connection admits another command, and the pools
kept growing. Variants, alternated on one cluster of 12 nodes on 3 cores, with four generators on 2 cores:

| Variant | Goodput at 3x | Capacity | Handshakes |
|---|---|---|---|
| Shedding alone | 52%, 91% | 365, 397 | 1,441, 1,283 |
| While shedding, connect only for an endpoint without a connection (kept) | 139%, 151% | 327, 315 | 803, 923 |
| The same after any handshake that was 30 ms slow | 105%, 144% | 452, 306 | 1,099, 810 |
| That, with a bound of 128 | 153% | 440 | 984 |

The capacities differ, and the generators may have been saturated at the higher ones, so the gain is
only indicative. The last two variants would affect batch users, who never shed.

The cost: a process with over 512 threads now loses most of its waiting commands instead of a few new ones.

## What each step gained

| Step | Before | After |
|---|---|---|
| Gates, leases, deadlines and the queue of updates, together | `LIMIT` and update throughput fell with concurrency | 16 callers: 135% of 2 callers' queries. 128 callers: 104% of 4 callers' updates. But no recovery from a burst. |
| Rare heartbeats for queued calls, and a bounded backlog | 0% of queries in time 10 s after a burst. 800 waiting calls kept the client busy. | 100% |
| A client opens one connection at a time | 4.7 handshakes and 4.5 failovers a command at three times capacity | 0.85 and 1.05 |
| Waiting threads sleep until they are served | 1,200 runnable threads, and the run did not end | 0.18 handshakes a command, with twice the cores |
| A lower minimum without a free core | 39% goodput for 500 callers with a minimum of 4 | 71% with 2, and 66% with 1 |
| One token check in flight on a worker | 8,818 checks for 400 loaders | 2,343 for 1,000 |
| Data handshakes hold no thread, and raise the timeouts | 1.8 handshakes for each one needed, on 12 nodes | 1.03, on 8 nodes with more cores |

The token checks probably explain the outage under 384 loaders, which only sent blocks. An answer that
took over 0.5 s had expired when it arrived, so every request made its own check and catalog read.
That was not confirmed on separate machines.

## Decisions

- **Classes are statement shapes.** One class for all queries lets long scans hold every slot. Slots
  that expire with age admit without bound once everything is slow. Neither was built.
- **512 late commands for each process.** A node cannot tell 500 batch threads, which should wait,
  from a thread pool that drains an open-loop backlog, which should be refused. The bound is above
  the first and below the 800 threads of our burst test. It is a choice, not a measurement.
- **Leases list hashes in one record.** Batched rewrites of the intents still conflict with commits.
- **A statement's timeout is still an `InvalidRequestError`,** as 0.3.0 documents, but has its own
  subclass. After a wait for admission it is an `OverloadedError`.

## Failed

`experiments/throttle_stale_commands.patch` ran one command older than 2 s at a time on each node, to
keep new ones fast while a backlog drains. The p99 10 s after a burst was 25.7 s, against 12.7 s
without it. That run's burst was 17% larger, so it shows no gain rather than a loss.

## What etcd pays

Twelve nodes, sequential commands, net of idle work. CPU time is the sum of three members.

| | Reads | Writes | CPU ms |
|---|---|---|---|
| An idle node's second | 1.6 | 0 | 11, with etcd's own heartbeats |
| List; `LIMIT` | 1.0 | 0 | 2; 4 |
| Append; update | 1.5; 1.4 | 2.1 | 20; 21 |
| The benchmark's mix, 8 callers | 1.03 | 0.23 | |
| The same at three times capacity | 0.44 | 0.21 | |

200 appends a second on 64 nodes cost 8 ms each. Half of an idle append's writes open its intent.
Removing that write needs a fence against duplicates that outlive their receipt, and was not built.

The etcd gateway now uses the nodes' `StreamPool` and `rpc/http.py` in place of an aiohttp session. That
bounds a node's connections to a member at 12, and keeps them through timeouts. The gain of this change
alone was not measured.

## Very slow links

`python -m benchmarks.concurrency.slow_links`. At 2.5 Mbit/s, 6 → 4 nodes, an append on the
destination took 23 s at the median and 32 s at p99. A new chunk request lagged behind its receiver's
own queue, gave up its stream and so started another. Two streams grew to nine, and the switch queue
from 0.12 to 0.6 s. An append crosses that queue about ten times, and above 0.5 s its calls time out
and are repeated. With the receiver's streams held at two, appends took 2.3 s at the median, and still
15 s at p99. The cause of that tail is not known.

At 10 Mbit/s, 8 → 24 nodes, beside a hundred tiny pulls, `LIMIT` on the destination had a p99 of 0.11
and 0.03 s in two runs. On the source, whose links were full, it had 2.7 and 1.3 s, and appends 14 and
17 s.

## Hung workers and a full etcd

A timeout alone cannot tell a hung worker from a starved one. Its threads' states can: a busy worker
nearly always has a runnable thread. `os.memfd_create`, for the shared view of the members, is missing
from some builds of Python, which stopped every node there until it was called through libc.

A write could meet etcd's quota between two periodic reclamations, and fail although nearly all of
the database was history. It now reclaims the space itself. One reclamation failed once in a test,
probably because only the answering member had finished compacting, so it repeats for up to 2 s.
