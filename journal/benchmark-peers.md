# Making the Flight and MPI peers strong

A speedup over a weak peer means nothing, so the peers had to match the earlier prototype
measurements (20 cores) before any comparison.

## Result

64 → 24, 6.1 GB of sensor events, no TLS, 32 cores shared with other work. The slower of two runs
after a warm-up, in seconds, scattered 30% / range. Prototype medians are in parentheses.

| Peer | 200 Mbit/s | 1 Gbit/s |
|---|---|---|
| Flight | 3.06 / 3.89 (3.07 / 3.92) | 0.68 / 0.82 (0.66 / 0.81) |
| Flight, lz4 | 1.63 / 1.98 (1.63 / 2.00) | 0.57 / 0.46 (0.52 / 0.43) |
| Flight, zstd and dictionaries | 0.91 / 1.12 (1.10 / 1.15) | 0.57 / 0.27 (0.64 / 0.26) |
| MPI | 3.08 / 3.88 (3.05 / 3.90) | 0.71 / 0.81 (0.67 / 0.81) |
| MPI, lz4 | 1.67 / 1.99 | 0.56 / 0.44 |
| MPI, zstd and dictionaries | 0.94 / 1.11 | 0.56 / 0.48 |

The last cell is slower than the prototype's MPI with zstd (0.33 s). The likely cause is that each
of the five senders is one single-threaded rank, while a Flight sender compresses each stream on
its own thread and borrows idle cores.

## What mattered

- **Bytes behind nulls.** In the table above, uncompressed range slices sent 457.7 MB for 443.0 MB
  of rows. The generator's `if_else` leaves the text of null strings in the buffer, and a zero-copy
  slice sends it. Shards are now compacted when they are generated.
- **Page faults.** Unshaped 8 → 3, 220 MB, uncompressed Flight, three runs: 0.61, 0.44, 0.19 s with
  default allocators; 0.59, 0.37, 0.14 s when mimalloc keeps its pages; 0.34, 0.24, 0.22 s when
  glibc does too. MPI and the zstd variants changed by no more than the noise. The settings stay.
  The first timed run is still often the slowest, so use `--warmups 2` for unshaped cases.
- **CPU per GB depends on the link rate.** Uncompressed Flight used 11.2 CPU s/GB at 200 Mbit/s and
  6.8 at 1 Gbit/s, and MPI used 10.3 and 4.7. Compare CPU costs only within one case.
- **Checking on threads was slower.** Digests of 1 GB took 5.3 s on eight threads and 0.75 s on
  one, on a loaded machine: each short Arrow call hands over the GIL. Checks use processes instead.
- **Arkouda's order** took 2.37 s against 0.79 s on 8 → 3. That is one active stream instead of
  three, as gcd(8, 3) predicts.

## Not measured

MPI ranks poll with a backoff of 20 µs to 2 ms, because 88 spinning ranks would starve each other
on 32 cores. Other message sizes than 1 MiB and zstd levels above 1 were not tried.

## The peers were still too weak on large nodes

The one-to-one case had no filter, each MPI rank filtered its whole shard, Flight was one process,
and one warm-up left Flight's allocators growing. The corrections:

- One process for each core, which counts only its own batches; dictionaries without compression;
  Polars for the gather of fixed-width columns.
- Warm-up continues until the time stops falling **and** the peak memory stops growing. Time alone
  is no test: Flight has stayed at 1.5 s for five runs before it reached 0.35 s.
- Each system is timed alone as well as alternately, and keeps its better median.
- The input files and glibc's heap use huge pages, as Shardwire's store does. Not timed by itself.

1 → 1, 16 pinned cores each, a scattered 30% of 10 GB, TLS except for MPI, on an otherwise idle
32-vCPU machine, at 1121c77 (0.2.0's transfer). Seconds:

| System | First run | Alone | Alternating |
|---|---|---|---|
| Shardwire | 1.76 | 1.42, 1.39, 1.38 | 1.71, 1.48, 1.38 |
| Flight, dictionaries | 2.14 | 0.56, 0.68, 0.74 | |
| Flight, dictionaries and Polars | | 0.57, 0.60, 0.58 | 0.64, 0.60, 0.60 |
| MPI, dictionaries | 1.26 | 0.44, 0.39, 0.40 | 0.41, 0.35, 0.37 |
| MPI, dictionaries and Polars | | 0.48, 0.49, 0.47 | |

So 0.2.0 was 0.42x Flight and 0.26x MPI. At 10 Gbit/s it took 1.50 s, at 46% of the link, against
1.05 s for Flight with zstd and 1.11 s with LZ4 (one or two runs each).
