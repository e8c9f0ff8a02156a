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

RESULTS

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
