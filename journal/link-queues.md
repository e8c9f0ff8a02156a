# Short queues on full links

**Problem.** A busy sender queued 550 kB, or 90 ms at 50 Mbit/s, and every command that crossed it
waited. Sixteen streams each kept the minimum TCP window, four 9 kB segments, in flight. Six such
streams also overflowed a 128 KiB switch queue, and at 10 Mbit/s a killed receiver lost up to 4.8 s
of unsealed chunks.

A script pulled the sensor table and pinged every node. Delays are ping p50 / p90 / p99 in ms. It ran
no commands and did not compare rows with the oracle. Its runs with 48 or 64 senders had the 32-core
machine to themselves. Smaller ones had 3 to 8 dedicated cores while the others were
busy. Each figure is one run. The codecs and the payload path became faster over the same period, so
only link-bound cases compare cleanly with "before".

## Requests wait in the sender, not packets on the link

| Option | Why not |
|---|---|
| Pace below the link rate | It needs the rate, and a controller per socket. |
| A 1,448-byte MSS | Headers would take 4.4% of the link instead of 0.7%. |
| A fixed, small slot count | [Tried before](interactive-latency.md): a sender idles when its receivers are slow or distant. |
| RTT as the signal | It cannot tell the sender's queue from the receiver's, and the smoothed value lags. |

Only the third was built. `SO_MEMINFO` says whether a socket has packets in this host's egress queue.
If such a socket also delivers under 4 MB/s, the link is congested and the gate admits three chunks.
Other requests are deferred after 0.2 s, or at once if the receiver knows a less loaded holder. Faster
links need no gate, because their windows are above the minimum.

With it came a two-segment minimum, 2 or 3 streams per receiver on slow links, byte-fair admission
and the [new tuner](flow-control.md#effort-from-a-link-rate). They were measured only together.

| Case, 50 Mbit/s | Before, s | After, s | Link bound, s | Delay before | Delay after |
|---|---|---|---|---|---|
| Twelve pulls, 16 → 28, senders | 3.24, 3.30 | 3.02, 2.89 | 2.35 | 16 / 75 / 93 | 7 / 13 / 21 |
| The same, first pulls | 4.05 | 3.01 | 2.35 | 17 / 105 / 172 | 6 / 15 / 26 |
| The same, 16 MiB queues | | 2.83 | 2.34 | | 7 / 12 / 22 |
| Twelve pulls, 64 → 112, senders | | 3.55, 3.52 | 2.49 | | 0 / 11 / 18 |
| The same, receivers | | | | | 0 / 7 / 23 |
| 5 → 17, senders | 2.25, 2.26 | 2.20, 2.15, 2.17 | 2.00 | 83 / 108 / 145 | 8 / 12 / 17 |

48 → 24 takes 2.11 and 2.10 s, and 2.10 s twice with 128 KiB queues. In the same run 5 → 17 takes 2.19
and 2.08 s, and 2.07 and 2.18 s.

Equal pulls onto 17 and 6 nodes finish 2.4%, 0.5% and 0.5% apart. At 10 Mbit/s, 16 → 6 takes 17.4 s;
17.5 s as a first pull; 17.4 s with a sender cut off at 60%; and 20.2 s with a receiver down for 2 s.

`benchmarks.faults --progress 0.6` on 8 shared cores took 34.6 s as a first pull, 33.3 s with a sender
cut off and 34.6 s with the coordinator restarted. That build had a codec defect, which resent 1.0% of
the first pull and 0.3% of the others.

## Three surprises in TCP

| Symptom | Cause | Change |
|---|---|---|
| Single chunks took 210 to 260 ms on unshaped links | Inferred: a smaller `SO_RCVBUF` drops bytes of the advertised window | The buffer only grows. The stalls ended. |
| A connection's first payload had a 128 kB window, whatever the clamp | The kernel resets the clamp to the buffer size | A new socket starts with a small buffer. Its first window is 33 kB. |
| 83 ms at p90 after the links became slower | Pooled connections keep their advertised window | Reconnect if the window must shrink 16-fold: 19 ms. |

On separate machines (2 to 3 ms, 60,000-byte MTU), replication was window-bound at 30 to 120 MB/s,
because the loaded round trip was 8 to 29 ms. Such paths now get at least 4 MiB in flight and twice
the streams. A first threshold of 1.5 ms never applied, because the minimum there is 0.8 to 1.1 ms. At
0.5 ms, a scattered 7 GB slice (8 → 3) went from 3.62 and 3.33 s to 2.51 and 2.39 s. With 12 MiB in
flight it took 2.62 and 2.19 s, and with a doubled compute budget too, 2.14 to 2.68 s. I kept the
budget but not the 12 MiB, with which appends had a p99 of 300 ms, against 198 ms on an earlier build.

## Balance among holders

The gate alone made 5 → 17 slower, at 2.31 to 2.39 s: rows moved at random among equally loaded
senders. I compared policies in a fluid model around the real gate, scheduler and tuner. It gave
3.04 s where the platform took 3.16 and 3.35 s. Figures are means of 2 to 12 seeds.

| Policy | 5 → 17 (bound 1.97) | Twelve pulls (bound 2.44) |
|---|---|---|
| Least loaded holder | 2.22 | 3.27 |
| Other load half-lives, tolerances, waits or owner penalties; smaller last chunks | 2.21–2.25 | 3.23–3.34 |
| Owners only if the plan is even; a second copy helps at 0.3 of the owner's load | 2.18 | 3.22 |
| And no owner takes another owner's rows | 2.14 | 3.29 |
| **And 0.15 instead of 0.3** | 2.11 | |
| Receivers know every sender's planned bytes, and shift toward the lower | | 3.29–3.49 |

Serving the receiver with the largest backlog first gained nothing either. The last row is an oracle.
It cut the busiest sender from 3.1 to 2.7 s, but then receivers that need 1.9 s of their own link
started too late. Reaching 1.15 times the bound would take a schedule across clusters, for senders
and receivers together, which conflicts with equal shares. It is not built.

With only three streams, one slow sender could occupy all of them: 12 → 6 with one link at 5 Mbit/s
took 4.0 and 8.2 s. A request that lags for 0.4 s now frees its stream and enables the standby
holders, and lag is relative to the median rate instead of the minimum: 3.3 and 2.4 s.

## Limits

The gate does not see a queue in a hypervisor or a switch; only the windows bound that. Clients'
bulk reads and writes have no window limit.

At 10 Mbit/s, three minimum windows already queue for 43 ms, which a new connection cannot tell from
distance. Receivers ignore the round trip of a sender that reports congestion. Twelve pulls at that
rate still delay senders by 136 to 205 ms at p90, and resend 0.5 to 2% through hedges.
