# Command latency beside twelve pulls

`python -m benchmarks.concurrency` runs 176 nodes and 39 etcd members on one 32-vCPU VM. Every
figure here is from one run, with other jobs on about 2 to 10 cores. Only large differences count,
and changes listed together were not measured separately. Latencies are p50 / p99.

## Handshakes kept an overloaded cluster overloaded

The first run collapsed without any bulk pull: 200 commands a second on cold nodes gave source
queries of 15.6 / 18.1 s. With pulls added, libcrypto had 29% of all CPU samples. A coordinator
learned shard statistics only from a finished scan, so until then each small query called all 64
shards. Each concurrent call opened a TLS connection, and each timeout closed one.

Three changes together gave 67 / 601 ms:

- **Bounds in the version record** (`arrays/bounds.py`). Queries, updates, reads and pulls skip
  shards without a call. An update drops the bounds of the columns that it assigns, because
  recomputing them costs O(extents). Pulled arrays have none. Learned statistics cover both cases.
- **One handshake at a time per target** (`rpc/stream_pool.py`). A waiting call takes whichever
  connection is free first, and a cancelled call's connection is drained and reused.
- `load_array` guesses the version ID, which saves one of two catalog reads.

| Handshake, CPU time of both ends | ms |
|---|---|
| This machine's OpenSSL default, P-384 | 6.4 |
| The same without the CA in the chain | 6.1 |
| The same with session resumption | 5.6 |
| X25519 | 2.8 |
| **P-256**, the certificates' curve | 2.4 |

Certificate parsing was the wrong guess: the key exchange was the cost. A three-member etcd used
10.0, 7.6 and 5.6 ms of CPU time per read with 4, 2 and 1 Go threads, including 1 to 2 ms of idle
cost, so local members get one thread per 64 nodes.

## One machine is not 176

The pulls still did not finish in 50 s. Bulk threads got 2.9 cores while 3.5 were idle. With
autogroup scheduling, all nodes share the weight of one session, and each etcd member has its own.
The benchmark now weights the sessions and polls four times less often. With that, and 8 instead of
32 connections from a node to an etcd member, the pulls took 6.6 s.

## Faults that only load showed

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `describe` took 8 s on the busy array | `load_array` retried until no write fell between its two reads | The second read includes every newer version | Source metadata p99 from 6.8 s to 0.5 s, together with more weight for etcd |
| Destination queries took 9 s during the first pulls | 202 threads waited in `lru_add_drain_all` for `MADV_COLLAPSE`, and others for the memory map lock | A slow collapse suspends later ones (`store/collapse.py`) | p99 from 8.8 s to 2.8 and 2.1 s. Each node still pays for its first |
| Updates of the busy array queued | After a conflict, an update scanned again under the commit lock | It is rebased if bounds exclude the new shards (`query/rebase.py`) | Not separable from noise |
| None; found by reading | A chunk's slot ended when the socket buffer took it | The slot ends when the last byte is sent | Clusters of 24 and 8 nodes finish 3% and 5% apart; not measured before |

## What remained at release 0.1.0

[Command costs](command-costs.md) and [link queues](link-queues.md) continue from here.

The latency targets are missed. Commands and polls alone use about 12 cores, and the pulls bring
the machine to 86%. At a quarter of the size, where CPUs are not saturated, a busy sender's egress
queue held 550 kB, which is 90 ms at 50 Mbit/s. A write crosses such queues many times in sequence,
and writes to one array are serial. Each stream keeps at least four 9 kB segments in flight.

| Quarter size, two rounds | Egress queue | Update p99, sent array | Over the link bound |
|---|---|---|---|
| **16 slots** | 577, 542 kB | 2.2 s | 30%, 43% |
| 4 slots, plus one for each idle ticket | 356, 347 kB | 1.6 s | 35%, 39% |
| 4 strict slots (`experiments/strict_sender_slots.patch`) | 253, 240 kB | 0.6 s | 36%, 37% |

Each p99 is the maximum of 7 or 8 updates. The first two ran at the same time, and the third alone.
Strict slots were not adopted: the longest switch queue grew from 36 kB to 720 kB, a 100-row pull
took 2.1 s, and their cost on distant links is unmeasured. Not tried: pacing a sender just below
its link rate, and fair queueing on the hosts, which this kernel lacks.
