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

## Effort from a link rate

Those ratios needed three chunks for each step and kept their state between pulls. A first pull ran
at effort 2 throughout (5 → 17: 74.1 MB instead of 62.5), and a range slice after an unshaped pull
sent 20% more bytes. The tuner now estimates the link rate and the kernels' slowdown, and computes
the effort from them. Each pull starts with one 512 KiB chunk. The first pull sends 62.7 MB, and the
range slice 8% more. [Link queues](link-queues.md) has the method. These are 16 → 6 on 8 cores.

| Change | Case | Seconds |
|---|---|---|
| Six streams, started at once, to four | 1.5 GB, scattered 30%, 200 Mbit/s | 0.66–0.68 to 0.57–0.59 |
| 0.6, 1.5 or 3 requests in kernels (kept: 2) | 2.5 GB, 400 Mbit/s | 0.74–0.77, 0.56–0.64, 0.57–0.66 |
| The same | 1 Gbit/s | 0.36–0.46, 0.39–0.47, 0.36–0.38 |
| First chunks of about 3 MB instead of 7 | 1 Gbit/s | 0.35–0.42 to 0.32–0.35 |
| No compression, that with 7 ms windows, or 1 MiB chunks (each rejected) | 1 Gbit/s | 0.34–0.36, 0.34–0.37, 0.37–0.40, against 0.32–0.42 |
| A minimum of 4 or 8 MB at low effort (rejected) | 1 Gbit/s and unshaped | No difference |

A first chunk that fits in the token bucket's burst suggested a fast link and cost 3% more bytes, so
the estimate waits for 192 KiB.

## Choice of holder

A new connection cost 7–16 ms of CPU. Connecting 24 receivers to about 30 holders each would cost
more than a 2 GB pull. Second copies are therefore used only if an owner sends more than 0.7 of a
receiver's share, if they hold at least 64 MiB, or after a fault. In a range slice, owners are avoided
for the last six chunks, because five receivers share each owner's link. Neither rule was timed alone.
