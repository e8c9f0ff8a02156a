# Runs on separate machines

[The figures of 0.2.0](figures-of-0.2.0.md) has the figures and the hardware. The bottlenecks have
their own entries: [page zeroing](memory-preallocation.md), [distance](distance.md),
[receivers with idle cores](many-core-receivers.md), [handshakes](handshake-pacing.md) and
[streams and windows](virtual-network-pulls.md).

## Second series: 2d7c007 on 4 vCPUs

All figures come from one build, installed from wheels into a virtual environment of Debian's Python,
and run as the `shardwire` user. The machines run no systemd and refused to raise `RLIMIT_NICE`, so
the idle scheduling class was not available. `core_count` was 1 at 700 → 300. The 64 → 24 runs used the
same network as the distance runs, at the same time, on other machines. I halved the vCPUs to afford
larger slices. The interpreter and the congestion control differ too, so the two series do not
compare builds.

| Case | 0.1.0, 8 vCPUs | 2d7c007, 4 vCPUs |
|---|---|---|
| Scattered, against Flight | 18.6 GB: 1.80 / 2.41 s, 1.3x | 58.2 GB: 4.01 / 9.17 s, 2.3x |
| Range, against Flight | 4.7 GB: 0.56 / 1.34 s, 2.4x | 14.5 GB: 1.13 / 7.41 s, 6.5x |
| 200.6 GB, visible and replicated | 33.6 and 81.3 s | 11.6 and 28.1 s |
| 100 rows at 700 → 300 | 0.56 s | 0.17 s |
| Twelve pulls at 700 → 300 | 4.1, 4.0 s | 7.3, 6.3 s |
| Append p99 beside the scattered slice | 652 / 933 ms | 331 / 300 ms |
| 40 ms without a shared link | 70, 80, 80% | 72, 71% |

Part of the better ratios is a slower Flight: its scattered rate fell from 7.7 to 6.3 GB/s and its
range rate from 3.5 to 2.0, while ours rose from 10.3 to 14.5 and from 8.4 to 12.9. All of Flight's
runs, the warm-up first:

| Streams | Scattered, s | Range, s |
|---|---|---|
| 8 | 10.91, 12.14, 9.17, 6.46 | 9.37, 7.20, 8.36, 36.88 |
| 16 | 11.37, 12.41, 27.43, 8.61 | 6.47, 7.52, 7.41, 6.99 |

I do not know the cause of its two outliers. I screened the stream count at 8 → 3 on the scattered
slice (2, 4 and 8 streams: 6.4, 5.2 and 4.4 s; on other machines 4, 8 and 16: 4.6, 4.7 and 4.0 s), and
kept the first series' codec.

### Mistakes

- I restarted the destination while the third uncapped distance run was being checked, and lost it.
- The first results for 8 → 3, 16 → 6 and 32 → 12 were lost unread with the machines. I repeated
  them on 44 new ones, the two smallest at the same time on disjoint machines.

### Not solved

- Appends miss 250 ms at p99, and so do appends and `status` at 500 ms beside twelve pulls. I did not
  profile those tails.
- Beside twelve pulls, 12 rounds of copies timed out on two machines and were retried. Replication
  ended 19 to 22 s after the start.
- At 40 ms without a shared link, two later, unchecked pulls with `replicas=1` reached 626 and
  660 MB/s. Their receivers ran steadily at 240, 240 and 300 MB/s, where sockets carried 260 to 325
  each. The rest of the gap is the start and the wait for the slowest receiver. On other machines,
  5e0628e reached 754 and 811 MB/s beside sockets at 1,090, and 553 and 595 MB/s of a 5 Gbit/s link.
- I ran the capped link with 2.4 GB first, to save time, and with 8 GB after that missed. Both sizes
  take at least 1.3 s longer than the link needs; one 2.4 GB run took 3.2 s longer.

## First series: 0.1.0 on 8 vCPUs

The clusters came from `shardwire init` and `trust`, with each directory copied to its host. The
machines run no systemd and reach no package index, so a shell started the commands of the unit file
from a copied source tree. The unit file was [tested later](systemd-deployment.md). With several nodes on a machine,
`core_count` was 1 or 2.

No machine can hold the 670 GB source table. Workers regenerate each shard, filter it with Arrow,
and hash the row ranges that each destination shard must contain. Loading took 57 s, and counting
and checking about 100 s.

The code changed during the runs, and there was no time to repeat them all on one build:

| Run | Build |
|---|---|
| 200.6 GB | 8f35ca1 |
| 64 → 24 beside Flight; one pull and 100 rows at 700 → 300 | 4c08939 with the tuner change of c16c602, and 16 streams per 8-core receiver where it now has 8 |
| Twelve pulls, other node counts, faults | 93a98c1 with 12a1df6 |
| Distance | The same, with the slot weights of bb44cca |

The three smallest clusters ran at the same time on disjoint machines.

Flight's screening run on the scattered slice gave 4.69 and 3.44 s for LZ4 with 2 and 8 streams,
and 3.05 and 2.75 s for zstd with dictionaries. Uncompressed Flight was 4x slower than that at 3 → 3.

### Failures

- `list_transfers` failed when a listed pull was rejected during the call. Fixed in bb44cca.
- After an unexpected exception, a receiver never started streaming again, and the pull ran into
  its stall timeout. A build with a misnamed method exposed it.
- My first checker run failed. I had not granted the destination the workload's arrays, so 3,108
  pulls were denied. It also reported that the source kept 278,528 bytes more than the 34 GB at its
  start. Repair had rewritten the manifests of the large array, which may explain that; I did not
  confirm it. In the second run I dropped the large array too, and usage returned to exactly 0.
- The provider lost a source machine during that second run. It ran an oracle worker, and the driver
  has no timeout for one, so the large pull of that run committed but was not checked.

### Not solved

Appends miss the latency targets, with a median of 160 to 330 ms. A `list` takes 14 to 33 ms on this
network, and an append is a chain of many such calls. I did not profile it.
