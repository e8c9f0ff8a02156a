# Pulls over a 40 ms round trip

Three senders and three receivers, 4 vCPUs each, incompressible rows. The target is 85% of parallel
plain sockets. The result is 80%.

## Too few streams

With 3 GB, plain sockets carried 1,126 MB/s and a pull 390 MB/s. A stream moves at most one 4 MB
socket buffer per round trip, and idles for another round trip between chunks. Eight are too few.

| Build | MB/s; the first run is cold |
|---|---|
| 8 streams | 390 |
| With [preallocation](memory-preallocation.md) | 438, 496 |
| And 8 more streams for each 12 ms of round trip, up to 32 | 656, 884, 822 |

Pipelining requests on one connection would also remove the idle round trip. I did not build it,
because hedging and aborts rely on one request per connection.

## Too few sender slots

On another set of machines, sockets carried between 666 and 850 MB/s within 20 minutes, so these
runs alternate with them, on 8 GB. A chunk's header took 210 ms to arrive, of which 10 ms was
compute: 32 requests waited for 16 sender slots, each held until its chunk is sent.

| Sender | Pull, MB/s | Sockets, MB/s | Share when warm |
|---|---|---|---|
| 16 slots | 545, 591, 628, 638 | 773, 789, 845, 846 | 74–75% |
| 64 slots | 681, 697, 693, 701 | 833, 821, 818, 837 | 84–85% |
| 16 slots; a distant chunk takes a quarter of one | 559, 672, 667 | 801, 842, 832 | 80% |

I chose the last. More slots for everyone would lengthen the queues on slow, near links. The last
two admit the same number of chunks here; I do not know why they differ. Other machines on the same
network ran heavier loads during the last.

## What failed

BBR on the senders, which the plain sockets use, gave 441 and 411 MB/s against CUBIC's 557 and 564,
on a 3.7 GB slice with 64 slots and no compression.

## A cold start

A new receiver requested several full chunks through 64 kB windows before it knew the round trip. It
now starts with one 512 KiB chunk, and compresses only one incompressible chunk in 16. On one shared
machine, with a 40 ms delay in a TUN device, 1.2 GB over 600 Mbit/s links went from 69% to 82% of the
link bound when cold, and from 91% to 92% when warm (one run each).

## What remains

Accepting and counting take 0.25 to 0.5 s.
The socket figure is a sum over receivers (234 to 345 MB/s each), whereas a pull
gives each an equal share and waits for the slowest.
