# One chunk path for many cores

## Problem

In 0.2.0 a filtered pull was no faster with 16 cores than with 4. Python worked for each column,
receivers had at most 8 streams and compressed nothing above 600 MB/s, and each part had threads of
its own. Senders reported their load only below 4 MB/s, so on fast links no receiver could know
that an owner was busy. Commit 5163254 has the old gate, scheduler and tuner.

## What replaced it

| Before | Now |
|---|---|
| Separate code for chunks, batches and copies | One sender and one receiving function, on block tables |
| A congestion detector, three slots while congested, and fractional slots for distant receivers | 3 × cores + 4 slots. A payload that waits for its receiver does not count. |
| Standby holders, relief periods, a tail penalty and a lookahead | One cost for each holder: (load + 1) × a factor from the length of its runs |
| Stream factors by round trip time | Little's law on the measured stages, up to 2 × cores + 4 and a term for the path |
| Receive windows on every link | Only below 30 MB/s |
| Timeouts scaled by a minimum byte rate | Heartbeats while a chunk is built |
| Repair at a 10% duty cycle beside any pull | Its own thread pool, and a share of the scheduler |

These changed together, and were not measured one by one.

## One sender and one receiver

`journal/experiments/pull_stages.py` pulls a scattered 30% of 10 GB of sensor events (891 MB stored)
with TLS and 16 pinned cores a side, on an otherwise idle 32-vCPU machine. It repeats four batches
and does not check rows. Times exclude the first pull.

| Python | Change, added to those above it | Seconds |
|---|---|---|
| 3.14t | The new path: 36 streams, chunks of 4 to 8 MB, 2 MB cipher segments | 0.37–0.39 (6 pulls) |
| 3.11 | The same | 1.21–1.40 (6 pulls) |
| 3.11 | Fewer calls that release the GIL, and locks without convoys | 0.78; 1.11, 1.25 |
| 3.11 | Chunks of 12 MB on average | 0.67; 1.25, 0.61 |
| 3.11 | One cipher segment for each chunk | 0.49; 1.00, 0.91 |
| 3.11 | A switch interval of 0.3 ms (rejected) | 0.54; 0.92, 0.82 |

In the last four rows only the first figure is clean. In the two runs after the semicolon the
virtual CPUs waited 26 to 30 s for the host.

So at first the new path was slower on 3.11 than 0.2.0's 0.93 s. I had expected Python's CPU time to
matter, but the cost is in the waits:

- **Each release of the GIL wakes another core.** A sender made about 45 voluntary context switches
  for each chunk. `hmac.digest`, `os.urandom`, `poll`, `np.take`, `np.concatenate` and short `nogil`
  kernels all release it. They now have replacements that do not, and a frame takes one TLS read.
- **Locks form convoys.** A waiter for `threading.Lock` takes it and then waits for the GIL, while
  the next thread blocks on it. The measured stages covered only half of a request's time; the
  listener held its lock across `epoll_ctl` and took it three times for each request. With a lock
  that is polled under the GIL, they covered two thirds to nine tenths, in runs on a shared machine.

Large chunks and segments leave the cache, so only builds with a GIL and many streams use them. On a
shared machine, one run each, encrypted transport cost the sender and the receiver 0.44/0.45 CPU s
per GB with 0.25 MB segments, 0.37/0.40 with 0.5 MB, 0.51/0.36 with 1 MB, 0.40/0.38 with 2 MB and
0.53/0.43 with 4 MB. Encrypting in place would save a buffer, but `cryptography` refuses overlapping
buffers. Several data processes for each node were not built.

With all the kept changes, alternating the interpreters; three platforms each:

| Case | Python | First pull, s | Second pull, s | Wire, MB |
|---|---|---|---|---|
| 16 cores | 3.14t | 1.16, 0.56, 0.70 | 0.42, 0.36, 0.42 | 891 |
| 16 cores | 3.11 | 0.78, 1.07, 0.93 | 0.55, 0.59, 0.55 | 891 |
| 2 cores | 3.14t | 1.41, 1.42, 1.81 | 1.35, 1.52, 1.62 | 891 |
| 2 cores | 3.11 | 1.36, 1.71, 1.80 | 1.20, 1.58, 1.74 | 891 |
| 16 cores, 10 Gbit/s | 3.14t | | 0.76, 0.68, 0.69 | 683–717 |
| 16 cores, 10 Gbit/s | 3.11 | | 0.96, 1.03, 1.02 | 870–883 |

At 10 Gbit/s the tuner compressed too few chunks, because waits for a core or the GIL look like
kernel time. It then permitted one request per core in kernels. With two, which is kept, 3.11 took
1.07, 0.93 and 0.89 s and sent 690 to 777 MB; unshaped it took 0.60, 0.47 and 0.53 s. The gain in
time is within the noise. Using the sender's CPU time instead of its wall time is the next step.

## Reading a local shard

`journal/experiments/local_read.py` reads 1 GB in four columns from a node with 16 cores, on 3.11.
Copying the arrays takes 0.14 to 0.17 s. Reading them as NumPy batches takes 0.23 to 0.33 s, and as
whole arrays 0.37 to 0.54 s, because Arrow copies the batches once more. Both use six to eight times
the copy's CPU time.

## Rooflines

CPU seconds for that pull, from single-core measurements:

| Stage | Sender | Receiver |
|---|---|---|
| Reading the source once, which no design avoids | 0.15 | |
| Size, verify, gather and checksum ([verified gather](verified-gather.md)) | 1.4 | |
| AES-GCM and the socket, at 0.4 s/GB | 0.36 | 0.34 |
| Validation and checksum | | 0.12 |
| Fresh huge pages, at about 0.1 s/GB | | 0.09 |
| Sum over 16 cores, without the count | 0.11 s | 0.035 s |

With all 16 cores busy the sender uses 3 to 4 CPU seconds instead of 1.8. The virtual CPUs probably
share physical cores. The receiver is never the limit.

## Fresh memory

Filling new shared memory in 8 MiB pieces, on recently freed pages, three runs:

| Method | 1 thread, GB/s | 4 threads, GB/s |
|---|---|---|
| One small page in each 2 MiB, then `MADV_COLLAPSE` (kept) | 0.4 (cold), 4.7, 7.3 | 18–24 |
| The same with `MADV_POPULATE_WRITE` instead of `fallocate` | 7.0–9.1 | 16–19 |
| `fallocate`, small pages | 1.0–1.2 | 1.7–1.9 |
| `MADV_POPULATE_WRITE`, small pages | 0.9–1.1 | 2.5–2.9 |

## Reservations

A merged chunk stores at most the sum of its pieces' bounds. Splitting a piece repeats its headers,
dictionaries and page rounding. Never splitting would lose large chunks at each fault on a slow link,
and a shared allowance would need state that survives a restart. A piece is therefore split only
into chunks of at least 32 times those fixed bytes, and reservations include that 1/32.

## Flapping links

On a link that is down for 2 s and up for 1 s, TCP's retransmissions at about 0.2, 0.6, 1.4, 3.0,
6.2 and 12.6 s can all fall into outages. `TCP_RTO_MAX_MS` now limits the backoff to 1 s. Kernels
before 6.15 lack it; there a request times out after 5 s, and each interrupted chunk halves the
chunk size. Only the first case was tested on a link.

## Replication

16 → 6 at 50 Mbit/s, 71 MB on the wire, one run each on a shared machine: the result was replicated
after about 2.27 times the visible time. Assigning a small shard's largest extents first gives each
target the same mix of sizes: 4.26 s against 2.01 s, or 2.12 times.

`benchmarks.transfer --preset range link-bound`, 64 → 24 and checked, on an overloaded machine:

| Slice | Visible, s | Replicated, s |
|---|---|---|
| Range | 0.77, 0.65, 0.65 | 1.56, 1.34, 1.33 |
| Scattered 30% | 2.08, 2.07, 2.22 | 4.54, 4.70, 5.14 |

## Many capped pulls

With 100 pulls at a cap, each part retried every 0.1 s. A one-core receiver then had 87 threads, 42
of them serving requests. Spreading the retries over up to 3 s left 28.

## Faults

`benchmarks.faults --nodes 16 6 --gigabytes 0.7`, one run on a shared machine; 15.25 s without a
fault.

| Fault | Added seconds |
|---|---|
| Sender lost, paused, cut off | 0.02, 0.17, −0.02 |
| Sender restarted, one replica | 1.69 |
| Receiver restarted | 1.82 |
