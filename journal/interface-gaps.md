# Gaps to pyarrow and DuckDB

`python -m benchmarks.interfaces`, four nodes with etcd, on a shared machine.

The largest ratios, 11 to 15, belong to `write` and to small reads and updates. They compare
replicated, encrypted calls with an in-process library, and take under a second. The gap that a
user waits for is `shardwire load`: 2.3 s for 1,000 rows and 6.3 s for 5 million, against 0.36 s
and 0.88 s for a new DuckDB process.

| Change | Before, s | After, s | Kept |
|---|---|---|---|
| `load` and `export` skip pandas, cffi and scipy, collect garbage less often, and start one BLAS thread. 1,000 rows, alternating | 1.90, 1.74, 2.01 | 1.27, 1.40, 1.15 | Yes |
| Decode three Parquet row groups ahead (`experiments/parallel_row_groups.patch`). 5 million rows, alternating | 4.87, 4.80, 4.48 | 5.60, 5.04, 4.77 | No |
| The gateway keeps one client per token. 1,000 rows, separate runs that also differ in handshake cost | 0.182 | 0.067, 0.059 | Yes |

Decoding was the wrong guess: alone it takes 0.7 s. A large load spends about 1.3 s on start-up,
mostly Numba's, 2.0 s decoding, encoding and uploading, and 0.85 s moving extents to their owners.
Parquet's row count could avoid the move, but would balance rows instead of bytes. That was not tried.
