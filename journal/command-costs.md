# The cost of a command

At release 0.1.0, 200 commands a second and the background polls of 176 nodes used about 12 cores,
and writes beside twelve pulls exceeded 2 s at p99. All figures are from 32-vCPU AMD EPYC VMs.
Runs on fewer cores had those cores to themselves while other jobs used the rest, and are single
runs unless stated.

## Where the time went

The profile was flat, and each hop between processes cost 1 to 2 ms of CPU. etcd had 40% of the
samples. So the changes remove hops and catalog requests.

`experiments/command_costs.py 16 SECONDS`: 16 nodes and etcd on 4 cores, 15 commands a second. CPU
time is net of the idle cost and includes the background work that the commands cause. Each cell
is before → after. The query row also includes faster aggregation kernels. Catalog requests are
counted from the code.

| Command | p50, ms | Client CPU, ms | Control | Workers | etcd | Catalog reads + writes |
|---|---|---|---|---|---|---|
| `list_arrays` | 7.8 → 4.5 | 1.1 → 0.9 | 4.6 → 2.0 | 0 | 7.3 → 2.9 | 1 → 1 |
| `describe` | 8.2 → 5.1 | 1.5 → 1.2 | 3.6 → 2.4 | 0 | 6.3 → 3.1 | 1 or 2 → 1 |
| `get_status` | 26.5 → 8.3 | 1.2 → 1.0 | 31.5 → 8.3 | 4.4 → 6.1 | 12.9 → 2.5 | 3 or 4 → 1 or 2 |
| Query | 22.6 → 17.1 | 1.4 → 1.3 | 5.9 → 4.4 | 13.5 → 10.1 | 5.9 → 2.4 | 1 or 2 → 1 |
| Append | 74.2 → 24.6 | 8.2 → 3.0 | 29.2 → 10.3 | 18.6 → 5.6 | 54.8 → 14.2 | 5 + 2 → 1 + 2 |
| Update | 77.3 → 32.9 | 1.9 → 1.9 | 28.2 → 11.3 | 37.4 → 17.5 | 54.6 → 14.8 | 5 + 2 → 1 + 2 |

An idle node went from 1.4% to 0.76% of a core, and its cluster's etcd from 22% to 12%. Part of the
second is a heartbeat of 100 ms instead of 50 ms in the local platform's etcd.

These changes were measured only together:

- A small append carries its rows, and one worker stores the rows of a whole commit group.
- Updates and deletes join the group commit. They scan outside it and are rebased inside it.
- `load_array` asks for the newest version record above the cached revision: one read.
- Reads of one event loop iteration share a request. Read-only commands start during the reload of
  the user's record, so both reads go together.
- Nodes collect when garbage is announced, when the catalog becomes quiet, when their store grows,
  or after 5 to 10 s. Before, any write made every node read a snapshot each second.
- Fixed relays ask the workers for the status. Data-port threads are reused.
- Other holders repeat a small update instead of receiving its blocks. Before, the owner's step
  took 49 ms at p50 and 147 ms at p90 beside the pulls, with 10 ms of CPU.

## The etcd client

`experiments/etcd_clients.py`: one read of three 1 kB values, two alternated rounds. Client CPU is
net of the idle loop's 0.4 ms. grpclib, which is built on h2, was not measured.

| Client | p50, ms | Client CPU, ms | etcd CPU net of idle, ms |
|---|---|---|---|
| JSON gateway with aiohttp | 5.9, 5.8 | 1.6, 1.5 | 4.4, 4.0 |
| grpcio | 4.8, 5.2 | 2.6, 2.7 | 4.6, 4.1 |
| gRPC with h2 | 4.2, 4.2 | 1.8, 2.0 | 2.8, 2.7 |
| **gRPC with our own frames** | 3.1, 3.1 | 0.5, 0.7 | 3.7, 3.3 |

The client supports only unary calls. Its tests run it against h2 as the server.

## Bulk threads

The guess was that commands wait for the GIL. Mostly they waited for a core: the mean 15.5 ms of a
shard's query were 4.6 ms of CPU, 7.9 ms in the run queue and 3 ms for the GIL and locks. A thread
at nice 10 finishes its time slice before a waking thread runs.

40 nodes on 8 cores, six pulls, two alternated rounds:

| Bulk threads | Query p50 / p90, ms | Mean run queue wait of a shard's query, ms |
|---|---|---|
| Nice 10 | 51 / 137 | 3.9 |
| Nice 10 with 4 ms slices | 51 / 123 | 5.4 |
| `SCHED_BATCH`; other threads with 0.5 ms slices | 45 / 116 | 3.7 |
| Nice 1; other threads with 0.5 ms slices | 53 / 104 | 6.2 |
| 0.7 ms slices; other threads with 0.3 ms | 50 / 96 | 5.1 |
| **`SCHED_IDLE`** | 48 / 86 | 1.2 |

The idle class has two costs. Without commands, on 8 cores, it slowed a 1 → 1 pull by 23% and a
16 → 6 pull by 9% (medians of nine, alternated). And its weight is 3 against 1,024, so busy
processes could starve a thread that holds the GIL. The control process therefore switches the
class. Nodes on one machine share an activity file, because nice-10 threads of one node would
starve the idle-class threads of another.

176 nodes, twelve pulls, three alternated rounds; p50 / p90 / p99 in ms. The host stole 1 to 9% of
the CPU time, and a sender bug of that commit could make chunks be sent again.

| | Nice 10 | **Switched** |
|---|---|---|
| List and describe | 9 / 32 / 119 | 8 / 25 / 45 |
| Status | 56 / 241 / 347 | 27 / 79 / 143 |
| Query | 41 / 191 / 399 | 31 / 108 / 371 |
| Append | 65 / 247 / 559 | 51 / 183 / 431 |
| Update | 110 / 527 / 1,077 | 76 / 266 / 581 |
| Last pull, s | 4.1, 4.3, 4.9 | 4.0, 4.8, 4.7 |

Starting full scans at bulk priority, without their first interactive slice, gained nothing: query
p98 was 428 ms against 388 ms at nice 10, and 391 against 321 in the idle class (88 nodes).

## Result

`python -m benchmarks.concurrency --scenario idle first-pulls pulls scans kill` on an otherwise
idle VM, commits 255fa10 and 40bd1d6 alternated, three runs each. The later commit also has shorter
[link queues](link-queues.md) and [faster pulls](pull-latency.md). The earlier one polls four times
less often and raises its scheduler weights; the later uses defaults. Every answer was correct.
Each number is one run's p99 in ms on its worst side. Most write classes have under 100 commands,
so their p99 is the maximum.

| Scenario | Class | 255fa10 | 40bd1d6 | Target |
|---|---|---|---|---|
| Twelve pulls | Metadata | 576, 419, 365 | 69, 66, 278 | 100 |
| | Accepting a pull | 1,564, 297, 1,516 | 157, 114, 190 | 100 |
| | Query | 1,171, 774, 950 | 302, 311, 970 | 250 |
| | Append | 4,996, 2,157, 2,469 | 296, 357, 660 | 250 |
| | Update | 6,371, 2,421, 2,857 | 769, 725, 1,176 | 250 |
| | 100-row pull | 2,283, 914, 2,106 | 542, 365, 769 | 1,000 |
| First pulls | Slowest command | 6,799, 3,835, 3,584 | 871, 831, 1,381 | 2,000 |
| Full scans | Metadata | 525, 416, 504 | 157, 87, 95 | 500 |
| | Query | 1,309, 813, 1,096 | 762, 496, 489 | 500 |
| | Append | 1,679, 1,675, 2,007 | 719, 816, 947 | 500 |
| | Update | 1,877, 2,400, 2,009 | 2,208, 3,309, 931 | 500 |
| Sender killed | Metadata | 475, 338, 298 | 118, 74, 104 | 500 |
| | Query | 1,275, 785, 532 | 289, 274, 378 | 500 |
| | Append | 2,832, 1,624, 3,563 | 327, 328, 360 | 500 |
| | Update | 3,803, 2,025, 2,375 | 495, 379, 634 | 500 |

In these runs, updates without pulls had medians of 47 to 232 ms on both commits. Without pandas
installed, each worker's first update imported `numpy.ma`, which takes 65 ms. Nodes now import it at
start. The benchmark was not repeated after that.

## What remains

- An append or update crosses about 13 links in sequence, and four more for each new connection.
  At 50 Mbit/s, a round trip to a node took 4 to 17 ms at p90 during the pulls.
- Updates beside full scans did not improve, and exceed 2 s. The likely cause is the remaining
  priority inversion: a preempted bulk thread that holds a GIL waits behind the bulk threads of all
  176 nodes. [A later trace](priority-inversion.md) supports that.
- Chaos seed 3 missed P3 in both of its runs. In one, three queries failed because a holder was
  killed 1.3 s after a wiped one returned. In the other, p99 was 2.23 s, from replacing writes and
  queries, most of them during cuts and pauses. Seeds 1 and 4 passed, and no run had a wrong answer.
  One run also logged uvloop's unretrieved exception for a reset during a handshake, which the log
  now omits.

## Considered and not built

| Option | Reason |
|---|---|
| etcd watches instead of the 1 s poll | Saves an estimated core of 32. But the poll is how a second node confirms an outage at once |
| A write in one call, without opening an intent first | Saves one link crossing of 13, and needs a new fence against requests that outlive their receipt |
| A status from cached reports | `used_bytes` would no longer reflect the caller's last write |
| Sending the manifest together with the blocks | Saves two crossings of 13 |

## Release 0.6.0

`python -m benchmarks.commands costs --nodes 64 --seconds 1`, on four cores of a busy machine, one run
each. Cells are before → after [the shard count](shard-count.md), [the version index](version-index.md),
[chained intents](chained-intents.md) and [relays](fan-out.md). The later commit also has a new data
path. The idle rate is subtracted, but imperfectly: the heartbeats during a slow command add a few RPCs
and milliseconds to both sides. A trace of the small read shows three calls.

| Command | Median, ms | CPU, ms | RPCs | Round trips | etcd writes |
|---|---|---|---|---|---|
| `describe` | 4.0 → 3.7 | 7.5 → 5.5 | 2 → 2 | 2 → 2 | |
| `get_status` | 24 → 28 | 70 → 78 | 78 → 72 | 4 → 4 | |
| Aggregate, 100 rows | 81 → 10 | 243 → 14 | 82 → 4 | 4 → 4 | |
| Aggregate, all nodes | 80 → 84 | 229 → 260 | 79 → 79 | 4 → 5 | |
| Read, 100 rows | 193 → 9 | 616 → 15 | 196 → 5 | 23 → 4 | |
| Append, 1 row | 30 → 16 | 63 → 35 | 18 → 10 | 11 → 4 | 2.2 → 1.1 |
| Update, 1 row | 38 → 35 | 88 → 74 | 19 → 15 | 11 → 9 | 2.1 → 1.1 |
| Upsert, 1 row | 74 → 58 | 170 → 120 | 37 → 28 | 26 → 15 | 2.2 → 1.0 |
| Delete, 1 row | 51 → 47 | 185 → 157 | 46 → 31 | 12 → 11 | 2.4 → 1.3 |
| Pull, 100 rows | 141 → 103 | 404 → 238 | 108 → 60 | 33 → 29 | 9 → 9 |

An append 4 s after the last took 198 etcd reads before, and 48 and none in two runs afterwards. Its CPU
time, 731 ms before and 906 and 385 ms after, is within the noise of the idle rate. Only the holders now
collect. But whenever the catalog becomes quiet, each node still asks its own worker whether its store
has changed, which made 141 local calls for each append. Omitting that for an idle node would delay the
release of a cancelled pull's reservation until the periodic check, and was not tried.

Chaos seed 3 with 30 faults had no wrong answer before or after. It missed 2 s in six classes before and
in five after, both at a load average above the core count.
