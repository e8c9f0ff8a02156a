# Stored encodings

## Problem

A 7.5% scattered filter touches almost every cache line of the source, so a sender reads about 13
stored rows for each row it sends. The stored size therefore bounds the gather. It is also the wire
size when the CPU is the limit.

All times are CPU time on one core of a shared 32-core AMD EPYC machine at load averages of 10 to
160. The same code varied by up to 2x between runs. Sizes are exact.

## Decision

Everything is a bit-packed integer stream: values, validity, codes, offsets and text. The starting
design had byte-aligned narrow integers, at 38 bytes a row. Bit fields are just as addressable,
and need one kernel instead of one per dtype. The sensor table takes 24.1 bytes a row, against 91.5
in Arrow and 28.7 in Arrow IPC with zstd(1).

| Lever | Column | Bytes a row without | With |
|---|---|---|---|
| Frame of reference and bit packing | four integer columns | 24.0 | 8.5 |
| Linear trend (`step`) | `event_id`, `event_time` | 5.13 | 1.63 |
| Linear trend | `message` offsets | 21 bits a value | 16 |
| Decimal scaling | `value` | 8.12 | 2.23 |
| Dictionary | `site` | 21.85 | 1.67 |
| Template prefixes, with packed offsets | `message` | 33.51 | 11.01 |

The figures for packing without a trend are calculated from the columns' ranges.

| Table not tuned on | Arrow bytes a row | Stored |
|---|---|---|
| incompressible | 68.0 | 68.0 |
| wide | 1206.6 | 263.9 |
| text | 346.3 | 333.3 |
| high-entropy | 101.5 | 86.2 |
| nulls | 121.1 | 17.3 |
| skewed | 64.0 | 53.7 |
| nycflights | 161.1 | 23.5 |

Chosen by reasoning, without building the alternative:

- Null rows have no value. A filler would have to be recomputed on each gather, and would be coded
  twice on the wire. Finding a value's index by popcount costs 1.6 ns per selected row.
- Dictionary, prefix-coded and plain strings are one layout, so pieces always concatenate. Only
  floats with different exponents are decoded and encoded again.
- Gather, compress, decompress and validate each release the GIL once per chunk (plus once per
  zstd frame), however many columns it has.

## Kernel changes

Nanoseconds per value, best of 200 runs on 45,000 values.

| Change | Before | After |
|---|---|---|
| Interleaved tiles: pack 17 bits | 0.96 | 0.33 |
| Interleaved tiles: unpack 17 bits | 1.09 | 0.29 |
| Interleaved tiles: take at 7.5% (a loss) | 1.73 | 2.18 |
| Take with its loads in a separate loop | 2.18 | 0.90 |
| Float statistics with NaN in a separate loop | 1.77 | 0.09 |
| Branch-free hash and comparison of the first 32 bytes | 25.5 | 12.0 |
| Inlined `view_unaligned`: copy a span | 2.97 | 1.7 to 2.3 |

The last change was made together with the tiles and the hash, so it is part of their gains.
Without `forceinline`, the view's stride of 1 was unknown to LLVM, and each access had a multiply.

Filtering to a bitmap tile by tile, then listing the bits, took the selection at 7.5% from 0.26 to
0.15 s per delivered GB, against one scalar loop that did both.

## Wrong guesses and misses

- Gathering was expected to cost about 0.35 s/GB at 7.5%. It measured 0.7 to 1.1 under load. A
  numeric column took 3 to 4 ns a row from cache and 8 to 9 from memory, so memory access dominates.
- Scratch arrays come from malloc, which was expected to cause page faults. In a steady loop there
  were about one or fewer per chunk, with default or raised malloc thresholds.
- A cold compilation takes 70 CPU seconds, against a goal of 30. Numba optimizes each callee again
  in every caller. Six processes bring the wall time to 27 s, and a warm start takes 1.7 s,
  imports included.
- Scaling with threads could not be measured, because the machine had no idle cores.
