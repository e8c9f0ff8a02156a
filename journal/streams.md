# Streams

## Problem

With [bulk processes](bulk-processes.md), a pull of 6 GB still took as long on 16 + 16 cores as on
8 + 8, and as long as Arrow Flight at best. A prototype with the same kernels needed half the time. Three rounds
of tuning had not closed that gap, so this one began with a timeline of one pull.

A shared Xeon, 4 + 4 cores, 30% of 4 GB of `events`. The prototype streamed for 342 ms and the product
for 494 ms. The sender's cores are the limit in both, so each row is also that much CPU time.

| Cause | Lost ms, about | Evidence |
|---|---|---|
| The probe chunk and the ramp | 30 | The second request started at 25 ms, and the last sender at 60 ms |
| Chunks of two or three pieces, on three threads for each core | 60 | The gather took 1,342 ms of CPU, and 1,044 ms with one piece for each chunk. In the prototype, two pieces cost 11% more than one |
| Compression on an unshaped link | 15 | 16 of 175 parts; 64 ms at the sender and 49 ms at the receiver |
| The tail | 20 | Each of 12 streams had a third of a core, so its last chunk took 100 ms |
| The workers | 25 | 38 requests, at 1 ms of the source's time and 2.7 ms of the destination's |

Page faults and copies were wrong guesses: a warm pull has under 4,000 faults on each side.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Requests that shrink geometrically | Not built. 16 streams need about 64 requests in 90 ms, which saturates both workers | Rejected |
| Every stream names all chunks, and the senders share a counter, as in the prototype | Not built. The requests' total size grows with the square of the cores, and the sender needs state for each pull | Rejected |
| Fixed shares | 0.242 s against 0.209 s in the prototype, and a slow holder keeps its rows | Rejected |
| **Equal shares, claimed chunk by chunk at the receiver; a free stream steals** | Below | Chosen |

The unclaimed indices are the unread bytes of a local socket, so the reading process and the worker
take them without a lock. The reader sends each index when the previous chunk's header arrives, which
is while the sender still writes that payload. The sender thus stays stateless, and stealing, hedging
and failover are the same operation as before: a task becomes pending again.

[Leased ranges](bulk-processes.md#options) had been rejected for their unused tails. A region now holds
consecutive chunks, so it has one tail, and its size is at most 1/256 of the free memory. A store that
is nearly full therefore allocates each chunk exactly, as before.

## Each change

Seconds for the stream phase, or for the whole pull, with 30% of `events`. The kernels and the count
changed in the same hours, so only the figures within one row compare.

| Change | Machine, cores | Before | After |
|---|---|---|---|
| Equal shares, claims, regions, no ramp | Xeon, 4 + 4; stream | 0.541 | 0.386 (prototype 0.319) |
| The same | Source worker's CPU, with the count | 0.241 | 0.057 |
| Ledger entries built in the bulk process, one index write for each report, the first region allocated ahead | Destination worker's CPU | 0.124 | 0.066 |
| One stream for each core, not one more | Xeon, 4 + 4; pull | 0.358 | 0.341 |
| The same, against 12 and 16 streams | EPYC, 8 + 8; pull | 0.463, 0.454 | 0.426 |
| Processes started with the pull, and a probe for an unknown link | Xeon, 4 + 4; first pull | 0.506; all streams in one process | 0.463 |
| Each worker's threads on one core | EPYC, 16 + 16; pull | 0.289 | 0.248 |
| The same | EPYC, 8 + 8; pull | 0.330 | 0.315 |

## Handoffs of the GIL

On the Xeon the streams then ran at the prototype's speed, but not on the idle EPYC with 16 + 16 cores.
There the senders started 3.4 ms apart, although a request costs the worker under 1 ms, and the
receiver's threads spent 752 ms waiting to seal, for 58 ms of CPU time. I infer this cause: a release of
the GIL wakes one waiter, and the others sleep on. That waiter wakes on a core that a bulk thread has,
and runs at the next tick, 4 ms later. So I had first blamed the wrong thing, the ledger's lock: a polling
lock changed nothing.

| Variant, whole pull, medians of five | 16 + 16, 30% | 7.5% | 8 + 8, 30% | 7.5% |
|---|---|---|---|---|
| None | 0.289 | 0.199 | 0.330 | 0.214 |
| A switch interval of 0.3 ms | 0.349 | 0.222 | 0.331 | 0.217 |
| Bulk threads at nice 10, not 2 | 0.287 | 0.185 | 0.324 | 0.205 |
| Bulk threads in `SCHED_IDLE`, which other programs would starve | 0.265 | 0.176 | 0.320 | 0.211 |
| Reports every 300 ms, not 40 | 0.279 | 0.204 | 0.332 | 0.204 |
| The source worker on one core | 0.280 | 0.165 | 0.331 | 0.195 |
| The destination worker on one core | 0.269 | 0.189 | 0.316 | 0.203 |
| **Both** | 0.248 | 0.177 | 0.315 | 0.205 |
| Both, and one stream fewer | 0.242 | 0.170 | 0.334 | 0.208 |

With both, the wait to seal fell from 752 to 38 ms. A whole worker cannot stay on one core, because it
also runs short scans and zeroes pages. Binding a thread only during its call to a bulk process kept
the destination's gain and lost the source's: its CPU time was 0.094 s, against 0.058 s, probably because
each call moved the thread. That form is kept:

| Whole pull, a busy host, medians of seven | 16 + 16, 30% | 7.5% | 8 + 8, 30% | 7.5% |
|---|---|---|---|---|
| No binding | 0.414 | 0.216 | 0.322 | 0.206 |
| **Bound during each call** | 0.377 | 0.200 | 0.301 | 0.203 |
| Both whole workers bound | 0.317 | 0.172 | 0.302 | 0.187 |

[Leaving the threads of streams and counts bound](experiments/streams/persistent-shared-core.patch) between
calls did not lower the source's CPU time (0.103 s at 7.5% on 16 + 16), and needs a release before any other work.
Its one comparison was flawed, because threads stayed bound in the control runs. It deserves another.

## Against Flight

The idle EPYC, TLS, 6 GB, a new filter in each run, medians of seven alternating runs with their ranges. The
[harness](experiments/bulk-processes/harness) has these [variants](experiments/streams). Hosts differed by a third
between invocations, so compare ratios. A † marks the build with the patch above, on a slower host.

| Table, slice | Cores | Shardwire, s | Flight, s | Ratio |
|---|---|---|---|---|
| Events, 30% | 8 + 8 | 0.301 (0.279 to 0.349) | 0.495 | 1.64; † 1.64 |
| | 16 + 16 | 0.377 (0.317 to 0.578) | 0.526 | 1.40; † 1.17 |
| Events, 7.5% | 8 + 8 | 0.203 (0.180 to 0.210) | 0.234 | 1.16; † 1.26 |
| | 16 + 16 | 0.200 (0.190 to 0.223) | 0.188 | 0.94; † 0.83 |
| Meters, 30% | 8 + 8 | 0.276 (0.241 to 0.371), five runs | 0.459 | 1.66; † 1.79 |
| | 16 + 16 | † 0.281 (0.252 to 0.335) | 0.397 | † 1.41 |
| Meters, 7.5% | 8 + 8 | 0.177 (0.151 to 0.189), five runs | 0.200 | 1.13; † 1.12 |
| | 16 + 16 | † 0.174 (0.171 to 0.187) | 0.168 | † 0.96 |
| 202 columns, 4 GB, 30% | 8 + 8 | † 0.225 (0.198 to 0.235), five runs | 0.495 | † 2.20 |
| High entropy, 4 GB, 30% | 8 + 8 | † 0.513 (0.485 to 0.557), five runs | 0.476 | † 0.93 |

**The target of 2.0 is missed for events and meters, and 16 cores gain little over 8.** Before, events had
0.91 to 1.09 and 0.68 to 0.74 at 30%, and 0.68 to 0.73 and 0.52 to 0.58 at 7.5%. The prototype has 2.2 at 30% and 1.6
to 1.9 at 7.5%, so the target leaves no time for a catalog.

Of the 0.301 s, the senders' 1.75 CPU seconds need 0.22 s on 8 cores. About 8 ms pass before the first request, 1 ms
between the starts of senders, 12 ms after the last seal, and 40 ms outside the count and the stream. At 7.5% those
fixed parts are a third of the pull. The senders use 15% more CPU time than the prototype's, for spans, selections
and other Python around each chunk. The workers use 0.04 s and 0.10 s.

Events, 30%, on 8 + 8 cores, with the patch, medians of three:

| Case | Seconds | Target |
|---|---|---|
| Idle; a busy process on each core of the source, the destination, both | 0.345; 0.599, 0.438, 0.487 | Three times idle |
| 25 Gbit/s: the rule; effort 0; effort 1 | 0.315; 0.318; 0.426 | Within 5% of the best |
| 10 Gbit/s: the same | **0.508**; 0.519; 0.460 | The same; missed by 10% |

On the Xeon, 2 → 2 nodes were replicated after 0.629 s and visible after 0.393 s, against 0.845 and 0.511 s.

## Slow links

`benchmarks.transfer`, 8 → 3 nodes at 50 Mbit/s on four cores of the Xeon. A scattered 30% took 2.33 to 2.64 s
with the tuner, and takes 2.07 to 2.10 s, or 93% of the link. A range took 0.59 to 0.62 s with the tuner:

| Variant | First pull of the range, s | Later pulls, s |
|---|---|---|
| The window of the last sample | 0.64 | 0.57 to 0.61, but 0.75 to 0.79 in a third of the runs |
| Always at most an equal share of the link | 0.97 to 1.04, cause not found | 0.56 to 0.62 |
| **That share only after an idle period** | 0.67, 0.69 | 0.57 to 0.61 |

A pull's last stream has the link to itself. Three streams that started with its window probably filled the
switch queue enough to make their senders pause.

## Limits

[What a byte costs a sender](per-byte-costs.md) continues from here.

- The fetch pool remains. It bounds a receiver's threads over hundreds of pulls, and runs the hedging timers.
- Repair and reads use the protocol with one chunk for each request.
- A first pull on 16 + 16 cores took 0.40 s against 0.23 s for the second, with handshakes, forks and fresh pages.
- Not measured: real network cards, 64 → 24 nodes, twelve pulls, the cost of a slow or lost receiver, repair, and
  each process's memory.
