# The gather kernel's CPU time

## Problem

The gather takes 85% of the CPU time of a sending [bulk process](bulk-processes.md). The goal was 1.5x
to 2x less. **It is 1.4x to 1.6x less at 30% on Intel, and about 1.3x at 7.5%.** A third to a half of that
comes from a vector width that AMD processors had already. The output is unchanged, byte for byte.

## Method

One Emerald Rapids core of a virtual machine whose other cores were busy. It has no performance
counters, so profiles are from `perf` on the clock. Separate runs differ by up to 1.5x, so
[compare.py](experiments/gather-cpu/compare.py) loads two copies of the package and alternates them
chunk by chunk. The source is 600 MB in shared memory with small pages. Extents are 12 MiB and chunks
16 MiB, and selections are random. Times are CPU ms for each logical GB of the source, as medians of
three passes. Nothing was timed on an AMD processor.

## Result

| Case | Read once | Hash only | Gather: 0.5.0 → now | Ratio (worst pass) | Sizing | Validation |
|---|---|---|---|---|---|---|
| Events 30% | 23 | 34 | 243 → 161 | 1.51 (1.45) | 15 → 12 | 20 → 16 |
| Events 7.5% | 22 | 31 | 105 → 77 | 1.36 (1.28) | 15 → 13 | 5.3 → 4.1 |
| Events 30%, runs of 500 rows | 21 | 33 | 220 → 145 | 1.52 (1.51) | 13 → 11 | 20 → 15 |
| Events 7.5%, runs of 500 rows | 22 | 34 | 104 → 74 | 1.41 (1.41) | 11 → 9 | 5.3 → 3.8 |
| Events 30%, extents of 48 MiB | 23 | 34 | 232 → 153 | 1.51 (1.51) | 15 → 11 | 18 → 15 |
| Events 0.1% | 22 | 32 | 48 → 39 | 1.23 (1.14) | 17 → 13 | |
| Events 90% | 23 | 35 | 435 → 286 | 1.52 (1.46) | 16 → 14 | 59 → 47 |
| Meters 30% | 19 | 27 | 196 → 122 | 1.60 (1.58) | 5.8 → 5.1 | 13 → 10 |
| Meters 7.5% | 17 | 26 | 88 → 64 | 1.37 (1.33) | 8.8 → 7.6 | 3.5 → 2.7 |
| 202 columns 30% | 19 | 27 | 217 → 142 | 1.53 (1.52) | 33 → 32 | 24 → 19 |
| 202 columns 7.5% | 18 | 31 | 113 → 90 | 1.26 (1.21) | 30 → 28 | 6.4 → 5.2 |
| 502 columns 30% | 21 | 35 | 305 → 234 | 1.30 (1.28) | 55 → 54 | 24 → 23 |
| High entropy 30% | 71 | 102 | 364 → 254 | 1.43 (1.37) | 9.0 → 7.9 | 37 → 32 |
| High entropy 7.5% | 69 | 103 | 219 → 165 | 1.33 (1.27) | 7.7 → 6.6 | 13 → 10 |
| Incompressible 30% | 83 | 133 | 333 → 289 | 1.15 (1.08) | 4.5 → 4.1 | 47 → 40 |
| Nulls 30% | 13 | 20 | 125 → 96 | 1.31 (1.30) | 20 → 17 | 8.3 → 6.6 |
| Text 30% | 80 | 114 | 271 → 230 | 1.18 (1.15) | 4.5 → 3.8 | 42 → 35 |

The same ratios, with both versions compiled for another processor and run on this one:

| Compiled for | Events 30%, 7.5% | Meters | 202 columns | High entropy |
|---|---|---|---|---|
| Zen 5 (512 bits) | 1.21, 1.15 | 1.27, 1.16 | 1.27, 1.10 | 1.23, 1.06 |
| Zen 3 (AVX2) | 1.30, 1.11 | 1.38, 1.16 | 1.34, 1.06 | 1.16, 1.03 |

## Roofline

Reading the source takes 23 ms, and hashing it into a copy 40 to 45. A selected field then needs at
least three scalar instructions, because plain Numba cannot emit a vector compress: load its position,
load it, store it. That loop takes 0.63 ns, or 23 ms for the eleven streams of events at 30%. The floor
is therefore about 65 ms at 30% and 48 at 7.5%, and the gather is 2.4 and 1.6 times above it. No other
part of its profile exceeds 7% at 30%.

## Each change

| Change | Its own gain |
|---|---|
| The next five together, at 256 bits | Events 1.24 and 1.09, meters 1.30 and 1.06, 202 columns 1.30 and 1.03, high entropy 1.18 and 1.06 |
| Unpack a tile to pairs of 32-bit fields | About 2.3 → 1.6 ns a selected field at 30% |
| Compute their positions once for all columns, not for each tile of each | 1.6 → 1.05 ns |
| Below one row in eight, load both words from one address, and store them side by side | 2.7 → 1.6 ns |
| Copy a span's first step outside the loop, and find a window's spans by bisection | 10% → 5.5% of the profile of events |
| Unpack string offsets once for starts and ends, and compact booleans as bitmaps | Not timed apart |
| 512-bit vectors on Intel | 1.24 → 1.40 on events at 30%, and 1.09 → 1.25 at 7.5%. The hash from memory: 5.6 → 7.2 GB/s |
| No offsets for a column without suffixes; 32-bit positions; nulls row by row below one in ten | 1.00 to 1.06 together |
| Validation checks the range of the codes in a vector loop, and then only adds lengths | 1.15 to 1.3 |

LLVM prefers 256 bits on every Intel processor. Numba has no option for one function, and fixes its
target when it is first used, so the setting applies to the whole process. A program that has used
Numba before keeps its target, and compiles its own kernels. Importing `numba.typed` is such a use: the
first version had no effect, and only the disassembly showed it.

## Rejected

The code is in [experiments/gather-cpu](experiments/gather-cpu).

| Attempt | Result |
|---|---|
| Alternate hashing and selecting, so that the prefetcher works meanwhile (`overlap.py`) | 11% less with steps of 1 KiB, 2 to 3% with a tile. A load that misses stalls the reorder buffer, and plain Numba has no prefetch instruction |
| Hash four pages at a time (`hashing_batched.py`) | 24% faster in one microbenchmark, 5 to 10% on real block sizes, and 15% slower on 2 kB blocks. It was [slower on AMD](verified-gather.md) |
| A vectorized scramble in the hash | 3 to 4% of the hash |
| Unpack to 16-bit fields | 0.93 against 1.03 ns, for a second unpacker |
| A copy shifted by half a word, so that a field needs one load | 1.5 ns at 30% and 2.1 at 7.5% |
| 32-bit intermediate values | 0.96 against 1.03 ns for selecting; not built further |
| Shifts from the address loop, 32-bit steps, no marking once all entries are used (`small_changes.patch`) | 0.98 to 1.04 |
| Chunks of 4 MiB, which fit the L2 cache | Events unchanged, high entropy 5 to 10% less, 202 columns 15% more |
| Select from large blocks while they are hashed | Not built. Extents of 2 MiB bound the gain at 18% for incompressible rows, and gain nothing on events |
| Keep the source's width and base | Not built. Ranges take 7 to 10%, and queries answer `min` and `max` from them |
| Finer checksums | Not built. Scattered rows touch nearly every unit (below), so only clustered rows would gain |

The earlier finding that extents of 48 MiB cost twice as much was noise between separate runs.

## What remains

- Text is copied twice when pieces are merged: 8% of high entropy. Writing it once needs the merge of
  dictionaries to be safe on unverified bytes.
- Merging dictionaries takes 10% at 202 columns, and 20% at 502. Sizing reads their codes too.
- `channel < 300` takes 7 ms, and the bounds of an extent 50 to 130 µs. Neither was changed.

## An earlier attempt

A, B and C of its [patch](experiments/gather-cpu/changes.patch) are part of the changes above.

### Options

- **A:** below 32 bits, unpack a tile into pairs of 32-bit fields, and select through permuted addresses.
- **B:** copy a span's first 32 bytes outside the loop, and skip the clipping of spans inside the window.
- **C:** make the trend an induction variable, which removes a vector multiplication for each row.
- **S:** raise `_MAX_DENSE_STRIDE` from 8 to 20. Not measured alone, and probably a loss at 7.5%.

One Emerald Rapids core of a shared machine, 400 MiB in extents of 12 MiB, random selections, without
sizing. The variants alternate chunk by chunk in one process. Medians of three passes, in CPU
milliseconds for each logical GB of the source, and as ratios to the old kernel:

| Case | One read | Old | A | B | C | A + B + C + S |
|---|---|---|---|---|---|---|
| Events 30% | 15 | 127 | 0.921 | 0.968 | 0.935 | 0.854 |
| Events 7.5% | 15 | 60.5 | 1.000 | 0.971 | 0.991 | 0.987 |
| Meters 30% | 13 | 127 | 0.860 | 0.995 | 0.860 | 0.829 |
| High entropy 30% | 57 | 416 | 1.004 | 0.949 | 0.986 | 0.925 |

A and C overlap. The variants compiled in 47 to 48 CPU seconds, and the old kernel in 42.6 under
another load, so the cost in compile time is unknown. LLVM emits almost only 256-bit vectors here.
Extents of 48 MiB cost 380 ms against 181 ms for 12 MiB, in separate runs on a loaded machine.

### Without enough gain

| Hash and copy from memory | GB/s |
|---|---|
| As it is | 7.9 |
| Other alignments | 7.3 to 8.4 |
| Without the copy | 8.6 |
| Touch each line of 16 KiB first (of 4 KiB) | 9.0 (8.0) |
| Touch the next 1 or 4 KiB | 7.9, 7.8 |
| Copy 16 KiB, then hash (2 KiB) | 8.4 (6.5) |

The best would save about 3% of the gather, by calculation, and was not built.

Finer checksums would let the gather skip unselected units. With independent rows at 7.5%, it could
skip 8% of units of 32 rows and 0.7% of those of 64. Only clustered rows would gain.
