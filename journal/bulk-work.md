# Writes, backups and compaction in bulk processes

**Problem.** Only pulls, copies and reads had left the worker. A write held its GIL for 0.24 s for each
logical GB of events, and 0.45 s with 202 columns, which limits a node to 2 to 4 GB/s on any number of
cores. Small queries waited behind it.

| Work | In a bulk process | Still in the worker |
|---|---|---|
| Write | Receiving, decrypting, validating, and copying to the store | Budgets, allocation, the seal |
| Backup, verification | Copying, hashing and the file | Lists and headers |
| Restore | Reading into the store, and verifying | Allocation; extents that share blocks with stored ones; files from other nodes |
| Compaction | Verifying, gathering and encoding again | Fetching remote extents, and storing and sending the result |

A write allocates only after its payload has arrived, through a callback, so a slow client holds no
store memory. The ticket is checked again then. If the process dies, the offset of the next frame is
unknown, so the connection closes and the client tries again. The other three repeat in another process.

Compaction passes stored extents by reference. Pickling the worker's verified copies was not built,
because it copies each byte under the GIL. Reads are decoded by the client.

## Result

`python -m benchmarks.bulk_work --gigabytes 2 --writers 3`. One node and its clients share three cores of
a busy machine, so times show CPU cost and not scaling. Cells are the ranges of three alternating runs.
The workers' CPU time includes the small queries, and compaction includes its delete.

| Events | Seconds | Worker, CPU s | Small query p95, ms |
|---|---|---|---|
| Write | 2.6–2.7 → 2.2–2.6 | 2.4 → 0.8–0.9 | 272–321 → 89–192 |
| Backup | 0.75–0.87 → 0.53–0.65 | 0.9–1.1 → 0.3–0.4 | 57–59 → 33–49 |
| Verification | 0.27–0.32 → 0.25–0.30 | 0.4–0.5 → 0.1–0.2 | 32–55 → 22–28 |
| Restore | 0.49–0.61 → 0.40–0.50 | 0.7–0.8 → 0.4–0.5 | 51–78 → 78–83 |
| Compaction | 2.6–3.9 → 2.5–3.2 | 3.2–3.6 → 2.2–2.7 | 37–63 → 49–76 |

| 202 columns | Seconds | Worker, CPU s | Small query p95, ms |
|---|---|---|---|
| Write | 3.4–3.9 → 2.8–3.2 | 2.4–2.5 → 1.0–1.1 | 156–208 → 46–57 |
| Backup | 1.3–1.7 → 0.64–0.76 | 1.8–1.9 → 0.3–0.4 | 46–113 → 50–67 |
| Verification | 0.77–0.99 → 0.28–0.30 | 0.9–1.1 → 0.1 | 42–98 → 22–36 |
| Restore | 1.1–1.5 → 0.55–0.60 | 1.4–1.6 → 0.5–0.6 | 49–69 → 79–83 |
| Compaction | 3.9–4.1 → 3.7–4.2 | 3.8–4.2 → 3.3–4.0 | 68–96 → 70–93 |

Reads, which did not change, were 15% faster in the same runs, so treat that much as noise.

**Misses.** Compaction is no faster, and takes 10 to 35% more CPU time in all. Its result returns to the
worker, which validates and stores it. Queries beside a restore or a compaction were often slower at p95,
and the cause was not found. With three
equal arrays, a restore found shared blocks, stayed in the worker and gained nothing.
