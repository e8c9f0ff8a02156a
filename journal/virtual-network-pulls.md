# Pulls and copies on a virtual network

Eight senders and three receivers with 4 vCPUs each pull a scattered 7.0 GB slice. Plain sockets
carry 400 to 600 MB/s into each receiver. These pulls use `replicas=1` and were not checked; the
benchmark runs of the same builds were. The hosts are noisy: one setting took 2.5 and 4.4 s a minute
apart, while a receiver lost 1.5 cores to steal time.

## The limit

The earlier guess was [the GIL](many-core-receivers.md). With 4 vCPUs that is wrong: `py-spy --gil`
found it held for about 30% of a pull. The worker used 0.7 cores, the rest of the machine (mostly the
tunnel) 1.3, and senders 1. A log of every chunk showed eight requests in flight, each taking about
45 ms for 1.4 MB, so latency times the stream count was the limit.

## Chunks were not coalesced

Forcing `chunk_bytes` to 16 MB left the count at 450 chunks per receiver. In a large part, holders
of second copies took single extents from the front of the queue, and cut the owner's runs. Excluding
them by one constant halved the count on two of three receivers, with no clear gain in time. 222aff7
and 9a901a1 keep the rows with their owners. That gave 220 chunks and, by itself, no gain either:
3.0 to 3.6 s on a second set of machines, where 0.1.0 took 2.8 to 3.2 s on the first.

## Too few streams, and too little compression

9a901a1 also doubled the streams above a round trip of 1.5 ms. It never applied. I had reported the
mean of the connections' minima, 2 to 3 ms, but the tuner uses the lowest, 0.8 to 1.05 ms. Forced
settings on b79bbe9, in two alternating rounds:

| Streams | Effort | Window | Seconds | Wire, GB |
|---|---|---|---|---|
| 8 | Adaptive | Adaptive | 3.67, 3.21 | 1.4 |
| 16 | 3 | Adaptive, 0.3 MB | 2.53, 2.34 | 1.23 |
| 16 | 3 | 1 MB | 2.47, 2.27 | 1.23 |
| 16 | 4 | 1 MB | 2.13, 2.13 | 1.11 |
| About 22 | 3 | 0.6 MB | 2.36, 2.25 | 1.23 |

Changes to the tuner, each added to the previous one:

| Change | Warm pulls, s | Wire, GB | Kept |
|---|---|---|---|
| A threshold of 0.5 ms | 2.51, 2.39 | 1.4 | Yes |
| 12 MB in flight instead of 4 MB | 2.62, 2.19 | 1.45 | No |
| Twice the compute budget on such paths | 2.68, 2.14, 2.28, 2.21 | 1.2 | Yes |

The larger windows gained nothing clear. With all three changes, the destination's append p99 was
300 ms, against 198 ms with eight streams.

## Copies were limited by their windows

Replicating 8 GB of incompressible rows on three nodes took 55 s on 0.1.0, after a pull of 10 s. On
5e0628e it was unfinished after 20 s, and `ss` showed the senders limited by the receive window for
85 to 95% of the time, at times with one segment. The window follows the measured rate and the minimum
round trip, 2 ms, but under load the round trip was 8 to 29 ms, so each sample shrank it further.
9a901a1 added a floor of 4 MB for all streams together, and more copy slots.

## An unprivileged node cannot choose CUBIC

Earlier runs were as root. These kernels allow other users only Reno and BBR, so a node that runs as
the guide says uses BBR. At a 40 ms round trip and 8 GB:

| Algorithm | MB/s | Retransmitted segments per sender |
|---|---|---|
| BBR | 754, 811, 697 | 6,700–7,600 |
| CUBIC | 809, 760, 775 | 1,100–2,000 |
| Reno | 717, 796 | 1,450–2,100 |

The rates overlap, so the unit file grants no capability for it.
