# Flow control, hedging and effort

**Problem.** A receiver must fill its link from several holders, keep switch queues short and pick
the compression effort, with no setting. Figures are single runs on a shared 32-core machine, from
per-chunk traces. The slice is the sensor table, 64 → 24 unless stated.

## Bytes in flight

Small chunks bound the queue but compress worse, because each carries its own dictionaries. So
chunks stay at 2 MiB or more, and the TCP window bounds the queue.

| Attempt, 8 → 3 at 10 Mbit/s | Time | Resent | Round trip under load |
|---|---|---|---|
| `TCP_WINDOW_CLAMP` before each request | 19.4 s | 10.4 MB | 570–820 ms |
| With a fixed `SO_RCVBUF`, the kernel's round-trip time, and hedged streams counted | 13.2 s | 0 | 200–220 ms |

We assumed that the clamp held. `ss` showed windows of up to 400 KB against a clamp of 36 KB:
receive autotuning raises it. At 50 and 200 Mbit/s the runs with and without the ineffective clamp
overlapped, which should have told us. The first round-trip estimate (header time less the sender's
time) included the TLS handshake and our own queue, so it also added streams on a slow link. The
three changes were measured only together.

## Hedging

| Policy, no fault, 10 Mbit/s | Time | Resent |
|---|---|---|
| Silent for 0.5 s or four times the recent duration; duplicate at once | 66.6 s | 16.4% |
| Thresholds from the part's own gaps and rates | 49.0 s | 10.9% |
| Duplicates last, and the window fix above | 34.2 s | 0 |

The first two ran under heavier background load. A false hedge opened another stream, which
lengthened the queue and caused more hedges.

## Effort

Requests accumulate at the bottleneck, so the tuner compares link time with kernel wall time.

| Raise above, lower below | Result |
|---|---|
| 5, 2, all streams starting together | The first chunks took 100–240 ms to compress, because 144 began at once. Tuners fell to effort 0 on a link-bound transfer: 16.6–19.2 bytes a row at 200 Mbit/s, 80–84% of the link at 50 Mbit/s. |
| 4, 0.6, with slow start | 88–91% of the link at 50 Mbit/s, but effort 2 persisted at 1 Gbit/s while CPU-bound. |
| 5.5, 1.5, with slow start | Kept, as the middle of the two. |

At effort 0 kernel time is near zero, so any link looked slow, and a 1 → 1 transfer oscillated
between 0 and 1. The tuner now adds the nominal cost of effort 1.

## Choice of holder

A new connection cost 7–16 ms of CPU. Connecting 24 receivers to about 30 holders each would cost
more than a 2 GB pull. Second copies are therefore used only if an owner sends more than 0.7 of a
receiver's share, if they hold at least 64 MiB, or after a fault. In a range slice, owners are avoided
for the last six chunks, because five receivers share each owner's link. Neither rule was timed alone.
