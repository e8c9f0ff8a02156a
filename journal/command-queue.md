# One admission queue, and commands beside pulls

Unless noted, figures are single runs on four cores of a shared Xeon virtual machine.

## Problem

Commands passed a gate for each class, with three minimum limits, an adaptive limit, a burst timer
and a gate for overdue commands. Pulls passed three pacers, with size classes, expiring slots and
bypass rules. Most of those rules repaired a delay that an earlier one had caused (EC1, EC2, GA1, DC1,
TL7, TL8). Separately, small commands beside full-rate pulls missed 250 ms.

## Beside pulls, the wait is for a core

`python -m benchmarks.commands pulls`: 2 + 2 nodes, four continuous pulls, 12 commands a second. So few
commands never wait for admission. The destination's workers ran for 3.0 to 3.5 s of 8 s, and their
threads waited 10 to 13 s for a core: 0.5 ms for each of 20,000 time slices. Nice 3 is half of a normal
weight, and each core had two to four bulk threads.

| Bulk threads | All commands, p50 / p99 ms | Updates at the destination, p99 | Pulls a second, alone and beside commands |
|---|---|---|---|
| Nice 3 | 88 / 625, 79 / 448 | 947, 598 | 1.62, 1.49; 2.06, 1.74 |
| Nice 6 | 67 / 521 | 566 | 1.93, 1.76 |
| Nice 10 | 47 / 226 | 239 | 1.83, 2.04 |
| Always in the idle class | 32 / 114 | 107 | 2.04, 1.77 |
| **In the idle class unless starved**, on a later commit | 38 / 165 | 183 | 2.51, 2.12 |

Three alternating pairs on the final code, while a test suite also used the cores (load 54 to 259):

| Bulk threads | p99 ms | Pulls a second, alone | Beside commands |
|---|---|---|---|
| Nice 3 | 1,272, 1,579, 1,939 | 2.09, 2.17, 2.00 | 1.71, 1.64, 1.80 |
| Idle class | **715**, 140, 190 | 1.75, 1.67, 1.48 | 1.71, 1.58, 1.51 |

So beside other programs the idle class costs pulls a fifth of their rate. On quiet cores it cost nothing
measurable in three alternating runs of 16 pulls. With a busy process of the same scheduling group on
every core, pulls took 0.43 to 0.88 s, and the first 1.6 s, against 0.48 to 0.61 s at nice 3.

A thread cannot leave the idle class without `CAP_SYS_NICE` or `RLIMIT_NICE`, so a node with neither
keeps nice 3, and misses the target. Replacing threads instead would not rescue a running stream.

The pulls' 90% is missed on four quiet cores (84%), where the commands themselves need an eighth of the
CPU time. Two attempts on 32 idle cores gave no figure: one lacked a package, and the other exceeded its
90 s for 48 million rows and ten pulls.

## The queue

| Design | Verdict |
|---|---|
| One limit, in order of virtual time | Not built. Long scans would hold every slot, and promise L6 forbids that |
| Count only running commands of similar cost | Not built. These are size classes again |
| **Equal shares for users, then for their shapes, with weights from measured CPU time** | Chosen |

| Step | Case | Before | After |
|---|---|---|---|
| Shares alone | 10 s after 1,440 threads (JO6) | | 54 of 100 late, up to 19 s |
| Overdue commands get only the host's share of the capacity | The same | 19 s | 0.7 s |
| Each counts for 1 s of CPU time, not of waiting | Chaos profile `overload`, p99 of updates; of queries and listings at the source | 7.7; 4.5 s | 4.2; 1.4 s |
| A pull's age includes its wait at the source | 300 pulls of 20 users, slowest update (ZH1) | 9.8 s | 2.0, 2.7, 3.5 s |
| Acceptances are charged to the pull's flow | 400 pulls: last acceptance; all committed (JO31) | 9.1; 9.6 s | 3.4, 3.7; 10.9, 9.5 s |
| One that [waited in its client](bugs/JO31-burst-of-pulls.md) fills the share | The last acceptance, on five EPYC cores | 4.9, 6.8 s | 2.1 to 3.0 s |

The pacers accepted those 400 in 3.3 s, and committed them in 18 s, on an earlier commit. My first guess
was that shares alone would need no rule for overdue commands. But 24 flows on each of several nodes,
with one command each, saturate two cores.

`benchmarks.overload --nodes 8 --node-cores 2`, with the capacity fixed at 250 so that both get one load:

| | Goodput at 750 a second | With 500 callers | p99 10 s after a burst |
|---|---|---|---|
| Gates | 177%, 116% | 150%, 113% | 0.15, 0.16 s |
| Queue | 119%, 133% | **88%**, 106% | 0.07, 0.31 s |

A noisier pair gave 134% against **50%**, 82% against 108%, and 17.9 against 0.30 s. With each build's own
capacity, which was a fifth higher with the queue, the gates had 79 to 198% and the queue's variants **29
to 80%**. The generators may saturate at those rates, but a loss of goodput is not excluded.

Without a charge for a scan's calls, 64 `LIMIT` queries ran at once, and recovery took 6.6 s in one run.
Charging appends too shrank their commit groups: their median was 4 to 7 s with 500 callers, against 1.3 s.

## What stays

- **Shedding in the client**, and the order of `rpc/backlog.py`. An open-loop backlog fills the client's
  threads, which no queue at a node can free.
- **One timer:** an overdue command that is long or blocked stops counting.
- `call_budget.py`, `request_budget.py` and `rpc/admission.py` bound polls, catalog space, connections and
  bytes. They admit no commands.

## Why updates are late in the chaos runs (GL2)

In the profile `standard`, three commands waited over 0.2 s for admission, and 201 changes were traced.
The closed-loop workload saturates the cores with control processes, workers and etcd; bulk processes
used under 2%. A worker's time slice is 0.12 ms long, and waits 1.3 ms for a core. One scan of five
shards then takes 1 to 2 s. The slowest updates scanned two to four times, because the members changed
every few seconds or another writer overtook them. The rescan inside the commit queue nearly always
exceeded its first 125 ms. Only fewer handoffs and fewer scans would help: no order of admission does.
