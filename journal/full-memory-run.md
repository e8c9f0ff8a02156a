# Twenty minutes of mixed load on full clusters

`python -m chaos full-memory` ran twice with each process measured, beside other tests on four cores. The fullest node of
each cluster stayed at 95 to 96% of 256 MiB; the emptiest had 88% in a shorter run. Each run made about 6,000 changes, 3,000 reads and queries and 800 pulls and refreshes.
Every result was exact, and no delete was refused. 212 and 43 appends or updates, and one pull, lacked memory.

| Median for each node | Second quarter | Last quarter | Largest change of one node |
|---|---|---|---|
| Control process, anonymous MB | 241 to 256 | 248 to 267 | 15 |
| Worker, anonymous MB | 278 to 361 | 290 to 387 | 38 |
| Worker's descriptors | 66 to 82 | 66 to 80 | 6 |
| Worker's threads | 23 to 44 | 25 to 43 | 6 |

Descriptors and threads are level. Memory is within the check's limit of a tenth and 10 MB, but still rises: a
destination's control process gains up to 1.5 MB a minute. Its live Python blocks rose by 7% in the second run, mostly
in steps, and the types that grew in the first minutes were those of cached versions. Whether that ends was not measured.

The second run refilled the narrow array 14 times, and the first 136 times. A shorter run with its seed showed why: the array was compacted, but the fullest node stayed above the 95% at which refills start.
