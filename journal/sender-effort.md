# The sender chooses the compression effort

## Problem

The receiver's tuner compares efforts over whole requests. With [bulk processes](bulk-processes.md) a
pull on a fast link has few requests, and ends before the tuner has settled.

## Options

A sender sees what the tuner must infer: the bytes that its socket still has for the link. If that
backlog lasts longer than compressing the next part, compression is free. If the socket drains, the
cores are the limit. The rule moves one effort for each part of at least 1 MiB.

A shared Xeon, 4 + 4 cores, 30% of `events`, a shaped link. Seconds for a pull:

| Option | Unshaped | 5 Gbit/s | 2 Gbit/s |
|---|---|---|---|
| Effort 0 | 0.445 | 0.955 | 2.216 |
| Effort 1 | 0.616 | 0.725 | 1.485 |
| Effort 2 | 0.691 | 0.725 | 1.494 |
| The tuner of 0.5.0 | | 0.79 to 0.82 | |
| The tuner with large requests and a faster ramp | | 0.87 to 0.91 | |
| **Backlog rule, tolerance 2** | 0.499 | 0.742 | 1.372 |
| Backlog rule, tolerance 8 | | 0.909 | |
| Backlog rule, tolerance 16 | | 0.942 | |

On 6 + 6 cores at 10 Gbit/s: Flight 1.138, 0.5.0 0.505, effort 0 0.517, effort 1 0.460, the rule 0.478.
Other work shared the machine, so differences of a few percent mean nothing.

## Without an estimate

At 10 Gbit/s that rule was 10% behind effort 1. A trace of each part showed why: the backlog cannot exceed the
socket's buffer, and the congestion window overstates a stream's rate, so a stream that blocked at effort 0 saw
only 2 to 5 ms. Each gather also drained the socket, which lowered the effort although other streams kept the
link busy. Sampling before the gather alone changed nothing.

[traced_pulls.py](experiments/streams/traced_pulls.py), events, 30%, medians of five in ms, with the wire MB:

| Rule | 10 Gbit/s, 8 + 8 idle cores | 1.5 Gbit/s, 3 + 3 busy cores |
|---|---|---|
| Effort 1; effort 3 | 396 (343) | 778 (123) |
| The estimated backlog | 428 (398) | 743 (122) |
| Rise if the last chunk outlasts the gather; fall if the link keeps up with a chunk | | 827 (141): it rises too slowly |
| Rise after a blocked write; the same fall | 476 (488), and 410 (398) without the tolerance | |
| **Both rises** | 398 (374) | 720 (119) |

## Limits

[Streams](streams.md) have since replaced the tuner, and removed the cost without shaping.

The rule costs 12% without shaping, where it still compresses some parts. Probably a receiver's short
stall looks like a busy link. A wider tolerance loses more than that at 5 Gbit/s.

It applies from 30 MB/s and without a bandwidth cap. Below, small windows keep the backlog short on
purpose, and a cap holds bytes back before the socket, so the tuner still decides there. Two mechanisms
thus choose one setting. Removing the tuner needs a signal that covers both cases.
