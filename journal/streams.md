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
each call moved the thread. So the threads of streams and counts stay on the shared core until they get other work.

FINAL

## The link

The tuner had a probe chunk in every pull, a slow start, five moving averages and a simulated model.
What remains is one measured rate and a pure function of it.

| Attempt | Result |
|---|---|
| No probe at all, and abort the streams if the link turns out slow | Not enough. Eight streams put about 700 KB into a switch queue before the first sample, which is over 2 s at 2.5 Mbit/s (calculated). The abort remains for a change during a pull |
| **256 KiB of padding after an idle period, if the link was fast** | About 1 ms. The probe chunk took 20 ms, because it verifies a whole extent at the highest effort |
| One more stream for each small chunk while the link is unknown, as the tuner had | The count outlived a 100-row pull, so the next pull began with five streams. Commands took 3.5 s at 2.5 Mbit/s, against 0.8 s. A small request now counts as a fraction of a stream, which needs no state |
| The sender's backlog alone chooses the effort | With 16 + 16 cores and no shaping it compressed 66 of 89 parts. A reader that waits for its worker delays acknowledgements, which looks like a busy link. The reader must now also see itself waiting inside payloads |

4 + 4 cores of the Xeon, 30% of 4 GB, seconds, medians of three:

| Link | Unshaped | 10 Gbit/s | 5 Gbit/s | 2 Gbit/s |
|---|---|---|---|---|
| Effort 0 | 0.362 | 0.386 | 0.673 | 1.508 |
| Effort 1 | 0.513 | 0.418 | 0.528 | 1.037 |
| Effort 2 | 0.566 | 0.475 | 0.564 | 1.046 |
| The rule, 4 streams | **0.341** | 0.381 | 0.559 | 1.048 |
| The rule, 5 streams | 0.358 | **0.369** | **0.549** | **1.001** |

So a sender gets a quarter more streams than cores only while the link is the limit.
