# Bulk processes

## Problem

One worker moved all of a node's bytes. Its kernels release the GIL, but the Python between them
does not, so a node stopped gaining at about 8 cores: a pull was slower on 16 + 16 cores than on
8 + 8, and reached 0.3 to 0.5 times the speed of Arrow Flight. Commands shared that GIL.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Several nodes for each host | Works, but divides memory, multiplies members, and is not a default installation. | Rejected |
| Free-threaded Python | The same objection: users must choose another interpreter. | Rejected |
| Full workers that share the store | Not built. The allocator, the ledger, admission and revocation would each need a protocol between processes. | Rejected |
| Lease a range of the store to each process | Not built. A chunk's size is only bounded before it arrives, so the unused tails fragment a store that must fill to 90%. | Rejected |
| The worker keeps all state, and lends a socket, its key and blocks for one request | Measured below. A receiver calls back for each chunk's exact size. | Chosen |

The worker stays the only owner of memory, so a process that dies takes only its open requests with
it. The sending and receiving functions are the same in both places: tables, sockets and callbacks
cross the channel by reference.

## Measurements

An idle AMD EPYC with 32 cores, one node on each side, TLS over loopback, the `events` table of 6 GB.
A cell has the median seconds of each of three invocations, which alternate between the commits. The
first of 0.5.0 waited for its virtual CPUs. The ratio is the best Flight time over ours. The
[harness](experiments/bulk-processes/harness) starts both systems.

| Selected | Cores | 0.5.0 | Ratio | 23c0155 | Ratio |
|---|---|---|---|---|---|
| 30% | 8 + 8 | 0.874, 0.695, 0.679 | 0.70 to 0.78 | 0.588, 0.469, 0.469 | 0.91 to 1.09 |
| 30% | 16 + 16 | 1.025, 0.747, 0.773 | 0.42 to 0.47 | 0.557, 0.448, 0.458 | 0.68 to 0.74 |
| 7.5% | 8 + 8 | 0.448, 0.397, 0.385 | 0.48 to 0.56 | 0.366, 0.251, 0.271 | 0.68 to 0.73 |
| 7.5% | 16 + 16 | 0.478, 0.446, 0.439 | 0.32 to 0.36 | 0.338, 0.244, 0.272 | 0.52 to 0.58 |

**The target of 2.0 is missed in every row, and 16 cores are hardly faster than 8.** On a shared Xeon
with 6 + 6 cores there is no gain: 0.356 s against 0.369 s at 30%, and 0.207 s against 0.206 s at 7.5%.

At 30%, the count takes 0.08 to 0.14 s and the stream 0.32 to 0.39 s. The source's worker still uses
0.29 to 0.47 s of CPU, nearly the whole duration, and the destination's 0.19 to 0.30 s. The senders use
2.3 to 3.2 s, of which the gather kernel has 85%.

## What failed

| Attempt | Result |
|---|---|
| One chunk of 8 MiB for each request | 0.55 to 0.66 s at 30% on 8 + 8 cores. A request cost the workers 1 to 2.4 ms, with a flat profile, so only fewer requests help. Chunks of 16 MiB gave 0.42 to 0.48 s, and a request now has up to eight. |
| No slow start of the request size | No measurable gain, and 14 simulations of slow links failed. |
| Slow start in each pull, after the link is known to be fast | 0.226 s against 0.196 s at 7.5%. It now ends once senders choose the effort. |
| A lower first estimate of a count's cost (2 ns for each row) | About 25 ms less, but the estimate also spreads the count of a hot shard. Not adopted. |
| Count tasks of 3 ms | Slower. |

## Limits

[Streams](streams.md) and [the count](count.md) continue from here.

The count, filters, computed columns, merges, writes, backups and long scans still run in the worker.
The tuner and the fetch pool remain for slow links and caps; see [sender-effort.md](sender-effort.md).

`chaos` runs that kill and pause bulk processes, and one with bit flips, found no violation. Review left
these points without a test: a request can deliver up to eight chunks after a revocation, a large
hand-built request holds more memory, and a `MemoryError` inside the channel can desynchronize it.
An idle worker kept 25 to 30 threads after pulls, against 9 to 11 before them.

Not measured: real network cards, 64 to 24 nodes at 50 Mbit/s, the memory of each process, and busy
destinations. The path model of the tests no longer uses the real request sizes.
