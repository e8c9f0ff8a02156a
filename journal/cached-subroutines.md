# Compiling a kernel in parts

**Problem.** The first start took 51 s on eight cores, and the target is 45. One process compiled the
gather for 43 s while the others had finished. Numba optimizes and generates code for all callees again
at each level of the call graph, and each process compiled the shared subroutines for itself.

CPU seconds on a busy Emerald Rapids core, on which that gather takes 59 to 63:

| Option | Result |
|---|---|
| The faster gather, as one kernel | 65, of which LLVM has 35 |
| Inline the group's function into the kernel | 63: LLVM saves 6 s, and Numba's inliner takes most of it |
| Loop over groups in Python | Would save about 8. Not built: a query would release the GIL for each extent |
| Skip the subroutines' machine code, or their reference counts | Needs private interfaces |
| **Cache large subroutines, and compile them first, in all processes** | The same total, but the kernel's own step is 10 |

A `cached_subroutine` has fixed types and its own cache entry, whose bitcode Numba links into the
caller. A caller that needs one waits for its file lock. It has a subroutine's options, not a kernel's,
because Numba compiles a small callee once for each set of its callers' options.

[cold_start.py](experiments/gather-cpu/cold_start.py) runs eight compilers on three cores, and estimates
the time on eight from their CPU times. It was not measured on eight real cores.

| | Estimate for eight busy cores, s | CPU s |
|---|---|---|
| Before, where the first start took 51 s | 70 | 360 |
| With cached subroutines | 45 | 299 |
| Later, with more kernels for sorting and nested types | 51 | 315 |

Scaled like the first row, the last is 37 s. Each row is one run.

**Limits.** Each process still compiles the small subroutines of its parts. A
contiguous array does not match `Words3D` inside a named tuple, hence two slices `[::1]`.
