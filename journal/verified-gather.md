# A gather that verifies its source

**Problem.** 0.2.0 checked a block only on first use, and a gather checksummed its own output, so a
flipped bit travelled as verified. Python also touched every block of every chunk, which took 35 to
49% of the CPU time on wide tables.

**Decision.** Kernels take a table of offsets into one buffer, and hash inside the kernel. The
stored format is unchanged. docs/block-format.md has the resulting costs.

Unless stated otherwise, figures are the best of at least five runs on one core of an AMD EPYC
(Zen 5) while other cores were busy. Reading memory ran at 11 to 22 GB/s, depending on the load.

## XXH3 in plain Numba

| Variant | GB/s from the cache | From memory, as a share of a plain read |
|---|---|---|
| The `xxhash` package, one Python call a block | 80 to 110 | Not compared in one run |
| `zlib.crc32`, which would also change the format | 5 | Not compared in one run |
| Two stripes side by side, scrambled at once | 57 | 0.50 to 0.63 |
| The same, scrambled two rounds later | 63 | 0.59 to 0.73 |
| One stripe at a time, scrambled two rounds later (kept) | 59 to 67 | 0.82 to 0.91 |
| The same, alternating between two or four distant addresses | 53 to 57 | 0.36 to 0.59 |

Two stripes side by side read the even cache lines of a round and then the odd ones, which probably
defeats the prefetcher. Compiled for AVX2, the kept variant hashes 40 GB/s.

## Unpacking and packing

Nanoseconds for a tile of 2,048 fields of 13 or 14 bits.

| Variant | Unpack | Pack |
|---|---|---|
| 0.2.0: one field of each lane at a time | 309 | 628 |
| Two at a time | 166 | 290 |
| Four at a time (kept for up to 16 bits) | 111 | 173 |
| Four at a time, with `range` instead of `while` | 557 | |
| Halving passes through a scratch tile | | 316 |
| Only storing 2,048 words | 102 | |

With `range`, LLVM peeled one iteration off the loop over 32 lanes and vectorized the other 31 badly.
The packing figures are for a version that subtracted a packed trend. It had to mask each field
instead, because the wire codec packs only the low bits of its values.

Taking 30% of a tile costs 0.42 ns a value by unpacking all of it first. Direct access was slower
in every form: 1.33 ns in one scalar loop, 0.86 with vectorized addresses (kept below 12.5%), 0.82
with a loop that may use gather instructions, 0.69 with 32-bit halves and 0.59 from a copy with
paired words. Aligning the scratch tile changed unpacking by 1%.

Null rows are skipped by compacting bitmaps, which needs PEXT. The parallel-suffix form vectorized,
but is one chain of about 90 dependent instructions: 27% of the gather on the nulls table at 7.5%.
Joining halves of fields has shorter chains: 23% of a gather that was otherwise faster too. Written
with loops it did not vectorize, and took 71%.

## Order of memory accesses

| Change | Before | After |
|---|---|---|
| Verify 2 kB blocks of 16 extents in address order, not column by column | 4.3 GB/s | 13.0 |
| Copy a piece's suffixes right after its verification: share of an events gather at 7.5%, with the rest of the column loop | 22% | 9% |

Whole-byte widths and a new layout were not built. Unpacking is already limited by its stores, and
wider fields would add bytes to verify and to send. Keeping the source's width and base would save
only the range pass, 3 to 4% of the gather, and the exact statistics need that pass anyway.

## Result

CPU ms per logical GB of the source, as medians of 11 alternating passes in one process. 0.2.0 lists
the selected rows, gathers and checksums. The new call also sizes the pieces and verifies the source.

| Table, extent size | Read once | 7.5%: 0.2.0 → now | 30%: 0.2.0 → now |
|---|---|---|---|
| events, 12 MiB | 9 | 34 → 41 | 83 → 70 |
| events, 48 MiB | 11 | 37 → 50 | 94 → 95 |
| wide, 12 MiB | 10 | 77 → 54 | 149 → 95 |
| wide-2000, 12 MiB | 11 | 417 → 149 | 546 → 239 |
| metrics, 12 MiB | 12 | 54 → 42 | 121 → 89 |
| nulls, 12 MiB | 7 | 26 → 52 | 74 → 53 |
| text, 12 MiB | 33 | 25 → 48 | 78 → 90 |
| high-entropy, 12 MiB | 35 | 69 → 67 | 121 → 119 |
| high-entropy, 48 MiB | 28 | 53 → 64 | 96 → 133 |
| incompressible, 12 MiB | 37 | 57 → 63 | 139 → 115 |

An otherwise idle machine of the same type was slower: 139 to 142 for 30% of 48 MiB extents of
events in three runs, and 15 to 16 for reading them.

The blocks of a 48 MiB extent exceed the L2 cache, so they are read twice from further away. Reading
ahead in streams above 512 KiB gained 3 to 14% in three of four such cases, which is little more
than the noise, and was not kept. Hashing each part of a block as it is gathered would read it once,
but every loop would then have to be safe on corrupt input. That was not built.

## Corruption between verification and use

A chaos run flipped a bit after a batch was verified, and the decoder crashed. Rewrites and a filter's
Arrow terms now read verified private copies, and `gather_extent` verifies each block again after
reading it. `gather_chunk` verifies only before: a second pass at 60 GB/s is calculated to add 6% to
30% of the sensor table. Its window is the time that one column takes, or 512 KiB of small blocks.

Superseded in 0.4.0 by [verified copies](verified-copies.md).

## Wire effort 1

At 30% of the sensor table, effort 1 saved 3.8 bytes a row for 82 ms per source GB, and effort 2
saved 9.5 for 123. Mixing efforts 0 and 2 was therefore better than effort 1. On 2,000 columns most
of its time went to planning and to searching for repetition.

Effort 1 now tries two plans instead of eight, searches for no repetition, skips streams under 512
bytes and codes whatever saves three bits a value.

| Table | Stored bytes a row | Old effort 1 | New effort 1 | Effort 2 |
|---|---|---|---|---|
| events | 26.6 | 22.8 | 17.5 | 17.1 |
| wide-2000 | 3,977 | 3,234 | 2,736 | 2,547 |
| text | 335 | 332 | 173 | 90 |

## Compilation

All kernels compile in 122 CPU seconds with a subclass of Numba's private dispatcher, and in 127 with
the public `register_jitable`, once every option that a callee could inherit is fixed. Loading them
takes the same time. The public API was kept.

## What went wrong

- The hash was scalar, at 15 GB/s, for several commits. Its trip count was `min(address, 8)`, from
  which LLVM concluded that a vector loop would never run. Noise hid the loss in the table
  benchmarks; a microbenchmark found it. No test guards vectorization, so run `benchmarks.gather`
  after an upgrade of Numba.
- `array.view` divides and is not inlined: 6% of a gather of 2,000 columns. Hot paths use `borrow_as`.
