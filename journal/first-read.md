# A process's first read

A new process needed 0.91 s after importing pyarrow to read 1,000 rows. The target was 0.3 s.

| Part | s |
|---|---|
| Importing the client | 0.13 |
| Importing Numba | 0.25 |
| Importing the kernels' modules | 0.10 |
| Numba's registries, and loading four cached kernels | 0.40 |

Importing Numba alone misses the target, so the first read must not need it.

| Option | Verdict |
|---|---|
| Load the cached object code with llvmlite only | Depends on Numba's runtime symbols and calling convention. Not built. |
| A second decoder in NumPy | The format would be written twice. Not built. |
| Import in a background thread | A data loader that forks meanwhile inherits the import's lock. Not built. |
| The sender decodes, and sends Arrow IPC | **Chosen.** It uses the same decoder, and a client without a kernel cache compiles nothing. |

Seconds for the first and the third read of a process, without 0.15 s of imports, on loopback:

| Rows of 88 bytes | The client decodes | The nodes decode |
|---|---|---|
| 1,000 | 0.81, 0.019 | 0.049, 0.018 |
| 1 million | 0.82, 0.069 | 0.13, 0.090 |
| 5 million | 0.96, 0.19 | 0.41, 0.34 |
| 10 million | 1.20, 0.37 | 0.76, 0.66 |

On loopback the kernels pay off only after about 2.5 GB, but Arrow is 3.6 times larger, so on a slow link
they do much earlier. A budget of bytes alone is therefore wrong for one of the two. The rule: once the nodes
have decoded 64 MiB for a process, it loads the kernels when it starts another read, or when that decoding
has taken 1.5 s. A script with one read never pays, and a loop pays once, in its second large read.

The benchmark now gives 0.20 s for 1,000 rows and 0.28 s for a million.

Two imports undid the gain, and a test now lists what a first read imports:

- `pyarrow.array` imports pandas (0.3 s), and dictionary columns called it.
- A message module reached aiohttp through five others (0.3 s), within an hour of the change.
