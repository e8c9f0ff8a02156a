# Receivers with idle cores

## Problem

On 88 machines with 8 vCPUs, a scattered 18.6 GB slice took 2.2 s, and Flight 2.7 s. The wire
carried 2.1 GB/s of the 8.0 GB/s that plain sockets reach. A profiled receiver was 80% idle.

I logged every chunk's stages on all receivers. Most finished in 0.5 to 1.2 s, and two or three
in about 2 s. Which ones were slow changed over minutes.

| Receiver, effort 3 | Seconds | Chunks | Allocate, ms | Receive, ms | Decode, ms |
|---|---|---|---|---|---|
| Fast | 0.55 | 73 | 1 | 45 | 11 |
| Slow | 2.01 | 203 | 43 | 17 | 26 |

The memory was preallocated, so an allocation is only a few locks and one system call. The slow
receivers all ran at 90 to 120 chunks a second. I attribute that to GIL and lock handoffs, which are
slow when a virtual CPU must be woken; I did not measure the GIL directly. Two feedback loops made
it worse. The tuner read the delay as a slow link and shrank chunks to 2 MiB. It also lowered the
effort although seven cores were idle: the 200.6 GB slice put 58.7 GB on the wire, where effort 3
gives a ratio of 5.7.

## Options

| Setting | Stream phase, s | Wire, GB |
|---|---|---|
| Adaptive, as it was | 2.01, 1.90, 2.12 | 4.6–5.0 |
| Preallocation and effort 3 | 2.40, 2.06 | 3.3 |
| Effort 3 and 8 MB chunks | 1.98, 1.62, 1.31 | 3.3 |
| Adaptive, with both changes below | 1.64, 1.60, 1.44 | 3.4–3.6 |

Fewer bytes alone gained nothing, which confirms that the links were not the limit. I also suspected
the receive window. Runs without it (2.14, 1.50 s) and with 240 kB (2.60 s) overlapped the previous
setting's time slot, so they prove nothing.

The minimum chunk size now grows with the core count, and the effort thresholds fall while spare
cores could compress the whole flow. Nodes with one or two cores are unaffected.

## What remains

The same machines stream the same slice in 1.0 to 1.3 s with three nodes each, and in 0.8 to 0.9 s
with twelve. Several worker processes per node would be the fix. Small replies also suffer: single
chunks waited 0.3 to 1 s, and the kernel counted retransmission timeouts on every receiver.
