# Pulls that partition and sort

**Problem.** Parts, stripes, the ledger and failover all assume that a row's index is its rank in
source order. A keyed pull must give each row another index, reserve memory before it knows the keys,
survive the loss of any node in any phase, and add at most 30% to the CPU time of a shared source.

**Decision.** The destination reorders. One order, (partition, sort keys, rank), is cut into buckets by
a sample. Nodes stage an ordinary pull as fragments, and one core builds each bucket. The staged and the
output stripes are in one plan, so the coordinator's holdings, failover, copies, assembly and commit
apply to both. The coordinator gained one command, `MeasureBuckets`.

[A later entry](shuffle-pipeline.md) changes the staging, the exchange and the limits for slow nodes and large rows.

Unless stated otherwise, figures are medians of five runs of 8 million sensor events (707 MB, 192 MB
stored), from 2 nodes onto 2 with one copy and TLS. All four nodes shared four cores of a busy machine,
so times there are ratios of CPU time. [The performance page](../docs/performance.md) has the peers.

## Where to reorder

| Option | Source CPU over a plain pull (0.52 s) | Verdict |
|---|---|---|
| Scatter at the source | Splitting took 0.75 s (integer key) and 0.98 s (string key, sorted): 2.4x to 2.9x | Estimated from the same kernel on the destination. At 7.5% of the rows it would be about 1.4x. It saves one network pass, but connects M × N pairs, and a lost receiver makes every sender read all its rows again. |
| An exact count for each partition at the source | Decoding and assigning the keys took 0.09 s to 0.38 s: 1.2x to 1.7x | Estimated likewise. It gives one exact plan, but a global sort needs a sample and then the count. |
| A sample of the key columns (kept) | 1.06x to 1.10x; 1.18x to 1.21x at 7.5% | It adds 20 to 35 ms before the plan. Sizes are estimates, and the exact row counts need a second record, about 8 ms. |

The sample reads only the key blocks. Sampling whole rows would have shown the growth from reordering
directly, but verifies every block a second time. Block headers give that estimate instead.

## What is staged

| Option | Cost |
|---|---|
| One extent, clustered by partition | A checksum covers a whole block, so each of P requests verifies all of it. Not built. |
| One gather for each node | 6 to 9 times the gather for 24 nodes, in an earlier prototype. |
| One small extent for each bucket, all in one object (kept) | It travels as stored. With B buckets and as many batches there are B² fragments, so buckets grow with the square root of the slice, up to 2,048. By calculation, 3 TB then has buckets of 15 million rows and fragments of 170 KB. |

A first proposal split a large partition again on its holder, and sorted the ranges in parallel. That is
a third encoding of each row and a second code path. With buckets, a hot key, a global sort and an
unsorted partition differ only in their boundaries. The rank in a boundary divides runs of equal keys.

A stripe is staged atomically, and its received extents are freed once it is split. So the ledger needed
only a callback, and a restart repeats the split of the stripes in progress.

## Results

| Pull | Seconds | Over plain | Destination CPU s | At 7.5% of 16 million rows, over plain |
|---|---|---|---|---|
| Plain | 0.26 | | 0.38 | 0.15 s |
| Partitioned | 0.78 (worst 0.85) | 3.0x | 2.19 | 1.9x |
| Also sorted, integer key | 0.97 (1.07) | 3.7x | 2.93 | 2.1x |
| Also sorted, string key | 1.05 (1.09) | 4.0x | 3.14 | 2.1x |
| Sorted globally by a float | 1.13 (1.20) | 4.3x | 3.50 | |

The two encodings are most of it: the split took 0.75 s and the merge or sort 0.55 to 1.1 s. Receiving
and sending fragments took 0.11 s, validating the output 0.06 s, and the worker's calls 0.15 s.
Keeping fragments as extents would save the merge of an unsorted pull, but would leave extents of
30,000 rows for compaction to merge later. Not built.

The next figures are 6 million rows, partitioned and sorted from 4 onto 4, on links of 100 Mbit/s.

| Change or fault | Result |
|---|---|
| One more task than cores; three more; six more (four kept) | The second phase took 2.5 to 2.6 s; 2.2 to 2.5 s; 2.2 to 2.3 s. Staging took 1.9 s. On unshaped links, this and buckets of half the size changed nothing that the noise allowed us to see. |
| A receiver is wiped at 90%; the coordinator at 85%; a receiver is isolated at 85 to 90% | 4.6 s became 6.9, 7.3, and 7.2 to 8.0 s, in single runs. One second is detection, and three nodes repeat a quarter of the work. |
| The link between two receivers is cut throughout | 18 s. Their buckets move after requests time out, and some need a further holder, which takes 10 s. |

The exchange first had its own raw stream. It now sends a node's fragments as one object through the
chunk writer, for its compression, receive windows and detection of corruption. That gain was not
measured by itself.

## Memory

Reserved and used bytes over the stored size of one copy, for 200 MB tables onto four nodes with two
copies, in single runs. The peak of used bytes was polled.

| Table | 16 partitions, sorted | 256 partitions | 5% of the rows, sorted |
|---|---|---|---|
| events | 3.7, 3.0 | 4.9, 3.4 | 5.4, 3.2 |
| wide | 4.1, 3.3 | 7.0, 4.8 | 7.2, 3.7 |
| text | 3.5, 3.0 | 3.8, 3.1 | 4.3, 3.0 |
| metrics | 3.6, 2.9 | 5.4, 3.7 | 5.6, 3.2 |
| lists | 4.2, 3.0 | 4.4, 3.1 | 4.9, 3.0 |

A third of a copy is the room for a lost node. The rest of the excess is each small bucket's sampling
error, headers and margins.

## What was wrong at first

| Found by | Defect | Change |
|---|---|---|
| Simulation, 54 of 1,500 seeds with the next row | A staged stripe's second holder reserved nothing, and used the memory of copies that did not exist yet. It then kept those rows, and replication never ended. | A node frees another's staged rows once they are not needed, and only faults move stripes. |
| Simulation | A node whose only buckets were empty left the plan, and kept its reservation. | Every live node has a reservation. |
| Seed 141 | After the commit, the survivor of two full nodes could not rebuild the other's partitions. | Each node reserves the largest share that it holds for one other owner. The peak is 1 / (N − 1) of a copy above `replicas + 1`. |
| A test | A plain pull that replaced a sorted array of the same snapshot reused all its rows, in sorted order. | A reordered array is never a base. |
| Chaos | A slice whose columns were all computed failed its sample. | |
| Chaos, `stall_timeout=0.5` | A destination worker drew the sample, without progress reports or a relay. | The coordinator polls the source as it does for the count. |
| The table above | Reservations reached 27 times the stored size, because each node reserved a task of four buckets of 64 MB. | Buckets have at most 16 MB stored, a batch at most one stripe, and the first 128 MiB of tasks are outside the budget, like other working memory. |
| Reading | Colocation followed a shard's owner, which repair and drains do not change. | The manifests decide. |

## Limits

- The sample counts rows, not bytes, because row sizes would need the string blocks verified again. If
  the fragments show that an owner has 25% more bytes than its rows suggest, the buckets are assigned and
  reserved again. So such a slice is refused only after staging, and its buckets can be large.
- The sample is not charged to a bandwidth cap. It is about 32,000 keys, and at most 56 MiB a shard.
- A slow node keeps its buckets, so it sets the time. Moving them would end a colocation until replication.
  `--shuffle` seeds 7835 and 12321 report "no outcome" for that reason: a slow node with a large partition
  still makes progress when the simulation's 90 s end.
- Each partition costs a task, a manifest and a share of every transition. On two nodes, 96, 300 and 1,000
  partitions took 1.1, 1.9 and 5.3 s. Requests for several buckets and manifests would lower that.
- If the source has lost rows of a lost node's share, all buckets that this node alone had are lost.
- Nothing was measured above a few gigabytes, or on separate machines.
