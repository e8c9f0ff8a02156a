# What a byte costs a sender

## Problem

After [streams](streams.md), a pull of 30% of 6 GB was 1.25 to 1.4 times as fast as Arrow Flight, and
one of 7.5% about as fast. The sender's cores were the limit, and 16 gained little over 8.

Unless noted, the machine is an idle Zen 3 VM with 32 virtual CPUs and AVX2. The scripts are in
[experiments/streams](experiments/streams): `kernels.py` alternates two versions chunk by chunk, and
`traced_pulls.py` alternates variants of one pull. Its times are medians of five.

## Where the time goes

CPU seconds for each logical GB of the slice: events, 30%, 16 + 16 cores, from `perf` during eight pulls.
The floor is that stage's fastest loop on a whole core, times the bytes that it must process.

| Sender | Seconds | Floor | Receiver | Seconds |
|---|---|---|---|---|
| Kernels: count, verification, gather | 0.65 | 0.06 to verify, and 0.07 to select | Validation | 0.08 |
| AES-GCM | 0.13 | | AES-GCM | 0.13 |
| Linux: TCP, with both ends of the virtual link | 0.20 | | Linux | 0.13 |
| Python in bulk processes | 0.13 | | Python in bulk processes | 0.11 |
| The worker | 0.05 | | The worker | 0.08 |
| Sum | 1.16 | | Sum | 0.54 |

Within the gather, hashing has 25% at a share of 30%, and 48% at 7.5%. Selecting fields has 19%, and no
other part exceeds 7%.

**Why 16 cores gain little.** There are two causes.

- The virtual CPUs behave like hyperthreads. A loop whose data stays in the first cache takes 1.7 to 2.1
  times as long in 16 processes as in one (`read_patterns.py`). With both sides on one machine, 16 + 16
  cores are thus far from twice the hardware of 8 + 8. The same holds for Flight.
- Each request costs the two workers about 1.6 ms under their GILs, so streams start one after another:

| ms after the request | 8 + 8, 30% | 7.5% | 16 + 16, 30% | 7.5% |
|---|---|---|---|---|
| The first sender starts | 46 | 47 | 47 | 51 |
| The 8th or the 16th starts | 53 | 58 | 71 | 96 |
| The first, the median and the last ends | 238, 251, 255 | 118, 138, 150 | 147, 177, 196 | 101, 110, 122 |
| Visible | 274 | 167 | 225 | 137 |
| Each core: gathering, sending | 122, 57 | 67, 14 | 68, 31 | 35, 8 |

## Each change

| Change | Its own gain |
|---|---|
| A gather reads each large block through a window, and writes text once | High entropy: 1.25 and 1.34 times less CPU at 30% and 7.5% in 16 processes, and nothing in one. Events: 0.96 and 0.98 |
| Positions straight from the bitmap, one way to skip nulls, a simpler loop over spans | On events they win back that loss: 1.02 and 1.05 on a Zen 5 with AVX2 code |
| An interval is tested on two 32-bit fields in each word | 1.4 to 1.6 times less for the filter, on that Zen 5 |
| The sizing of text sums such pairs | 1.2 to 1.4 times less for sizing events and high entropy |
| Bitmaps are written through a populated mapping, because `pwrite` holds the file's lock | The count on 16 cores: 37 → 17 ms at 30%, and 22 → 19 ms at 7.5% |
| [The effort follows blocked writes](sender-effort.md#without-an-estimate) | 10 Gbit/s: 428 → 398 ms |

The gather's output is unchanged, byte for byte. A first start compiles for 38 s on eight cores.

All kernel changes together, in eight processes, as the old CPU time over the new. **Wide tables and sparse
events got slower,** probably from the calls for each tile and the single way to skip nulls. I kept the
design for its gain on dense slices and text, and because it has one path where there were three.

| Case | Gather | Filter | Sizing |
|---|---|---|---|
| Events, 30% and 7.5% | 1.21, 0.95 | 1.61, 1.63 | 1.10, 1.10 |
| High entropy, 30% | 1.35 | 1.63 | 1.18 |
| 202 columns, 30% and 7.5% | 0.95, 0.84 | 1.37, 1.45 | 1.06, 0.96 |

Whole pulls, in ms with their ranges, and the speedup over Flight. The two columns are from different hosts, and
the second includes the shorter fixed steps of the same hours. The first row's "before" had a busy host.

| Case | Before | Sender's CPU s | After | Sender's CPU s |
|---|---|---|---|---|
| Events 30%, 8 + 8 | 329 (308 to 524), 1.39 | 2.02 | 246 (236 to 268), 1.82 | 1.42 |
| 7.5% | 194 (163 to 203), 1.07 | 0.84 | 149 (146 to 159), 1.18 | 0.70 |
| Events 30%, 16 + 16 | 257 (219 to 292), 1.25 | 2.15 | 222 (192 to 227), 1.37 | 1.84 |
| 7.5% | 171 (148 to 179), 0.83 | 0.89 | 166 (144 to 172), 0.83 | 0.84 |
| High entropy 30%, 8 + 8 | 361 (350 to 435), 1.08 | 2.16 | 312 (275 to 339), 1.04 | 1.83 |
| 7.5% | 213 (184 to 243), 0.75 | 1.08 | 167 (154 to 199), 0.77 | 0.82 |
| Events 30%, 4 + 4 | 373 (358 to 432) | 1.29 | 428 (412 to 435) | 1.39 |
| 2 + 2 | | | 623 (600 to 648) | 1.15 |
| 8 + 8 at 10 Gbit/s | 414 (387 to 473) | 2.13 | 387 (366 to 471) | 2.26 |

The loss on 4 + 4 cores is unexplained; that pair was not alternated. At 25 Gbit/s the cores are the limit, and the
streams use about 80% of the link. The final rule was not timed there; the old rule and another variant sent everything at effort 0.

## Wrong guesses and rejected designs

| Attempt | Result |
|---|---|
| The copies and the 64-bit intermediate values miss the cache | I estimated a gain of 2x. Extents of 4 MiB, which fit the cache, gained 0 to 30% within the noise, and had the same profile. The gather is bound by its instructions, so narrower intermediate values were not built |
| Touching the next lines, to lead the prefetcher | At best 9% of a loop that alternates hashing and selecting, and slower with fewer touches |
| Cipher segments of 125 or 200 kB, for a small second cache | 242 against 225 ms, and 274 against 274 |
| A quarter more streams than cores | 235 against 225 ms, and 280 against 274 |
| Chunks of a half or a third of a stream's share, for a shorter tail | 7.5%: 148 and 154 against 137 ms on 16 cores, and 164 and 166 against 167 on 8 |
| Committing fresh pages in other processes | Not built. A huge page costs 0.11 to 0.21 CPU s for each GB if the VM has had its frame before, and 0.9 at its first use (`fresh_pages.py`, Zen 5). So the hypervisor causes the slow first pulls |
| Finer checksums | Not built. With independent rows at 7.5%, 94% of the cache lines of a 14-bit column hold a selected field, and half of the 256-byte units of 32-byte strings do. A checksum for each such unit adds 3% of memory and a migration. Only rows of a kilobyte, or shares below 0.01%, would gain much |
| Counting inside the stream | Not built. The count keeps all cores busy, so overlapping it saves only the steps between the two |

## What stands in the way

- **30%:** the instructions. Plain Numba has no vector compress, bit extraction or prefetch, so a selected field
  takes four scalar instructions. On a whole core the gather is 2.7 times above the floor, with a flat profile.
- **7.5%:** the fixed steps. About 62 ms pass before the first sender and after the last, and twice Flight's speed
  allows 70 to 100 ms in all. On 16 cores the starts of the streams take another 25 to 45 ms. One request for
  all streams of a sender should remove most of that.
- **Random values at 7.5%:** verification reads every byte, where Flight reads about a fifth. Hashing alone
  takes over half of the gather.

The fetch pool stays, because it is the receiver's fair scheduler and bounds its threads. The three failover
loops stay too: one blocks and takes turns among busy holders, one races a suspect with the next holder, and one
must never run a job twice at once. The three connection pools already share one expiry policy.
