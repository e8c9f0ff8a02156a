# Wire codecs

## Problem

On a slow link, time is bytes. Arrow IPC with zstd(1) sends 28 bytes for a sensor row, and the
per-column entropy is 15.0. The codec must find that from the data, and cost little where there is
nothing to find.

## Decision

One tANS coder in Numba works on the stored streams, whatever their column type. An effort is
mainly a threshold: the bits per value that a pass must save. zstd runs only on streams in which a
rolling hash or two probes find repeated sequences.

Times are CPU time on a machine at load averages of 80 to 160, and vary by up to 2x between runs.

## Each lever

One chunk of 49,000 rows from a 7.5% slice of the sensor table; it takes about 26.5 bytes a row as
stored.

| Settings | Bytes a row | Gain |
|---|---|---|
| Threshold of 5.7 bits (deltas and offsets) | 22.36 | |
| Threshold of 2 bits (adds text and float exponents) | 17.16 | 5.20 |
| Threshold of 0.05 bits (A) | 16.58 | 0.58 |
| A without zstd (the `site` dictionary) | 16.94 | -0.36 |
| A with planes only | 15.91 | 0.67 |
| A with keyed prediction only | 15.27 | 1.31 |

Keyed prediction goes below the per-column entropy, because it finds that `site` and `value` depend
on `sensor_id`. It also gains on real data that it was not designed on: see nycflights below, where
effort 4 adds it and a higher zstd level.

## Tables not tuned on

Bytes a row at 30%, from the first version of the codec.

| Table | IPC zstd(1) | Effort 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| incompressible | 68.0 | 67.9 | 67.9 | 67.8 | 67.8 |
| wide | 448.5 | 291.2 | 232.2 | 230.8 | 230.7 |
| text | 134.1 | 332.3 | 128.8 | 123.3 | 119.9 |
| high-entropy | 67.0 | 83.9 | 67.8 | 59.7 | 59.7 |
| nulls | 13.5 | 16.6 | 10.6 | 10.5 | 10.4 |
| skewed | 24.6 | 51.3 | 21.3 | 20.3 | 19.7 |
| nycflights | 34.4 | 20.5 | 16.0 | 14.6 | 13.1 |

Effort 1 leaves free text alone, since zstd costs 5 to 8 s/GB on it. Level 6 costs 27 s/GB.

## What failed

A test of 23 single columns against IPC with zstd(1) found four on which the first version lost:

| Column | First version, bytes | IPC | Fix |
|---|---|---|---|
| float32 widened to float64 | 208,517 | 137,808 | Divide by the common factor |
| Integers with 32 low zero bits | 195,079 | 106,448 | The same |
| Integers with period 5,000 | 63,814 | 15,176 | Two probes over the whole stream |
| Strings with period 2,000 | 480,144 | 113,424 | The same |

All 23 are now at most 3% above IPC at efforts 3 and 4; effort 2 may add 2 bits a row.

zstd as a Huffman coder (`hash_log=6, min_match=7`) took 10.5 to 15.7 ns a row to encode the
`message` suffixes and 5.2 to 6.3 to decode them. tANS took about 17 and 11. It was not adopted,
because it needs a Python call and a GIL release per stream. It remains the clearest way to make
effort 2 cheaper on narrow tables.

Transposing text into planes string by string took 15.0 ns a string. Going plane by plane over a
shrinking list of strings, with no branch on their lengths, takes 7.4.

Fuzzing found one defect: an integer block with a nonzero exponent passed validation, and then
failed in a gather. A run with 60 seeds (121,500 mutated blocks and 266,400 mutated payloads, each
next to a guard page) found no others.

## Second round: words and a prefix code

Free text tied with Flight: zstd level 6 saved 10% of the bytes for 20 to 25 CPU s/GB. At effort 2,
tANS and its symbol counts took 44% of compression and 63% of decompression of the sensor table.

Both versions ran in one process and alternated chunk by chunk, while other cores were busy. Cells
are 0.1.0 → now, for 30% slices. CPU is seconds per logical GB.

| Table, effort | Bytes a row | Compress | Decompress |
|---|---|---|---|
| events, 1 | 22.60 → 22.61 | 0.35 → 0.30 | 0.12 → 0.12 |
| events, 2 | 17.05 → 17.09 | 0.65 → 0.50 | 0.34 → 0.28 |
| events, 3 | 15.70 → 15.63 | 1.14 → 0.99 | 0.64 → 0.59 |
| events, 4 | 14.39 → 14.35 | 1.66 → 1.54 | 0.69 → 0.66 |
| text, 2 | 128.8 → 89.8 | 6.1 → 7.2 | 1.2 → 1.6 |
| text, 4 | 119.8 → 89.9 | 24.4 → 7.0 | 1.2 → 1.3 |
| skewed, 4 | 19.9 → 15.3 | 14.3 → 4.3 | 1.5 → 1.4 |
| nulls, 4 | 10.4 → 9.7 | 2.6 → 1.2 | 0.25 → 0.30 |

- **Tokens** account for the last four rows. zstd is tried as well only if sequences of tokens
  repeat, as in logs. The generated text has independent words, which is this mode's best case. Real
  prose, source code and log lines were only checked to stay within the size test's bound.
- Interning the tokens first took 69% of their time, in cache misses. Hashing 128 at a time, loading
  their slots together and using 32-bit slots took effort 4 from 9.1 to 6.0 s/GB on 5,400-row chunks.
- **The prefix code** encodes a symbol in 8 instructions, against 19 for tANS. On the high-entropy
  table, effort 2 went from 0.99 to 0.68 s/GB. Decoding was expected to be twice as fast too, and is
  not: other runs showed no gain at all. Both decoders wait for one dependent table load per symbol.
- **One logarithm per distinct count** in the size estimate, instead of one per symbol: the
  incompressible table, which is estimated but never coded, went from 0.37 to 0.27 s/GB.

A fuzz run with 30 seeds found no defect in the new decoders.

## Sizes and costs in 0.5.0

From `python -m benchmarks.gather`. Each cell has the bytes a row, then the sender's and the receiver's additional CPU ms per logical GB
of the source, for a scattered 30% on one core of a busy AMD EPYC. Runs differed by up to 2x.

| Table | Effort 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| events | 26.6 | 17.5, 72, 58 | 17.1, 100, 59 | 15.6, 221, 152 | 14.2, 286, 160 |
| wide | 296 | 215, 98, 60 | 214, 154, 61 | 211, 272, 55 | 211, 376, 82 |
| wide-2000 | 3977 | 2736, 205, 115 | 2547, 646, 150 | 2515, 809, 180 | 2514, 1484, 148 |
| metrics | 270 | 183, 123, 119 | 182, 226, 131 | 176, 314, 146 | 176, 418, 139 |
| nulls | 19.0 | 11.7, 52, 35 | 9.7, 167, 64 | 9.6, 174, 74 | 9.5, 243, 66 |
| text | 335 | 173, 342, 232 | 90, 1251, 271 | 90, 1487, 380 | 90, 1573, 305 |
| high-entropy | 87.7 | 68.1, 141, 149 | 67.8, 137, 179 | 59.8, 540, 403 | 59.8, 640, 278 |
| incompressible | 67.9 | 67.9, 126, 21 | 67.9, 166, 19 | 67.8, 156, 36 | 67.8, 189, 32 |

`python -m benchmarks.codecs` compares with Arrow, in CPU seconds per logical GB. Sensor events take
91.5 bytes a row in Arrow and 24.1 stored. IPC with zstd(1) takes 28.3, for 2.9 s/GB at the sender
and 1.2 at the receiver. Encoding from Arrow costs 0.9 s/GB at write time, and decoding 0.3.

| Scan of the slice, CPU s/GB | Shardwire | pyarrow on plain arrays |
|---|---|---|
| `avg` or `max` of every column | 0.14 | 0.46 |
| The same on a scattered half of the rows | 0.36 | 0.65 |
| Four `avg` by 1,000 groups | 0.34 | 0.13 |

Merged pieces share headers and dictionaries, so small pieces store less than their bounds:

| Bound over stored bytes | 1% of the rows | 7.5% | 30% |
|---|---|---|---|
| Sensor events, extents of 48 MiB | 1.18 | 1.03 | 1.01 |
| Sensor events, extents of 12 MiB | 1.32 | 1.12 | 1.02 |
| 202 columns, extents of 48 MiB | 1.66 | 1.08 | 1.04 |
| 202 columns, extents of 12 MiB | 2.41 | 1.46 | 1.08 |
