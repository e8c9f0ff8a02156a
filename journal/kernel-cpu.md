# CPU time of the stored-block kernels

**Problem.** Filtering, sizing, gathering and validating took about 0.8 CPU s per logical GB of a
scattered slice. Clients lost more time in GIL handoffs than in encoding: 105 context switches a batch.

Separate runs of the same code differ by up to 1.8x on this virtual machine, even when it is nearly
idle. Both versions therefore ran in one process and alternated chunk by chunk, on a 1 GiB source for
the sensor table. Only eight other single-core benchmarks ran beside them. Cells are CPU seconds per
logical GB, 0.1.0 → now.

| Stage | events 7.5% | events 30% | wide 7.5% | wide 30% |
|---|---|---|---|---|
| Filter | 0.123 → 0.084 | 0.024 → 0.019 | 0.013 → 0.011 | 0.003 → 0.002 |
| Size | 0.092 → 0.080 | 0.020 → 0.019 | 0.60 → 0.41 | 0.13 → 0.09 |
| Gather | 0.53 → 0.44 | 0.34 → 0.30 | 1.63 → 1.27 | 0.93 → 0.79 |
| Validate | 0.026 → 0.021 | 0.030 → 0.026 | 0.14 → 0.08 | 0.14 → 0.08 |

Encoding went from 0.98 to 0.79 on events and from 2.67 to 1.82 on wide, and is unchanged on text.
Its output was byte-identical on six tables. A batch is now one kernel call each way.

## Each change

Microbenchmarks on 13-bit values, in ns per value, while other cores were busy.

| Change | Before | After | Kept |
|---|---|---|---|
| Read the source range with a vector loop before a 7.5% take from memory | 4.19 | 2.37 | Yes |
| The same at 30% | 1.88 | 1.54 | Yes |
| Unpack with a constant trip count of 32 lanes | 0.40 | 0.28 | Yes |
| Compare and pack a bitmap in one loop (before: packing alone) | 0.13 | 0.06 | Yes |
| Prefetch with one load per cache line (ns per line) | 2.4 | 5.5 | No |
| Prefetch batches of 128 instead of 512, at 7.5% | 2.22 | 2.86 | No |
| A shifted copy of each tile, so that a field needs one load: 7.5% | 1.98 | 2.60 | No |
| The same at 30% | 1.85 | 1.76 | No |
| Take and pack tile by tile, with the source's width, at 30% | 2.05 | 2.61 | No |

Profiles showed three more costs. LLVM multiplied `step * index` in every vector, until the trend
became its own variable. It used slow gather instructions to sum prefix lengths, until the loop had a
branch. And atomic reference counts on slices took 26% of a wide gather, so kernels now borrow views
of their arguments.

## Distance from the roofline

One core streams 27 GB/s. A selected row needs 320 stored bytes at 7.5% and 80 at 30%, so the memory
bound is 0.13 and 0.03 s/GB. The gather is 3 and 9 times above it. The limit is instructions: the core
retires about nine per ns, and each of a row's eleven streams needs four to ten scalar instructions
to select a value. A vector compress instruction would replace them, but plain Numba cannot emit it.

## Compilation

Numba optimizes every callee again in each caller, and `register_jitable` compiles a function once for
each set of caller options. CPU seconds in one process, while other cores were busy:

| Variant | Seconds |
|---|---|
| 0.1.0 | 82 to 95 |
| Subroutines with the options of a kernel | 90 |
| `njit(inline="always")` on 15 single-use subroutines | 77 |
| `register_jitable(inline="always")` on the same | 134 |
| The first two together, with the new reduction, grouping and wire kernels | 88 (0.1.0 beside it: 82) |
| One dispatcher per subroutine instead of equal options, and less garbage collection | 71, 69 (85, 91) |

## What went wrong

- **A borrowed view escaped.** The wire writer returned views of borrowed blocks, which the sender then
  freed. Checksums rejected those chunks, so results stayed right, but they were sent again and one
  test's pull failed every retry. The round-trip tests missed it because they kept their blocks. A test
  now drops them, and 7,456 round trips passed with `MALLOC_PERTURB_` set.
- The first `borrow_array` leaked a reference on each call, which showed only as page faults. A test
  now checks memory and reference counts.
- One call per batch made encoding slower with glibc's default thresholds (events 0.9 → 1.5 s/GB, text
  0.35 → 2.1), although it was faster with a worker's. Freeing one large untouched allocation at import
  raises the thresholds, and removed the loss.
