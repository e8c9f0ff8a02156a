# Figures of 0.2.0

These are the figures that 0.2.0 published. Its CPU-bound comparisons used
[peers that were too weak](benchmark-peers.md#the-peers-were-still-too-weak-on-large-nodes).

From 64 nodes to 24, Shardwire is 7x as fast as the best Arrow Flight configuration on a range
slice, and 1.5x to 2.2x on a scattered slice. One receiver takes 11 to 13 logical GB/s. When CPUs
are the limit, it misses its 2x target on a 7.5% slice and against MPI. Misses are in bold.
[Benchmarks](../docs/benchmarks.md) describes the peers, the slices and each column.

## Transfers on one machine

64 → 24 nodes in network namespaces on an otherwise idle VM with 32 AMD EPYC vCPUs, with etcd, TLS
and default settings. Each time runs from `pull` to a visible array. The systems alternate for one
warm-up, shown in parentheses, and three runs; every result was checked. Speedups are ratios of
medians. The peer is the fastest Flight configuration that ran: all four at 1 Gbit/s and unshaped,
and otherwise those that send the fewest bytes. Flight uses TLS records, and Shardwire the cheaper
[payload encryption](../docs/protocol.md). The [journal](baseline.md) has the commits, the seeds
and the slower peers.

```sh
python -m benchmarks.transfer --gigabytes 12 \
    --preset range range-scattered link-bound latency range-one-replica
python -m benchmarks.transfer --gigabytes 12 --slice scattered-30 --systems shardwire 'flight-zstd*'
python -m benchmarks.transfer --gigabytes 24 --preset cpu-bound
python -m benchmarks.transfer --preset incompressible
```

| Slice, link | Shardwire, s | Flight, s | Speedup | Target | Flight variant |
|---|---|---|---|---|---|
| Range, 50 Mbit/s | (1.49†) 1.10, 1.11, 1.12 | (9.32†) 7.95, 7.95, 7.95 | 7.2x | 5x | zstd-dict |
| Range, replicas=1, 50 Mbit/s | (4.74) 4.73, 4.74, 4.73 | (7.95) 7.95, 7.95, 7.95 | 1.68x | | zstd-dict |
| Range and scattered, 20 Mbit/s | (0.82) 0.81, 0.81, 0.83 | (5.96) 5.91, 5.91, 5.91 | 7.3x | 4x | zstd-dict |
| Scattered 30%, 50 Mbit/s | (4.24) 3.91, 3.92, 3.92 | (10.62) 6.41, 6.36, 6.36 | 1.62x | 1.3x | zstd-dict |
| Scattered 30%, 200 Mbit/s | (1.57†) 1.12, 1.13, 1.15 | (1.70) 1.70, 1.68, 1.65 | 1.49x | | zstd-dict |
| Scattered 7.5%, 1 Gbit/s | (0.74†) 0.39, 0.39, 0.39 | (0.75) 0.77, 0.73, 0.70 | **1.85x** | 2x | zstd-dict |
| Scattered 7.5%, unshaped | (0.33) 0.34, 0.34, 0.31 | (0.69) 0.68, 0.63, 0.65 | **1.90x** | 2x | lz4 |
| Scattered 30%, 1 Gbit/s | (1.22) 1.01, 0.98, 0.97 | (2.15) 2.05, 2.03, 2.06 | 2.10x | 2x | zstd-dict |
| Scattered 30%, unshaped | (0.75) 0.77, 0.83, 0.78 | (2.09) 1.82, 1.76, 1.69 | 2.24x | 2x | plain |
| Incompressible, 200 Mbit/s | (4.60†) 4.11, 4.12, 4.11 | (4.17†) 4.09, 4.08, 4.09 | 0.99x | | plain |

† The first transfer after a start, which also opens connections and touches new memory.

The next table has each system's median run. Pairs are Shardwire / Flight. The targets are half the
peer's CPU time in the four CPU-bound rows, 95% of the link bound for incompressible columns, and
less time than the peer with the first scan. Receivers were balanced within 0.3% by bytes.

| Slice, link | Logical MB | Wire MB | Link bound | CPU s/GB | Replicated, s | With first scan, s |
|---|---|---|---|---|---|---|
| Range, 50 Mbit/s | 867 | 138 / 236 | 83% | 5.3 / 9.3 | 2.7 | 1.16 / 7.98 |
| Range, replicas=1, 50 Mbit/s | 867 | 140 / 236 | 20%; busiest link 99% | 10.0 / 9.5 | 6.5 | 4.80 / 7.98 |
| Range and scattered, 20 Mbit/s | 260 | 43 / 71 | 88% | 9.7 / 14.4 | 2.0 | 0.95 / 5.93 |
| Scattered 30%, 50 Mbit/s | 3,466 | 567 / 932 | 96% | 6.3 / 8.8 | 10.3 | 4.06 / 6.44 |
| Scattered 30%, 200 Mbit/s | 3,495 | 572 / 939 | 85% | 6.2 / 8.3 | 3.1 | 1.29 / 1.76 |
| Scattered 7.5%, 1 Gbit/s | 1,737 | 511 / 465 | 43% | 4.0 / 9.7 | 0.9 | 0.55 / 0.78 |
| Scattered 7.5%, unshaped | 1,737 | 522 / 893 | | 3.7 / 9.4 | 0.6 | 0.51 / 0.72 |
| Scattered 30%, 1 Gbit/s | 6,950 | 2,029 / 1,866 | 69% | 2.9 / 7.9 | 2.4 | 1.19 / 2.18 |
| Scattered 30%, unshaped | 6,950 | 2,092 / 6,962 | | 2.7 / 6.4 | 1.3 | 1.10 / 1.96 |
| Incompressible, 200 Mbit/s | 2,400 | 2,409 / 2,408 | 98% | 5.5 / 6.4 | 11.9 | **4.25 / 4.12** |

Writing 12 or 24 GB of the sensor table ran at 2.0 to 3.9 GB/s, and both copies together take 0.54 GB
per logical GB. With `replicas=1` the figures are 4.9 GB/s and 0.27, and for the incompressible table
0.6 GB/s and 2.00. The CPU-bound pulls take a second or less even from a 24 GB table, and about 75 ms
of each is outside streaming.

A 100-row pull takes (51) 43, 51 and 44 ms; the target is 100 ms. Flight takes (51) 51, 47 and 46 ms.
With the first scan they take **71 and 56 ms**.

### Against MPI

The same presets with `--tls off`: 6.1 GB at 50 Mbit/s against `mpi-zstd-dict`, and 24 GB unshaped
against all four MPI variants, of which `mpi-plain` was the fastest. The 7.5% slice and 1 Gbit/s
links are not measured against MPI.

| Slice, link | Shardwire, s | MPI, s | Speedup | CPU s/GB | Replicated, s | With first scan, s |
|---|---|---|---|---|---|---|
| Range, 50 Mbit/s | (0.76†) 0.60, 0.59, 0.60 | (6.10†) 4.09, 4.09, 4.10 | 6.8x | 6.8 / 12.4 | 1.6 | 0.72 / 4.13 |
| Scattered 30%, 50 Mbit/s | (2.26) 2.02, 2.03, 2.04 | (8.08) 3.35, 3.36, 3.38 | 1.65x | 6.4 / 10.4 | 6.0 | 2.15 / 3.43 |
| Scattered 30%, unshaped | (1.59†) 0.95, 0.86, 0.70 | (7.11†) 1.23, 1.30, 1.24 | **1.45x** | **3.1 / 3.9** | 1.3 | 1.20 / 1.44 |

### Against the baseline

The `baseline` tag stores plain Arrow blocks and sends them with zstd. The two builds alternated,
each run after a fresh start and one warm-up, with `--gigabytes 3 --slice range scattered-30
--link-mbit 50 --systems shardwire --runs 1`.

| Measure | Shardwire | Baseline | Gain |
|---|---|---|---|
| Range, s | 0.31, 0.30, 0.30 | 0.84, 0.85, 0.83 | 2.8x |
| Range as the first pull after a start, s | 0.45, 0.45, 0.45 | 1.61, 1.49, 1.53 | 3.4x |
| Scattered 30%, s | 1.04, 1.05, 1.04 | 2.22, 2.12, 2.16 | 2.1x |
| Scattered 30% until replicated, s | 2.7, 2.8, 2.8 | 6.9, 7.8, 7.2 | 2.6x |
| Its first scan, s | 0.08, 0.09, 0.07 | 0.38, 0.46, 0.26 | 4.5x |
| Write, GB/s | 2.07, 1.97, 1.98 | 0.49, 0.81, 0.85 | 2.4x |
| Memory per logical GB | 0.56 | 2.00 | 3.6x |

### One sender and one receiver

`--preset one-to-one`: all rows, 8 cores each, unshaped. The target is 12 logical GB/s. The fastest
peers are uncompressed.

| Encryption, table | Shardwire, s | GB/s | Best peer, s | CPU s/GB | With first scan, s |
|---|---|---|---|---|---|
| TLS, 12 GB | (1.16†) 0.89, 0.94, 0.89 | 13.1 | Flight: (3.63†) 2.84, 2.59, 2.92 | 0.53 / 3.17 | 1.13 / 3.72 |
| None, 4 GB | (0.44†) 0.29, 0.27, 0.31 | 13.3 | MPI: (0.47†) 0.40, 0.46, 0.37 | 0.32 / 1.22 | 0.44 / 0.71 |

The margin is smaller than the variation between starts. On another VM, the TLS case took 1.04 and
1.11 s, or **11.2 and 10.5 GB/s**; a timeout of the benchmark lost its other runs.

### Other tables

`--preset tables`: a scattered 30% of 3 GB at 50 Mbit/s. The target is to be at most 5% slower than
the best peer. The 202-column table prompted changes to the scan, and the free text a codec, so those
two are not held-out data. Only the last two tables were never measured during development. Source
code costs 42 CPU s/GB, against Flight's 12.

| Table | Shardwire, s | Flight, s | Speedup | Replicated, s | With first scan, s | Write, GB/s | Memory per logical GB |
|---|---|---|---|---|---|---|---|
| 202 columns | (1.65†) 1.36, 1.38, 1.34 | (1.80) 1.79, 1.79, 1.80 | 1.32x | 3.5 | 1.62 / 1.85 | 1.0 | 0.53 |
| Free text | (1.78) 1.79, 1.76, 1.79 | (2.42) 2.42, 2.41, 2.42 | 1.35x | 4.8 | 1.92 / 2.45 | 1.2 | 1.92 |
| High entropy | (3.68) 3.67, 3.66, 3.67 | (4.05) 4.03, 4.04, 4.03 | 1.10x | 10.0 | 3.78 / 4.07 | 2.2 | 1.70 |
| Mostly null‡ | (1.68†) 0.84, 0.62, 0.61 | (1.12) 0.79, 0.82, 0.79 | 1.27x | 1.5 | 0.71 / 0.83 | 0.8 | 0.29 |
| Skewed string lengths‡ | (1.41) 1.42, 1.39, 1.52 | (2.16) 2.15, 2.15, 2.18 | 1.52x | 3.6 | 1.54 / 2.19 | 1.3 | 1.67 |
| nycflights13‡ | (1.38) 1.22, 1.67, 1.13 | (1.41) 1.37, 1.54, 1.38 | 1.13x | 2.8 | **1.67 / 1.49** | 0.8 | 0.30 |
| nycflights13, repeated | (0.89†) 0.59, 0.59, 0.61 | (4.85†) 0.95, 0.94, 0.99 | 1.61x | 1.5 | 0.68 / 0.97 | 2.2 | 0.30 |
| Metrics, 122 columns | (1.42) 1.42, 1.42, 1.42 | (1.90) 1.91, 1.89, 1.88 | 1.33x | 4.0 | 1.56 / 1.91 | 2.1 | 0.50 |
| Source code | (2.24†) 1.90, 1.85, 1.90 | (3.42†) 2.29, 2.30, 2.31 | 1.21x | 5.0 | 2.04 / 2.33 | 1.5 | 1.93 |

‡ The VM's host was contended: its vCPUs waited for 19% of the time.

### Cluster shapes

`--preset shapes`: all rows, at 50 Mbit/s. The rate is logical bytes per second and link of the
smaller cluster, relative to 48 → 24 with 1 MiB queues. The target is 95%.

| Nodes | Source shard, MB | 1 MiB queues, s | Rate | 128 KiB queues, s | Rate | Link bound |
|---|---|---|---|---|---|---|
| 48 → 24 | 40 | (2.41†) 2.09, 2.08, 2.08 | 100% | (2.09) 2.09, 2.09, 2.11 | 100% | 95% |
| 64 → 23 | 29 | (2.57†) 2.27, 2.26, 2.26 | **92%** | (2.27) 2.27, 2.26, 2.26 | **92%** | 95% |
| 61 → 23 | 30 | (2.53†) 2.25, 2.25, 2.27 | **93%** | (2.26) 2.25, 2.25, 2.26 | **93%** | 95% |
| 64 → 4 | 5 | (2.46†) 2.21, 2.21, 2.21 | **93%** | (2.21) 2.20, 2.20, 2.21 | **94%** | 96–97% |
| 5 → 17 | 80 | (2.15†) 2.05, 2.16, 2.16 | 96% | (2.05) 2.15, 2.05, 2.16 | 96% | 92–93% |
| 64 → 23 | 40 | (3.14†) 2.88, 2.87, 2.87 | 100% | (2.87) 2.87, 2.87, 2.87 | 101% | 96% |
| 64 → 4, 200 Mbit/s | 40 | | | (4.28†) 4.06, 4.05, 4.05 | 103% | 98% |

The three shapes that miss fill their links as well as 48 → 24 does, but their source shards encode
less compactly and send 8% more bytes a row. The last two rows use the shard size of 48 → 24
(`--gigabytes 2.56`), and meet the target. The last row's rate is divided by four for its link rate.

## Roofline

For the scattered 30% slice of the sensor table, at 88.5 logical bytes a row:

| Resource | Limit | Reached |
|---|---|---|
| Bytes on the wire | 15.0 a row for independent columns; 13.1 with their dependencies | 14.5 at 50 Mbit/s, with packet headers and control messages |
| Links | The 24 receivers' line rate | 96% at 50 Mbit/s, 85% at 200 Mbit/s, 69% at 1 Gbit/s |
| CPU, without compression | 0.6 s/GB in the [kernels](../docs/block-format.md#sizes-and-costs), or 55 GB/s on 32 cores | 2.7 s/GB with sockets, encryption and the interpreter; 8.9 GB/s |
| CPU, highest effort | 2.7 s/GB in the kernels | 6.2 s/GB at 200 Mbit/s |
| One receiver, unfiltered blocks | Its measured 0.27 CPU s/GB with TLS allow 30 GB/s on 8 cores | 13.1 GB/s, with 3.5 cores busy |

### Projection for 3 TB

This is a projection, not a measurement. A scattered slice of 3 TB goes from 64 nodes to 24, so each
receiver takes 125 GB. Without compression, the measured CPU costs (1.95 s/GB to send and 0.76 to
receive) come to 91 CPU seconds per sender and 95 per receiver. The last two columns are the larger
of that CPU bound and the uncompressed link bound.

| Links | Link bound, highest effort | Link bound, uncompressed | With 8 busy cores per node | With 3.5 busy cores |
|---|---|---|---|---|
| 10 Gbit/s | 16 s | 30 s | 30 s | 30 s |
| 25 Gbit/s | 6.6 s | 12 s | 12 s | 27 s |
| 100 Gbit/s | 1.6 s | 3.0 s | 12 s | 27 s |

The one-to-one case kept 3.5 of each node's cores busy, so 8 is an assumption. The highest effort
costs 276 CPU seconds per receiver, and would need 17 cores to fill a 10 Gbit/s link. At the 17 GB/s
of the largest pull on [separate virtual machines](#separate-machines), 3 TB takes 3 minutes.

## Cost of a fault

`python -m benchmarks.faults --repeats 3 --platforms 4` pulls 5.9 GB, 64 → 24, at 10 Mbit/s, with
7 vCPUs for each platform. Without a fault this takes 32.5 to 32.8 s. Faults occur at 90 to 93%, a
restart follows 2 s of downtime, and every completed result was checked. Resent bytes are the worst
run's, by the transfer's status or the switch's counters, whichever is higher.

| Fault | Added seconds | Limit | Resent |
|---|---|---|---|
| Sender's machine lost | 0.12, 0.07, 0.04 | 1 | 0.09% |
| Sender paused | 0.01, 0.04, 0.08 | 3 | 0.11% |
| Sender cut off | 0.01, 0.10, 0.03 | 3 | 0.07% |
| Sender restarted, `replicas=1` | 0.00, 1.19, 0.60 | 4 | 0.09% |
| Receiver restarted | 1.51, 1.97, 1.48 | 5 | 0.06% |
| Coordinator restarted | 3.61, 4.22, 3.08 | 5 | 0.28% |
| Receiver's machine lost | 9.53, 9.89, 10.04 | | 4.1%; its share is 4.2% |
| Receiver's machine lost after commit | | | 4.2% |

With `stall_timeout=5`, losing all holders of an extent or cutting the clusters apart fails the pull
5.4 to 5.6 s after the last progress that a client sees, which lags by up to 0.5 s.

A platform's first pull (`--cold --progress 0.6`, one run each) took 33.2 s, and 33.0 s with a sender
paused or cut off. A receiver's memory beyond its share was 25 to 31 MB. `resent_bytes` omits the
partial chunks of a killed receiver.

## Separate machines

These figures come from [`benchmarks.deployed`](../docs/benchmarks.md#deployed-clusters) at commit 2d7c007,
on 88 virtual machines with 4 AMD EPYC vCPUs and 16 GiB each, with TLS, and etcd on six more. The
nodes are [installed](../docs/deployment.md) as documented, but started without systemd and so without
`LimitNICE`. The destination uses `preallocate`.

The network is a software tunnel that uses the machines' cores, with a 60,000-byte MTU and a round
trip of 1 to 4 ms. Plain sockets carry 8.7 GB/s from 64 machines to 24: 270 to 440 MB/s per receiver.
Machines differ by up to 2x and vary over time, and the slowest receiver sets a pull's time. Times are
until the array is visible, after one warm-up. Every result matched the oracle.

### 64 → 24, one node per machine

Flight uses zstd and dictionaries, and keeps its memory between runs. It ran with 8 and with 16
streams per overlap, and the table shows the better. Only Shardwire served the latency probes.

| Slice | Shardwire, s | Replicated, s | Flight, s | Ratio of medians | Target |
|---|---|---|---|---|---|
| Scattered 30%, 58.2 GB | 4.42, 3.88, 4.01 | 11.8, 9.2, 11.7 | 12.14, 9.17, 6.46 | 2.3x | 2x |
| Range, 14.5 GB | 1.35, 1.13, 0.96 | 3.0, 2.8, 2.2 | 7.52, 7.41, 6.99 | 6.5x | 5x |
| Scattered 30%, 200.6 GB | 11.6 | 28.1 | | | Exact |

The scattered ratio is uncertain because Flight varies so much: against its fastest run it is
**1.6x**. That slice puts 9.4 GB on the wire, at 27% of the plain sockets' rate, so the links are not
the limit. The 200.6 GB slice has 2.27 billion rows, and ran once.

### Throughput against node count

| Nodes | Machines | Slice, GB | Seconds | Median GB/s | 0.1.0 on 8 vCPUs, GB/s | Idle CPU per node | Idle sockets per node |
|---|---|---|---|---|---|---|---|
| 8 → 3 | 11 | 2.3 | 1.25, 1.52, 1.63 | 1.5 | 1.8 | 0.8–1.2% | 13–16 |
| 16 → 6 | 22 | 4.7 | 1.51, 1.74, 1.39 | 3.1 | 2.6 | | |
| 32 → 12 | 44 | 9.3 | 1.20, 1.49, 1.80 | 6.3 | 5.9 | 0.8–1.3% | 14–16 |
| 64 → 24 | 88 | 18.6 | 1.48, 1.60, 1.32 | 12.6 | 10.3 | | |
| 175 → 75 | 88 | 18.6 | | | 12.4 | | |
| 700 → 300 | 88 | 18.6 | 1.53, 1.51, 1.76 | 12.1 | 11.6 | 0.6–0.8% | 14–16 |

The first three rows were timed on another set of such machines.
Empty cells are not measured. Idle figures are for empty source nodes on three or four machines, in
percent of one core. The load on etcd does grow: its three members together use 1.1 cores for 700
idle nodes.

At 700 → 300:

- A 100-row pull takes 0.17, 0.15 and 0.18 s (target 1 s). The first, with no open connections,
  takes 0.61 s. The first 18.6 GB pull takes 4.2 s.
- Twelve concurrent pulls of 4.65 GB each take 7.3 and 6.3 s together, and 15.4 s in the first
  round. Version 0.1.0 took 4.1, 4.0 and 8.2 s with twice the cores.

### Command latency

p99 in ms on the source / destination, from the start of each pull, the warm-up included, until it is
replicated. Bold figures miss the target. The range slice has under 100 appends, so their p99 is the
maximum. The median append takes 61 to 122 ms.

| During | Target | list | read | query | status | append |
|---|---|---|---|---|---|---|
| 64 → 24, scattered | 250 | 31 / 28 | 55 / 120 | 46 / 109 | 52 / 174 | **331 / 300** |
| 64 → 24, range | 250 | 33 / 24 | 60 / 61 | 43 / 53 | 66 / 132 | 209 / **340** |
| 64 → 24, 200.6 GB | 250 | 24 / 47 | 53 / 145 | 48 / 132 | 48 / 139 | 117 / **304** |
| 700 → 300, one pull | 500 | 32 / 101 | 54 / 288 | 47 / 287 | 94 / 352 | 174 / 341 |
| 700 → 300, twelve pulls | 500 | 54 / 67 | 86 / 232 | 62 / 301 | 96 / **1,135** | 188 / **676** |

### Faults

Each row is one pull of 62 GB at 64 → 24. Senders were capped at 80 Mbit/s, so that faults could be
timed. Destroyed machines stayed down.

| Fault | Visible, s | Replicated, s | Resent, MB |
|---|---|---|---|
| None | 17.3 | 24.0 | 0 |
| Sender destroyed between 89 and 95% | 17.2 | 24.6 | 1 |
| Receiver destroyed between 46 and 52% | 34.2 | 40.9 | 198 |
| Both etcd leaders paused for 15 s at 25%, then the clusters partitioned for 15 s | 35.5 | 43.1 | 14 |

The [history checker](../chaos/README.md)'s workload ran beside all four pulls. It found
no violation in 18,496 calls and 954 transfers, and both clusters then returned to 0 used bytes and 0
pins.

With version 0.1.0 on a three-node cluster, adding, draining, replacing and restarting a node failed
none of 145 concurrent reads. The slowest took 1.2 s.

### Distance

Three senders and three receivers, a 40 ms round trip, incompressible rows and no network tuning.
Runs alternate with 36 plain streams per receiver, which are measured for 4 s after a 2 s ramp-up.
Each first run follows a start of the destination. The target is 85%.

| Link between the clusters | Slice, GB | Shardwire, MB/s | Plain sockets, MB/s | Share |
|---|---|---|---|---|
| 2.5 Gbit/s, shared | 8 | 298, 297, 300 | 318, 319, 316 | 94%, 93%, 95% |
| 2.5 Gbit/s, shared | 2.4, filtered | 259, 223, 265 | 318, 316, 317 | **81%, 71%, 83%** |
| Limited only by the machines' tunnels | 8 | 580, 593 | 806, 840 | **72%, 71%** |

A pull spends 0.3 to 0.5 s before it streams. Without a shared link, it also waits for its slowest
receiver, whereas the sockets' rates are summed. Replicating the 8 GB takes another 22 to 40 s.

## Commands beside twelve pulls

`python -m benchmarks.concurrency` runs 64 source nodes, twelve destination clusters of 4 to 24
nodes and thirteen etcd clusters on one machine, with TLS, default settings and 50 Mbit/s links. The
clusters pull 6 GB in all from a 4 GB array, mostly its recent rows. Commands arrive open-loop at 200
a second until every result is replicated: 49% metadata, 35% queries, 10% appends, 5% updates and 1%
100-row pulls.

The figures pool three starts on an otherwise idle VM with 32 vCPUs. Every answer was correct and no
command failed, but **most targets are missed**. Each cell is p50 / p99 / maximum in ms, and misses
are in bold. The p99 targets are 100 ms for metadata and for accepting a pull, 250 ms for queries and
writes, and 1 s for a 100-row pull. "Sent array" is the source array that the clusters pull.

| Side | Class | Idle | Twelve pulls | 16 MiB queues | First pulls after a start |
|---|---|---|---|---|---|
| destination | 100-row pull | 89 / 192 / 192 | **209 / 1118 / 1118** | **116 / 1129 / 1129** | **243 / 1703 / 1703** |
| destination | accept pull | 48 / 68 / 68 | **49 / 356 / 356** | **47 / 195 / 195** | **70 / 248 / 248** |
| destination | append | 31 / 43 / 46 | **60 / 358 / 708** | **59 / 394 / 507** | **83 / 606 / 743** |
| destination | metadata | 5 / 13 / 22 | 8 / 78 / 397 | 8 / 54 / 306 | 8 / 87 / 1184 |
| destination | query | 20 / 58 / 61 | **37 / 545 / 748** | **33 / 489 / 776** | **45 / 714 / 1443** |
| destination | update | 46 / 146 / 146 | **95 / 808 / 975** | **88 / 550 / 609** | **98 / 868 / 1538** |
| sent array | append | 30 / 64 / 64 | **49 / 478 / 488** | **55 / 532 / 602** | **53 / 334 / 346** |
| sent array | query | 21 / 39 / 43 | **32 / 516 / 965** | **32 / 499 / 654** | 34 / 241 / 396 |
| sent array | update | 53 / 94 / 94 | **70 / 633 / 633** | **97 / 1807 / 1807** | **82 / 856 / 856** |
| source | append | 31 / 60 / 60 | **51 / 494 / 654** | **46 / 444 / 786** | **47 / 342 / 347** |
| source | metadata | 6 / 13 / 34 | **8 / 155 / 425** | **8 / 113 / 283** | 8 / 85 / 936 |
| source | query | 21 / 44 / 58 | **35 / 530 / 728** | **34 / 585 / 724** | **39 / 459 / 1036** |
| source | update | 48 / 91 / 91 | **75 / 787 / 787** | **61 / 497 / 497** | **68 / 609 / 609** |

With saturated CPUs (the first two columns) or a killed sender, the p99 targets below 500 ms rise
to that, and no command may exceed 2 s.

| Side | Class | Unshaped links | Full scans | Sender killed | Two equal pulls |
|---|---|---|---|---|---|
| destination | 100-row pull | 187 / 573 / 573 | **236 / 1755 / 1755** | **231 / 1285 / 1285** | 70 / 143 / 143 |
| destination | accept pull | 40 / 82 / 82 | 55 / 338 / 347 | 50 / 159 / 159 | 33 / 57 / 57 |
| destination | append | 56 / 408 / 408 | **61 / 579 / 937** | 51 / 260 / 677 | 28 / 155 / 214 |
| destination | metadata | 7 / 130 / 288 | 8 / 104 / 822 | 7 / 58 / 453 | 5 / 23 / 64 |
| destination | query | 42 / 407 / 654 | 37 / 429 / 1020 | 35 / 347 / 901 | 19 / 64 / 87 |
| destination | update | 99 / 443 / 443 | **85 / 714 / 2059** | 86 / 389 / 704 | 39 / 119 / 119 |
| sent array | append | 48 / 471 / 471 | **104 / 621 / 665** | 49 / 411 / 411 | 56 / 140 / 140 |
| sent array | query | 32 / 323 / 408 | **77 / 854 / 1718** | 36 / 394 / 579 | 20 / 33 / 34 |
| sent array | update | 75 / 482 / 482 | **249 / 4827 / 4827** | **109 / 949 / 949** | 48 / 137 / 137 |
| source | append | 43 / 434 / 434 | **98 / 1082 / 1181** | 49 / 323 / 329 | 30 / 44 / 44 |
| source | metadata | 7 / 123 / 209 | 9 / 441 / 1284 | 9 / 81 / 530 | 6 / 15 / 73 |
| source | query | 32 / 351 / 351 | **78 / 687 / 968** | 33 / 415 / 526 | 20 / 44 / 50 |
| source | update | 76 / 382 / 382 | **192 / 2767 / 2767** | **75 / 834 / 834** | 40 / 63 / 63 |

| Measure | Target | Three runs |
|---|---|---|
| All twelve pulls | Within 15% of the link bound, 2.5 s | **4.33, 4.29, 4.02 s** |
| Two equal pulls, onto 24 and 8 nodes | Within 10% of each other | 3%, 0%, 4% |

Over all commands of a side, p99 beside full scans was at most 1.1 s. Updates alone exceeded 2 s in
two of the three runs. There are three limits:

- **Shared CPUs.** The 176 nodes keep the machine 80% busy, and a descheduled bulk thread can hold its
  worker's GIL. With half the nodes and data and the same command rate (two rounds), p99 beside the
  pulls is 51 ms for metadata, 78 ms for accepting a pull and 122 ms for queries.
- **Sequential round trips.** A write crosses about 13 links, each with up to about 20 ms of queue at
  this rate. At half the size, writes still have a p99 of up to 351 ms.
- **No schedule across clusters.** Each receiver chooses its own holders, so senders finish unevenly.
  At half the size, the pulls take 36% longer than the link bound.

## Interfaces

`python -m benchmarks.interfaces` alternates Shardwire (four local nodes, etcd, TLS, two copies)
with a peer, and checks every result. The peers neither replicate nor encrypt. Five million rows
are about 450 MB. Times are the median and range of three runs on an otherwise idle 32-vCPU VM.
`shardwire ls` meets its 0.5 s target. `load` and `export` spend about 0.9 s starting up.

| Operation | Rows | Shardwire ms | Peer | Peer ms | Ratio |
|---|---|---|---|---|---|
| write | 1,000 | 53 (50-55) | DuckDB, in process | 5.3 (4.6-5.5) | 10.0 |
| read | 1,000 | 27 (25-30) | DuckDB, in process | 3.4 (3.3-3.5) | 7.9 |
| query | 1,000 | 17 (16-19) | DuckDB, in process | 6.1 (5.5-6.9) | 2.8 |
| update | 1,000 | 34 (31-40) | DuckDB, in process | 3.9 (3.7-4.3) | 8.6 |
| `shardwire export`, Parquet | 1,000 | 976 (789-994) | pyarrow, new process | 310 (239-363) | 3.1 |
| `shardwire load`, Parquet | 1,000 | 969 (933-990) | DuckDB, new process | 300 (266-363) | 3.2 |
| `shardwire export`, CSV | 1,000 | 890 (771-996) | DuckDB, new process | 420 (416-519) | 2.1 |
| `shardwire load`, CSV | 1,000 | 1097 (925-1106) | DuckDB, new process | 383 (382-418) | 2.9 |
| `shardwire export`, Arrow | 1,000 | 822 (745-891) | pyarrow, new process | 213 (198-268) | 3.9 |
| `shardwire load`, Arrow | 1,000 | 959 (871-970) | DuckDB, new process | 491 (430-568) | 2.0 |
| `shardwire ls` | 1,000 | 214 (194-227) | `import pyarrow` | 226 (213-241) | 0.9 |
| gateway | 1,000 | 58 (58-63) | Flight server, in process | 9.7 (8.6-9.8) | 6.0 |
| write | 5,000,000 | 322 (318-367) | DuckDB, in process | 67 (61-88) | 4.8 |
| read | 5,000,000 | 252 (218-271) | DuckDB, in process | 36 (33-38) | 6.9 |
| query | 5,000,000 | 56 (56-90) | DuckDB, in process | 7.9 (7.9-8.3) | 7.1 |
| update | 5,000,000 | 154 (154-170) | DuckDB, in process | 212 (30-269) | 0.7 |
| `shardwire export`, Parquet | 5,000,000 | 1906 (1855-1921) | pyarrow, new process | 1797 (1660-2384) | 1.1 |
| `shardwire load`, Parquet | 5,000,000 | 1921 (1748-1972) | DuckDB, new process | 756 (603-813) | 2.5 |
| `shardwire export`, CSV | 5,000,000 | 2703 (2667-2724) | DuckDB, new process | 1453 (1433-1535) | 1.9 |
| `shardwire load`, CSV | 5,000,000 | 3465 (3145-3558) | DuckDB, new process | 2011 (1661-2148) | 1.7 |
| `shardwire export`, Arrow | 5,000,000 | 1634 (1612-1732) | pyarrow, new process | 819 (736-828) | 2.0 |
| `shardwire load`, Arrow | 5,000,000 | 2042 (2039-2082) | DuckDB, new process | 793 (735-837) | 2.6 |
| `shardwire ls` | 5,000,000 | 240 (214-252) | `import pyarrow` | 328 (328-330) | 0.7 |
| gateway | 5,000,000 | 889 (757-907) | Flight server, in process | 385 (350-591) | 2.3 |
