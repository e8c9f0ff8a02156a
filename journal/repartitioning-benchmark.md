# Partitioned pulls against Flight and Dask

**Question.** Is a partitioned and sorted pull twice as fast as Flight with Polars or DuckDB, and five
times as fast as Dask?

**Setup.** `python -m benchmarks.repartitioning --gigabytes 8` on an idle virtual machine with 32 AMD
EPYC threads. Four nodes send 30% of the rows (2.3 GB) to four, each on four pinned cores, over unshaped
links with TLS. Keys are Zipf, and rows are sorted by key and time. Times are three alternating runs.

| Peer | Its best treatment |
|---|---|
| Flight | A process for each source core filters and groups a batch with one `take`, while earlier batches are sent. One process for each receiver sorts on all its cores. Engine, dictionaries and partitions for each node are chosen by trial. |
| Dask | Workers on all 32 cores, a P2P shuffle in memory, and `sort_values` on each partition. |

Both sort unstably, and take no snapshot, checksum or second copy. DuckDB checks every keyed result.

## First version

| Seconds | Integer key | String key | Integer key, 2 onto 2 nodes of 8 cores |
|---|---|---|---|
| Plain pull | 0.69, 0.33, 0.32 | 0.47, 0.32, 0.33 | 0.40, 0.36, 0.41 |
| Partitioned | 1.15, 0.88, 0.88 | 0.87, 0.93, 0.83 | 1.00, 1.06, 1.03 |
| Also sorted | 1.22, 1.06, 1.08 | 1.16, 1.24, 1.17 | 1.13, 1.17, 1.26 |
| Flight and Polars | 1.98, 1.48, 1.18 | 2.51, 2.51, 2.71 | 1.93, 1.96, 1.95 |
| Flight and DuckDB, best of two trials | 2.61 | 3.41 | |
| Dask | 4.66, 4.84, 4.22 | 3.62, 3.71, 3.62 | |

Flight was still getting faster after two warm-ups, so warm-ups now end only when the time is stable.

## Where the time goes

`experiments/reordering/timeline.patch` records each task. With one more task than cores, for the integer key:

| Rows in a bucket | Sorted pull, s | Staging, s | Sorting, s | A bucket's fetch: ms, CPU ms | Its sort: ms, CPU ms |
|---|---|---|---|---|---|
| 460,000 | 1.05, 1.02, 1.05 | 0.46 | 0.50 | 66, 15 | 76, 59 |
| 230,000 | 1.13, 1.05, 1.08 | 0.41 | 0.57 | 59, 8 | 28, 22 |
| 115,000 | 1.31, 1.29, 1.31 | 0.46 | 0.77 | 50, 6 | 15, 11 |

- A fetch takes 50 ms or more whatever its size: three calls in turn, each to a node whose cores are
  sorting. The CPU time alone would allow a second phase of about 0.3 s.
- Half of the splits start in the last 100 ms before the final one, because a stripe is split only once
  it is complete. Staging therefore ends about 0.2 s after a plain pull's stream would.
- Half-size buckets sort at 106 instead of 152 ns a row, but that is lost to the fetches.

## Final version

It has four more tasks than cores. Dask was not run again.

| Seconds | Integer key | String key |
|---|---|---|
| Plain pull | 0.31, 0.26, 0.28 | |
| Partitioned | 0.79, 0.84, 0.81 | |
| Also sorted | 0.99, 0.97, 1.02 | 1.12, 1.22, 1.11 |
| The same with 260,000 rows a bucket and eight more tasks than cores (rejected) | 1.04, 0.98, 1.07 | |
| Flight and Polars | 1.20, 1.25, 1.25 | 2.81, 2.75, 2.79 |

| Target | Integer key | String key |
|---|---|---|
| 2x Flight | **1.26x, missed** | 2.5x |
| 5x Dask, first version | **4.3x, missed** | **3.1x, missed** |
| Partitioned in at most 2.5x a plain pull | **2.9x, missed** | **2.7x in the first version, missed** |
| Sorted in at most 4x | 3.6x | 3.6x in the first version; 4.0x over the plain pull above |
| At most 1.3x the source's CPU time | 1.09x | 1.15x |

We expected more tasks to hide the fetches. They did not: the second phase still takes 0.51 s. So the
cause of its idle time is unknown. Tasks that share a process also share its core, and the node with
the most rows may end late; neither was measured. For the integer key, the destination uses 10.9 CPU
seconds, as many as Flight's receivers. Even on fully used cores that is 0.68 s, so 2x also needs less work.
