# The baseline

Commit `ae0e64a`, tagged `baseline`, is the one on which the whole job was first measured: a
filtered pull from 64 nodes onto 24 over shaped links, checked against the oracle. It stores plain
Arrow blocks. It already has scattered replicas and adaptive zstd on the wire, so it is a harder
baseline than a first version without them.

At 200 Mbit/s, a scattered 30% of 3 GB took 1.19, 1.11 and 1.24 s, at 52–59% of the link bound and
17–18 CPU s/GB: zstd made it CPU-bound on 32 vCPUs. Alternating with it, `8b2c6d7`, the first
measured commit with encoded blocks, took 0.71, 0.43 and 0.57 s at 8.1–8.4 CPU s/GB. Memory per
logical GB, with both copies, fell from 2.00 to 0.56.

## Runs behind the 0.2.0 figures

`docs/performance.md` has the times. Each commit ran on its own fresh VM with 32 AMD EPYC vCPUs.
Except against the baseline, a case's warm-up and three runs share one start and one seed.

| Commit | Cases (seed) |
|---|---|
| `0c7cfe0` | Range, range and scattered, scattered at 50 Mbit/s, 100 rows, `replicas=1` (315015); 200 Mbit/s (674072); CPU-bound (544901); one-to-one without TLS (743409) |
| `683873b` | Incompressible (835441); one-to-one with TLS (621943); shapes (54299; 64 → 4 and 5 → 17: 642324); wide, text, high entropy (992169); nulls, skewed, nycflights (713539) |
| `45771a2` | MPI (465063; unshaped: 222897); nycflights again (551313); 40 MB shards (709163, 497523); against the baseline (619791, 137862, 826283; the baseline: 657781, 557287, 149491) |

Median seconds of each peer variant:

| Case | Peer | plain | lz4 | zstd | zstd-dict |
|---|---|---|---|---|---|
| Scattered 7.5%, 1 Gbit/s | Flight | 0.861 | 0.760 | 0.903 | 0.726 |
| Scattered 7.5%, unshaped | Flight | 0.663 | 0.649 | 0.794 | 0.659 |
| Scattered 30%, 200 Mbit/s | Flight | | | 1.958 | 1.678 |
| Scattered 30%, 1 Gbit/s | Flight | 2.530 | 2.161 | 2.488 | 2.049 |
| Scattered 30%, unshaped | Flight | 1.755 | 1.816 | 2.199 | 1.866 |
| Scattered 30%, unshaped, no TLS | MPI | 1.241 | 1.400 | 1.984 | 1.642 |
| One-to-one, 4 GB, no TLS | Flight | 0.501 | 1.209 | | 1.807 |

Two cases ran twice, and the docs show both results:

- One-to-one with TLS first ran at `0c7cfe0` with all four Flight variants. Each run needs about 10 s
  of untimed verification, so a 270 s timeout ended the case. The log's tail had Shardwire at 1.037
  and 1.107 s, and Flight at 2.7 s (plain), 3.9–4.2 (lz4), 6.4–6.8 (zstd) and 5.8–5.9 (zstd-dict).
  The repeat ran only `flight-plain` beside it, and Shardwire took 17% less time. The VM, the commit
  and the peers all differed, and the cause was not isolated.
- The process that ran nulls, skewed and nycflights had 1,102 s of vCPU wait in 179 s. No other had
  more than 140 s. nycflights varied most, so it was repeated, against `flight-zstd-dict` only.

In the shapes preset, source shards of 29, 30 and 5 MB take 0.63 to 0.64 GB per logical GB, against
0.57 for 40 MB. Which column's encoding changes was not investigated.

## Runs behind the 0.1.0 figures

| Case | 0.1.0 | 0.2.0 |
|---|---|---|
| Range; range and scattered | 6.6x; 4.8x | 7.2x; 7.3x |
| Scattered 30% at 50 and 200 Mbit/s | 1.58x, 1.04x | 1.62x, 1.49x |
| Scattered 7.5% at 1 Gbit/s and unshaped | 1.20x, 1.38x | 1.85x, 1.90x |
| Scattered 30% at 1 Gbit/s and unshaped | 1.63x, 1.81x | 2.10x, 2.24x |
| Against MPI: range; scattered 30% unshaped | 3.7x; 0.79x | 6.8x; 1.45x |
| One-to-one with and without TLS, GB/s | 2.7, 4.3 | 13.1, 13.3 |
| 100 rows, ms | 106 | 44 |

Most 0.2.0 cases use larger tables, and range and scattered uses slower links. Both reduce the share
of fixed costs, so the table overstates what the code gained.

`c434a3f` alternated with the baseline on 3 GB at 50 Mbit/s. The baseline's first run timed out.

| Slice | Source copies | `c434a3f`, s | Baseline, s |
|---|---|---|---|
| Range | 2 | 0.35, 0.36, 0.37 | 0.82, 0.80 |
| Range | 1 | 1.27, 1.28, 1.28 | 2.61, 2.61 |
| Scattered 30% | 2 | 1.16, 1.15, 1.09 | 2.15, 2.09 |
| Scattered 30% | 1 | 1.11, 1.11, 1.12 | 2.15, 2.67 |

One-to-one on 1 GB took 0.36, 0.36 and 0.32 s with TLS (Flight 0.26, 0.26, 0.24), and 0.22, 0.22 and
0.30 s without (Flight 0.16, 0.15, 0.14). 64 → 23 took 2.43, 2.33 and 2.36 s, and 2.66, 2.75 and
2.86 s with 128 KiB queues. 64 → 4 took 2.31, 2.32 and 2.33 s, and 2.36, 2.55 and 2.44 s. The
sections below have the other runs of 0.1.0.

Hardware: one otherwise idle VM, 32 vCPUs (AMD EPYC), 126 GiB, Linux 6.18; all nodes in network namespaces; etcd.
Each figure lists three runs. Each run is a fresh start with a random seed, one warm-up and one timed, verified transfer per system, alternating with the peers.
Times in s; wire in MB; cpu in CPU s per logical GB; link = share of the link bound; imb = imbalance; rep = s until replicated. T = `python -m benchmarks.transfer --runs 1`.
Where a section lists several commands, their cases ran in one process (as added presets), sharing a start and load where possible.

### baseline ae0e64a, 64->24, TLS, 6.1 GB (its candidate b816bc0 crashed at start, so baseline did NOT alternate with 7ae486b, and ran in another VM)
`T --slice range range-scattered scattered-30 --link-mbit 50 --systems shardwire flight-zstd-dict`
Seeds 684103 806552 813089; write .62 1.16 1.10 GB/s; memory 2.00 GB per logical GB.
|case|system|seconds|wire|scan|cpu|link %|imb %|rep|
|-|-|-|-|-|-|-|-|-|
|range 50|shardwire|1.707 1.358 1.428|148.5 147.8 147.7|.303 .275 .291|31.1 23.0 26.1|58 73 69|.1|4.41 3.88 4.31|
||flight-zstd-dict|4.080 4.078 4.092|121|.022 .027 .026|12.0 9.6 10.4|20|
|range-scattered 50|shardwire|.771 .788 .796|43.8 43.9 44.0|.231 .166 .276|30.4 29.4 32.4|38 37 37|.2 .2 .1|1.66 1.60 1.71|
||flight-zstd-dict|1.248 1.256 1.253|36|.016 .016 .017|13.7 13.1 13.5|19|
|scattered-30 50|shardwire|4.433 4.434 4.531|584 585 585|.780 .689 .946|24.7 25.1 26.3|88 88 86|0|14.42 14.28 15.70|
||flight-zstd-dict|3.330 3.310 3.316|477|.059 .066 .065|10.6 9.0 10.1|95 96 96|

### 7ae486b, 64->24, TLS, 6.1 GB (a single wire figure is the median)
`T --slice range range-scattered scattered-30 --link-mbit 50 --systems shardwire flight-zstd-dict`; `T --slice scattered-30 all --link-mbit 200 --systems shardwire flight-zstd-dict`
Seeds 509094 414921 736785; write 1.13 1.80 1.65 GB/s; memory 0.55.
|case|system|seconds|wire|scan|cpu|link %|imb %|rep|warm-up|
|-|-|-|-|-|-|-|-|-|-|
|range 50 (442 MB)|shardwire|.632 .605 .666|71.2|.238 .164 .143|8.5 7.3 7.3|75 79 71|.1|1.58 1.54 1.56|1.35 1.50 1.40|
||flight-zstd-dict|4.074 4.084 4.054|120.7|.022 .023 .021|9.4 9.2 9.2|
|range-scattered 50 (133 MB)|shardwire|.271 .255 .258|22.4|.106 .131 .096|14.0 13.4 13.6|55 59 58|.3 .4 .4|.60 .59 .61|.28 .27 .28|
||flight-zstd-dict|1.241 1.246 1.237|36.1|.015 .014 .012|12.9 12.3 12.2|
|scattered-30 50 (1768 MB)|shardwire|2.089 2.159 2.078|289.2|.274 .348 .273|7.1 7.3 7.0|92 90 93|.1 .1 .2|5.90 5.70 5.55|2.67 2.22 2.17|
||flight-zstd-dict|3.335 3.309 3.273|475.9|.058 .060 .062|10.5 8.8 8.9|
|scattered-30 200|shardwire|.839 .862 .898|314.8|.352 .331 .317|6.1 6.4 6.1|63 60 62|.1 .1 .2|2.08 2.03 2.12|.77 .92 .77|
||flight-zstd-dict|.987 .895 .891|475.6|.063 .053 .055|9.5 8.1 8.2|
|all 200 (5884 MB)|shardwire|1.718 1.761 1.791|942.3|.639 .645 .602|4.6 4.5 4.4|91 90 88|0|4.91 5.17 5.04|1.76 1.79 1.84|
||flight-zstd-dict|2.770 2.774 2.751|1599.4|.125 .119 .130|7.7 6.9 6.7|

### 7ae486b, 64->24, TLS, 10 GB
`T --gigabytes 10 --slice scattered-7.5 scattered-30 --link-mbit 1000 0 --systems shardwire flight-plain flight-lz4 flight-zstd-dict`; `T --gigabytes 10 --preset latency`
Seeds 609302 700184 342246; write 2.25 2.30 2.20 GB/s; memory 0.55.
|case|system|seconds|wire|scan|cpu|link %|imb %|rep|
|-|-|-|-|-|-|-|-|-|
|scattered-7.5 1000 (728 MB)|shardwire|.269 .242 .269|196.9|.217 .221 .184|5.5 5.3 5.3|24 27 24|.3 .3 .2|.61 .55 .55|
||flight-plain|.409 .380 .377|729.5|.040 .047 .041|10.1 10.3 9.7|
||flight-lz4|.344 .356 .342|374.5|.041 .042 .041|9.9 10.0 9.4|
||flight-zstd-dict|.342 .324 .307|195.4|.035 .036 .034|9.5 9.4 9.2|
|scattered-7.5 unshaped|shardwire|.208 .217 .189|216.5|.187 .200 .178|4.2 4.1 3.7||.3 .3 .2|.40 .43 .37|
||flight-plain|.303 .287 .284|729.6|.045 .043 .036|8.5 8.5 7.5|
||flight-lz4|.315 .289 .276|374.5|.040 .043 .042|9.0 8.6 7.9|
||flight-zstd-dict|.313 .323 .279|195.4|.033 .038 .035|9.2 9.3 8.1|
|scattered-30 1000 (2912 MB)|shardwire|.553 .703 .540|870.8|.441 .432 .390|3.0 3.1 3.0|52 41 54|.1|1.40 1.55 1.31|
||flight-plain|1.141 1.070 1.075|2917|.098 .102 .092|8.3 7.6 7.6|
||flight-lz4|1.008 .897 .911|1488|.089 .085 .095|7.8 7.0 7.1|
||flight-zstd-dict|.915 .853 .904|782.8|.072 .065 .066|7.8 7.4 7.4|
|scattered-30 unshaped|shardwire|.404 .409 .377|872.7|.406 .443 .421|2.6 2.6 2.4||.1|.89 .92 .84|
||flight-plain|.732 .735 .730|2917|.087 .089 .085|5.7 5.7 5.7|
||flight-lz4|.784 .749 .748|1488|.087 .095 .093|6.5 6.3 6.3|
||flight-zstd-dict|.870 .807 .806|782.6|.073 .064 .080|7.2 6.9 7.0|
|100-rows 1000|shardwire|.116 .106 .104|.2|.049 .031 .037|||28 71 199|.18 .15 .16|
||flight-plain|.049 .045 .046|.1|.011 .010 .011|

### e822710, tables, REDUCED to 16->6 and 0.4 GB, TLS, scattered-30, 50 Mbit/s (no baseline run)
`T --preset tables --nodes 16:6 --gigabytes 0.4`. Seeds 37163 424098 935438. Slices are 120 MB (skewed: 141, 93, 91 MB by seed).
|table|system|seconds|wire|scan|cpu|link %|imb %|rep|write GB/s|memory|
|-|-|-|-|-|-|-|-|-|-|-|
|wide|shardwire|.804 .844 .807|24.2|.823 .977 .900|20.9 21.8 21.6|80 76 80|0|2.07 1.95 1.95|.19 .22 .26|.59|
||flight-zstd|1.243 1.241 1.239|44.7|.037 .045 .042|18.1 16.4 16.0|
||flight-zstd-dict|.954 .955 .952|34.3|.038 .045 .044|14.0 14.3 13.8|
|text|shardwire|1.266 1.271 1.270|42.4|.095 .076 .064|34.1 35.6 36.0|89|0|3.32 3.24 3.16|.58 .84 .84|1.93|
||flight-zstd|1.269 1.271 1.269|46.6|.012 .011 .010|13.5 12.2 12.1|
||flight-zstd-dict|1.266 1.268 1.265|46.6|.013 .011 .014|12.4 12.1 12.2|
|high-entropy|shardwire|2.002 1.993 2.007|71.0|.099 .101 .090|18.5 18.2 18.0|95 95 94|0|4.83 5.12 5.04|.83 .96 .98|1.70|
||flight-zstd|2.135 2.134 2.134|79.3|.017 .015 .019|11.9 11.2 10.2|
||flight-zstd-dict|2.133 2.130 2.132|79.2|.015 .017 .014|11.0 10.6 10.2|
|nulls|shardwire|.385 .375 .386|10.3|.126 .100 .108|7.5 7.1 7.2|72 74 72|0 .1 0|.88 .88 .89|1.15 1.13 1.09|.29|
||flight-zstd|.379 .382 .379|13.8|.012 .014 .014|7.2 6.6 7.2|
||flight-zstd-dict|.504 .379 .379|13.8|.013 .015 .013|6.8 6.5 6.7|
|skewed|shardwire|1.321 .902 .922|45.1 29.7 29.0|.074 .055 .053|28.9 28.2 31.0|91 88 84|1.3 2.2 3.1|3.51 2.29 2.23|1.03 .94 .97|1.68|
||flight-zstd|1.540 1.119 1.065|55.0 36.3 35.3|.014 .010 .010|11.7 11.0 11.6|
||flight-zstd-dict|1.538 1.112 1.066|55.1 36.2 35.3|.014 .012 .012|11.3 11.4 12.0|
|nycflights|shardwire|.383 .362 .357|9.4|.108 .121 .103|7.8 7.4 7.1|66 69 70|0|.86 .84 .81|.86 .96 1.01|.30|
||flight-zstd|.703 .702 .705|25.8|.024 .024 .021|10.6 10.4 10.0|
||flight-zstd-dict|.481 .488 .484|17.7|.013 .014 .013|8.8 8.6 8.2|

### e822710, 64->24: incompressible (TLS, 2.4 GB) and MPI (no TLS, 6.1 GB) (no baseline run)
`T --preset incompressible`; `T --tls off --slice scattered-30 --link-mbit 0 --systems shardwire mpi-plain mpi-lz4 mpi-zstd-dict`; `T --tls off --slice range --link-mbit 50 --systems shardwire mpi-zstd-dict`
Seeds 392188 172979 654108. Run 1 had host contention (158 s of vCPU wait) and hit a 135 s timeout during shutdown, after all cases were verified.
Write: incompressible .67 .97 1.04 GB/s, memory 2.00; events 1.77 1.91 2.22 GB/s, memory .55.
|case|system|seconds|wire|scan|cpu|link %|imb %|rep|
|-|-|-|-|-|-|-|-|-|
|incompressible 200|shardwire|4.212 4.179 4.149|2407|.774 .519 .469|8.7 7.4 7.1|95.2 96.0 96.7|0|11.77 11.18 11.76|
||flight-plain|4.117 4.095 4.086|2408|.050 .039 .038|8.9 7.1 6.6|
|scattered-30 unshaped|shardwire|.566 .463 .453|498 523 511|.468 .345 .334|3.9 2.9 2.9||.1|1.10 .87 .92|
||mpi-plain|.663 .365 .341|1773|.084 .073 .076|5.7 3.6 3.7|
||mpi-lz4|.652 .486 .422|905|.073 .066 .084|6.6 5.6 5.2|
||mpi-zstd-dict|.659 .633 .481|476|.062 .071 .069|7.6 7.1 6.5|
|range 50|shardwire|.915 1.109 1.110|80.4 88.6 85.8|.150 .243 .187|7.7 7.5 7.0|59 53 52|.1|1.94 2.15 1.99|
||mpi-zstd-dict|4.082 4.085 4.062|120.8|.022 .035 .031|12.9 12.6 11.7|

### ef7f56d, TLS, 50 Mbit/s: range (64->24, 6.1 GB) and shapes (no baseline run)
`T --preset range`. Seeds 323104 527309 886405.
`T --preset shapes --nodes 48:24 61:23 5:17 64:4 --warmups 0 --no-scan`, with one scattered-7.5 pull as each shape's warm-up. Seeds 229036 502486 689200.
A 102 s timeout ended all three shapes runs, so 5->17 at 128 KiB and 64->4 are NOT measured. 64->23 was not attempted.
|case|system|seconds|wire|scan|cpu|link %|imb %|rep|
|-|-|-|-|-|-|-|-|-|
|range 50 (443 MB)|shardwire|.636 .602 .621|71.4|.188 .129 .128|8.9 7.2 7.5|75 79 77|.1|1.55 1.43 1.51|
||flight-zstd-dict|4.078 4.066 4.087|121.0|.024 .023 .027|9.5 9.8 9.8|
|48->24, 1 MiB (1859 MB)|shardwire|2.397 2.376 2.438|322.9||5.8 6.1 6.1|90 90 88|0|6.22 6.28 6.38|
|48->24, 128 KiB|shardwire|2.910 2.581 2.863|306.5||7.0 6.9 6.9|70 79 71|0|6.93 6.18 6.70|
|61->23, 1 MiB (1782 MB)|shardwire|2.378 2.375 2.368|310.0||7.7 7.6 7.4|91 91 92|0|6.14 6.42 6.21|
|61->23, 128 KiB|shardwire|2.855 2.761 2.669|314.3||8.3 8.1 7.7|77 80 82|0|6.78 6.90 6.63|
|5->17, 1 MiB (387 MB)|shardwire|2.729 2.672 2.869|79.3 76.4 81.5||7.3 7.4 6.8|93 91 91|.1|3.92 3.88 4.01|
