# Runs on separate machines

[docs/performance.md](../docs/performance.md) has the figures and the hardware. The bottlenecks have
their own entries: [page zeroing](memory-preallocation.md), [distance](distance.md),
[receivers with idle cores](many-core-receivers.md) and [handshakes](handshake-pacing.md).

## Method

The clusters came from `shardwire init` and `trust`, with each directory copied to its host. The
machines run no systemd and reach no package index, so a shell started the commands of the unit file
from a copied source tree. The unit file itself is untested. With several nodes on a machine,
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

## Failures

- `list_transfers` failed when a listed pull was rejected during the call. Fixed in bb44cca.
- After an unexpected exception, a receiver never started streaming again, and the pull ran into
  its stall timeout. A build with a misnamed method exposed it.
- My first checker run failed. I had not granted the destination the workload's arrays, so 3,108
  pulls were denied. It also reported that the source kept 278,528 bytes more than the 34 GB at its
  start. Repair had rewritten the manifests of the large array, which may explain that; I did not
  confirm it. In the second run I dropped the large array too, and usage returned to exactly 0.
- The provider lost a source machine during that second run. It ran an oracle worker, and the driver
  has no timeout for one, so the large pull of that run committed but was not checked.

## Not solved

Appends miss the latency targets, with a median of 160 to 330 ms. A `list` takes 14 to 33 ms on this
network, and an append is a chain of many such calls. I did not profile it.
