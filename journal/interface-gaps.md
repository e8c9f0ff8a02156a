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

## GIL handoffs and single-threaded file codecs

All figures below are for 5 million event rows (458 MB) and four nodes, on 4 or 8 pinned cores while
the machine's other cores were busy. They are single runs unless several are listed, so CPU seconds
and counts are more reliable than wall times.

Encoding the table took 0.44 s on one thread and 0.57 to 0.67 s on eight. Each release of the GIL
woke another thread, and wall time followed the count of context switches, at about 0.1 ms each.
The earlier test of parallel row groups failed because that cost hid every other.

| Change | Before | After | Kept |
|---|---|---|---|
| One kernel call per batch: `write`, 16 threads | 1.27 s, 8,000 switches | 0.41, 0.48 s, 1,700 switches | Yes |
| Parquet row groups decoded on separate threads, reading only (4 cores before, 8 after) | 0.57, 0.51 s | 0.22, 0.17 s | Yes |
| CSV parsed in chunks, reading only | 3.7, 3.1 s | 0.67, 0.64 s | Yes |
| Parquet row groups encoded in parallel and concatenated, writing only | 2.4 CPU s on one thread | 1.34, 0.70 s | Yes |
| CSV formatted in parallel, writing only | 10 CPU s on one thread | 2.2, 2.7 s | Yes |
| One gzip member per batch | 14 MB/s in total | The same work on up to 12 threads; not timed | Yes |
| `load` sizes its first extents from a low estimate of the files' size | 209 extents | Not measured by itself | Yes |
| Kernel sources hashed by one thread instead of all 16: first encoded extent | 0.84 s, 22,000 switches | 0.36 s, 850 switches | Yes |
| One thread at a time builds Arrow arrays, which releases the GIL per column: `read` of 150 MB in 202 columns | 0.86, 1.07 s | 0.49, 0.52 s | Yes |
| No import of `pyarrow.compute` or tqdm, and no garbage collection during imports | 57 + 20 + 39 ms in `-X importtime` | 0 | Yes |
| Cached kernels loaded without Numba's registries (`experiments/load_kernels_without_registries.py`) | 0.24, 0.28, 0.30 CPU s | 0.14, 0.13, 0.14 | No: it needs private names |
| CSV formatted by compute kernels (`experiments/csv_with_compute_kernels.py`), CPU s for 35 MB: events; nulls; text | 0.79; 0.08; 0.02 | 0.28; 0.13; 0.04 | No: only UTC timestamps gain |
| Row offsets of views computed only where a batch is cut (`experiments/lazy_row_offsets.patch`), CPU s for 147 MB: Polars; dictionary | 0.068; 0.022 | 0.053; 0.035 | No |
| The system allocator or jemalloc instead of mimalloc: peak memory of a 2.3 GB load | 1.38 GB | 1.31, 1.28 GB; export 50 to 65% slower | No |

pyarrow's Parquet writer cannot use threads from Python, and DuckDB's changes Arrow types. Each row
group is therefore written as its own file in memory. Its pages are appended to the output, and the
offsets in its footer are shifted. The result equals pyarrow's own file byte for byte.

A CSV chunk cannot be cut by counting quotes, because a quote inside an unquoted value is an ordinary
character. The count is only a guess. Each chunk is parsed with an extra row of nulls, which an open
quote absorbs. After a wrong cut or any error, the sequential reader starts again and skips the rows
already yielded. The same check detects a quote that the file never closes.

Peak memory for a 1.8 GB array was 1.04 GB (`load`) and 1.03 GB (`export`) in 0.1.0. With 256 MiB
pending in each stage it was 1.38 and 1.21 GB (2.3 GB array); with 128 MiB (chosen), 1.05 and
0.98 GB; with 64 MiB, 0.91 and 0.66 GB, but that is less than two of the largest extents.

What remains: start-up takes about 0.9 s, of which 0.57 s imports Numba and loads the kernels. A
load spends 0.3 s moving extents, and a stream of unknown size takes 1.35 s where a table takes 0.4.
Sending extents to a predicted owner would avoid the move. It needs a way to make a temporary
extent final in place; otherwise a wrong prediction doubles the memory that the write needs.

All changes together, with the benchmark's method on 32 otherwise idle cores. The 0.1.0 figures are
its published ones, from a shared machine, and were not alternated with these.

| Operation | 0.1.0, ms | Now, ms | Peer, ms |
|---|---|---|---|
| `write` | 953 | 334 (324-363) | 62 |
| `read` | 497 | 224 (202-224) | 53 |
| `load`, Parquet | 5,227 | 1,694 (1,408-1,756) | 620 |
| `export`, Parquet | 5,901 | 1,597 (1,550-1,606) | 2,175 |
| Gateway | 1,325 | 624 (566-665) | 332 |
