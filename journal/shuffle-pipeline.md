# Where a partitioned pull's time goes

**Problem.** A sorted pull was 1.26x as fast as Flight with Polars, where the target is 2x. Its second
phase seemed to wait for serial fetches. On 24 real machines it took 56 s where a plain pull takes 7, and
the heaps of the bulk processes made the kernel kill a worker. [The protocol](shuffle-protocol.md) and
[the benchmark](repartitioning-benchmark.md) have the earlier state.

**Result.** The waiting was not the limit on one machine: the destination's CPU time is. The changes
below fix the slow node, the memory and the load on the worker, but **2x is still missed**.

## The profile

`experiments/reordering/timeline/run.py 4 4 8 plain sort` on an idle Zen 3 machine, before the changes:
22 million rows from 4 onto 4 nodes of 4 cores, in 0.95 s. The 32 cores are threads of 16 physical ones.

| Phase | First start, ms | 50% / 90% / last done | Busy cores of 16 | CPU s | The others wait for |
|---|---|---|---|---|---|
| Count, sample, plan | 0 | 83 | 0 to 1 | | Round trips. The sample adds 25 to 45 ms. |
| Receive | 83 | 278 / 361 / 374 | 5 to 9 | 1.7 | The source, which needs 3.1 CPU s |
| Split | 193 | 427 / 479 / 514 | 15 | 2.5 | At first, whole chunks of 10 MB |
| Record the buckets | 514 | 527 | 2 | | The catalog |
| Exchange | 527 | 683 / 857 / 891 | 8 to 13 | 1.7 | Its first 100 ms: the worker's GIL |
| Sort | 587 | 815 / 908 / 937 | 15 | 3.3 | The last nodes end 36 ms after the first |

The destination uses 10.4 CPU s, of which 1.2 are not attributed. That is 0.65 s on 16 cores. With the
0.1 s that no core can use, **this design's limit is 0.75 s, or 1.65x Flight**. Flight's receivers use as
much CPU time, and its senders 8.4 s where ours use 3.6.

| Kernel, ns a row | Alone | In 16 processes | The same with 115,000 rows a call |
|---|---|---|---|
| Split | 77 | 129 | 117 |
| Sort and validation | 92 | 124 | 91 |

No part is large. Of the split's 129 ns, the three string columns take 43, the seven others 32, the keys
31 and the verified copies 18. NumPy's sort takes 18 without AVX-512.

## Scatter at the source

Calculated from those costs, and not built. The source would split what it gathers: 3.1 + 2.5 CPU s, or
**1.8x** a plain pull where the target is 1.3x. It saves the exchange, so the pull would take 0.1 s, 0.35 s
for the source and 0.22 s for the sorts: 0.67 s, or 1.9x Flight. So neither design meets both targets. Where
links are the limit it would halve the time, but it connects all pairs, and a lost receiver makes every
sender read its rows again.

## Changes

| Change | Its own gain |
|---|---|
| A batch's fragments replace its extents in the ledger, and a full batch is split before its stripe is complete | It deletes the second record of staged rows. None in the benchmark, whose stripes are one batch each. |
| One request to each node for several buckets, all at once, into free memory of the store. One sort for each core. | The worker's tasks for the buckets took 0.35 CPU s, and now take 0.2. The wall time did not change. |
| A large chunk is reported as soon as it is verified | None that the noise showed. The first split still starts 100 ms after the first request. |
| One arena in a bulk process, trimmed when idle | 159 to 244 MB a process became 108 to 145, and 65 to 77 after the trim. |
| Short suffixes travel inside their word | 1 to 2 ns a row in each step, near the noise. |
| Helpers take a slow node's staged stripes, and then its buckets | See below. |
| The sample has each row's stored text | A partition of large rows is refused before rows move. |

`experiments/reordering/faults.py` sorts 6 million rows from 4 onto 4 nodes with links of 100 Mbit/s. All
share four cores of a busy machine. Takeover on and off ran one after the other, and did not alternate.

| Case | Seconds |
|---|---|
| No fault | 3.9, 4.1, 4.5 |
| One receiver at 20 Mbit/s, without takeover | 19.3, 19.4, 22.8, of which staging took 8.6 to 8.9 |
| The same with takeover | 7.9, 10.6, 13.4, of which staging took 2.4 to 2.6. A plain pull takes 2.9. |
| The same, and a moved bucket's fetch is aborted | 6.4 to 15.3 in seven runs. No gain is visible. |
| A receiver's bulk processes run a tenth of the time | 9.5, 13.4, 20.2. Its link hides that while it stages, so it keeps its buckets. |
| A receiver is wiped at 90% | **Adds 2.3, 3.4, 3.1**: 0.9 to detect, 0.9 to stage again and 0.8 to sort |
| Small queries at the destination, p50 / p99 | 18 / 58 ms beside a sorted pull, and 16 / 34 ms beside a plain one, in one run each |

With takeover, all nodes still wait for the fragments that the slow one did stage. One later
[run on 80 machines](where-time-goes.md), with cold processes, showed no gain for each byte.

Buckets move only from a node that lost over a quarter of its staging. By rates alone, the owner of a
hot key looks slow too, and its partition would be spread over nodes at the commit. With `colocate_with`
they never move.

## What did not work

- **Parallel fetches turned on compression.** Sorts delay the readers, which a sender takes for a busy
  link. Together with a trim of the heap after 5 s, the benchmark went from 1.0 to 1.3 s and from 10.9 to
  13.6 CPU s. The exchange now compresses only if the link is slower than the sorts, which took the
  destination from 5.0 to 3.9 CPU s on four cores. Faulting the heap in again had cost another fifth.
- **Buckets of 230,000 rows** sort a tenth faster, and lose that to twice the tasks.
- **A larger pad for the heap** removed nearly all page faults, and gained nothing.
- **A scalar boundary search** took 18.6 ns instead of 7.1, because LLVM made its comparisons branches.
  With sign masks it took 6.8, and 2 more for the rank in the key. That version
  is in `experiments/reordering/scalar_boundary_search.patch`.

## Not done

- The reservation is still 3.5 to 4.2 copies. Room for a lost node's staged rows is a third of a copy on
  four nodes. Without it, a loss after the commit cannot be repaired on full nodes.
- Key sets keep their own store. Staged rows turned out to be ledger entries, not versions, so there is
  no mechanism to share, and the stored key sets of 0.5.0 would need a migration.
