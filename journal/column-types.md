# Column types on the existing block kinds

One float16, duration, time, UUID, fixed-size binary, null or vector column made a write fail. A new
block kind would need a branch in the gather, size, validation, wire, filter and grouping kernels,
so each type maps onto an existing kind.

| Type | Stored as | Rejected without building it |
|---|---|---|
| duration, time | Signed | |
| null | Boolean with no values | |
| float16 | uint16 bit patterns | float32 blocks: the float kernels would apply, at twice the bytes |
| UUID | String | Two 64-bit limbs: the limb order is not the byte order, so comparisons and extremes would need new kernels |
| Fixed-size binary, vector | String | One stream per element: a gather would touch 768 cache lines for a row that spans 48 |

A vector with a null element carries its elements' bitmap in its own string. A flag per block was
the alternative, but a gather concatenates rows of different blocks without reading them.

The statistics of a float16 block bound bit patterns, not values. The simplifier turns each value
range into at most two ranges of patterns, one per sign, so the filter kernel and the manifest
bounds both work unchanged. Aggregates decode the column. A key with a zero is repeated for each
sign, which doubles per column; hence the limit of two float16 key columns.

A UUID has its own kind in expressions. As plain binary, `id = '550e8400-...'` would compare 16
bytes with 36 and select nothing, without an error.

## Measurements

GB of selected Arrow values per CPU second of one thread, best of 5, on 32 blocks of random values.
The machine was shared and loaded. The gather includes verification of the source blocks.

| Type | Stored / Arrow bytes | Encode | Decode | Gather 1% | 10% | 50% | 90% |
|---|---|---|---|---|---|---|---|
| float32 | 1.0002 | 5.72 | 6.10 | 0.09 | 0.66 | 1.77 | 2.50 |
| 768 float32 | 1.0001 | 4.13 | 13.67 | 0.23 | 1.79 | 6.54 | 7.28 |
| 3 float32 | 1.0005 | 0.81 | 1.68 | 0.15 | 0.85 | 1.78 | 2.55 |
| decimal128 | 1.0002 | 5.45 | 4.61 | 0.17 | 1.06 | 2.85 | 3.96 |
| UUID | 1.0004 | 1.23 | 3.30 | 0.15 | 0.97 | 2.58 | 3.46 |
| int16 | 1.0013 | 2.76 | 3.42 | 0.07 | 0.53 | 1.12 | 1.28 |
| float16 | 1.0013 | 3.17 | 3.72 | 0.06 | 0.52 | 1.26 | 1.42 |

## Wire compression

The wire codecs saw a vector as text, in which the exponent bytes are mixed with random ones. The
strided mode codes each byte position modulo 8 separately. Share of the size for normally
distributed float32 values, and GB per CPU second of one run:

| Values | Effort 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| As a column | 0.831, 1.46 | 0.831, 1.12 | 0.831, 1.13 | 0.830, 0.91 |
| Vectors of 768, as text | 1.000 | 1.000 | 0.928 | 0.925 |
| Vectors of 768, strided | 0.834, 1.95 | 0.834, 2.00 | 0.834, 1.83 | 0.832, 1.19 |

A block with a null element has unequal lengths, and is still coded as text.

## What the mapping costs

- Short values encode at the speed of strings: a UUID 4.4 times slower than a decimal128.
- A null vector has 4 logical bytes, but its full size in Arrow. Streaming a million 768-float
  vectors, 99% null, raised a client's peak memory from 1.5 to 3.4 GB. Readers now size their
  prefetch by the full size, and the same read stays below the earlier peak.
