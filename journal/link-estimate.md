# The tuner's link estimate

**Problem.** After one probe, the tuner opened all its streams with chunks sized for the probed rate.
On 16 cores those requests covered most of a slice before a second sample, so the probe fixed the
effort for the whole pull. An estimate from the previous pull also outlived the probe.

The tests asserted efforts. They now assert throughput, in a model with queues for both ends' cores
and a shared link (`tests/scan/path_model.py`). Each cell is the share of the best fixed effort's
rate, for a new tuner and for one that last saw 100 Gbit/s. These are simulated, not measured.

| Link, cores, duration | 0.3.0 | Chunks grow with the sampled bytes | The probe replaces the old estimate | 1.5 computing requests a core, not 2 |
|---|---|---|---|---|
| 200 Mbit/s, 2, 5 s | 0.98, 0.89 | 0.98, 0.95 | 0.98, 0.98 | 0.98, 0.98 |
| 1.6 Gbit/s, 2, 1.5 s | 0.83, 0.88 | 0.83, 0.89 | 0.82, 0.77 | 0.92, 0.91 |
| 10 Gbit/s, 8, 1 s | 0.88, 0.85 | 0.91, 0.91 | 0.89, 0.91 | 0.95, 0.96 |
| 10 Gbit/s, 16, 0.5 s | 0.68, 0.48 | 0.79, 0.72 | 0.83, 0.80 | 0.83, 0.79 |
| 25 Gbit/s, 64, 1 s | 0.66, 0.47 | 0.64, 0.66 | 0.68, 0.60 | 0.59, 0.62 |

The second column allowed four requested bytes for each sampled one, and the later ones allow two.

With 64 cores the model stayed at 0.57 to 0.73 over 5 s. Most samples come from times when many
payloads share the link, and their long receive times lowered the stream limit until the link idled.
The receive time now counts as at most that of the intended number of payloads, which gives 0.81 to
0.86. Varying the model's chunk sizes instead gave only 0.74.

On separate machines (8 sources with 4 cores, 22 receivers with 2, six pulls at once), before these
changes, the mean time of a pull in three rounds:

| Variant | Seconds |
|---|---|
| Unchanged | 2.30, 2.15, 2.12 |
| Effort 0 | 2.02, 2.17, 1.98 |
| Effort 1 | 2.08, 2.07, 2.20 |
| Effort 1, no probe | 2.21, 1.91, 1.92 |
| The same, without the discount for second copies of a contended owner | 1.96, 1.89, 1.90 |

Scattered pulls made 130 to 250 one-piece chunks for each receiver, and ranges 25 to 55, because a
holder that had not been asked counted as idle. It now counts as typically loaded.

A sender's core count now raises the stream limit. Scaling the coalesced size with the link rate
was not adopted.
