# CPU per byte, and the limit of one receiver

**Problem.** Unshaped 64 → 24 cost about 4 CPU seconds per logical GB, where the kernels account for
about 1. One sender to one receiver reached 1.3–1.8 GB/s against a target of 12. Figures are from a
shared 32-core machine, and repeats differed by up to 2x.

`perf` on a 1.7 GB slice gave, in CPU seconds: sender kernels 1.5, interpreter 0.9, operating system
0.6; receiver operating system 1.4 (0.7 of it zeroing new pages), interpreter 0.8, kernels 0.3.

| Change | Gain by itself |
|---|---|
| glibc keeps chunk buffers (`mallopt`) | Page faults per pull fell from about 43,000 on each side to about 1,500. |
| `malloc_trim` every 5 s | Failed: 111,000–164,000 sender faults. It now runs only after 30 idle seconds. |
| Freed store memory stays resident for 15–30 s, not 1–2 s | Page zeroing left the profile of a repeated pull. Before, the same 4.7 GB pull took 0.65 s and 1.40 s. |
| Blocking socket calls for whole segments | Not isolated. With the row above and cheaper replication, 4.7 → 3.1 CPU s/GB, at different slice sizes. |
| Replication adapts its effort, lands directly and pauses for queries | Not isolated. Pull plus scan went from 0.74x of Flight's speed to 0.96x, at different sizes. |

## One to one

`py-spy` showed receiver threads waiting to reacquire the GIL after `recv`, decryption and
checksums, while the GIL was held only 20–30% of the time. We count about 55 handoffs a chunk, and
infer that each wakes an idle virtual CPU. Seconds for 1.06 GB, three runs, effort 0:

| Streams | 256 KiB segments | 1 MiB | 4 MiB |
|---|---|---|---|
| 16 | 0.66–0.88 | 0.66–0.68 | 0.63–0.67 |
| 6 | 0.53–0.55 | | 0.42–0.45 |
| 3 | 0.43–0.46 | 0.38–0.42 | 0.42–0.49 |
| 1 | | 0.61–0.63 | |

We expected larger segments to remove the limit. They did not. Fewer streams help, but a range slice
needs six or more to use its holders, so the maximum went from 16 to 8. One stream costs 0.35 CPU
seconds per logical GB on each side. We concluded that 12 GB/s takes several receiving processes.
That was wrong: see [the cost of a chunk](cost-per-chunk.md).

## A 100-row pull

64 → 24 with etcd took 180 ms warm: accept 26–32, count 20–25, stream 88. Passing up to 32 pieces
through the coordinator, and not compressing tiny chunks, cut the stream phase to 54–77 ms. The rest
of it is one owner answering 24 receivers at about 2 ms each. Giving a tiny slice to one receiver
would avoid that, but would break the stated balance. With no pooled connections it took 0.8 s.
