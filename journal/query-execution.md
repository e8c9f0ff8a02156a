# Running queries, updates and deletes

**Problem.** Small queries must stay fast beside bulk transfers with 250 nodes on 32 cores, so the fixed
cost per node matters more than peak throughput. All figures come from a shared, loaded machine (load
average 20 to 130 on 32 cores). They rank the options and are not benchmark results.

## Engine

`SELECT s, sum(v) GROUP BY s` with 20 string keys, one thread, process CPU time:

| Engine | 100 rows | 131,072 rows | Threads added |
|---|---|---|---|
| Acero | 0.08 ms | 3.5 ms | 0 |
| DuckDB on an Arrow table, `threads=1` | 2.3 ms | 8.9 ms | 128 |

Acero was chosen; DataFusion was not measured. Acero only groups and aggregates. Expressions come from
the filter compiler, so NaN and overflow behave as in a pull, and no engine with file access sees SQL.

Arrow's sums wrap silently, also for decimals: two values of 10^38 − 1 summed to a negative number.
Sums therefore use a type with 14 spare digits. Casting int64 to decimal costs 9.1 ns per row, so it
happens only if a min/max pass (0.38 ns) shows that a block's sum could overflow. For `ORDER BY ... LIMIT`,
Arrow's sort took 179 ns per row and `select_k_unstable` 25 ns. A NumPy partition of the first key picks
the candidates instead, and only their other columns are decoded.

The first full scan (14 accumulators over the sensor table) took 14.0 ms per 131,072-row extent, 2.5 ms
per 15,000 rows and 1.3 ms per 100 rows, which was 1.9, 3.0 and 8.5 times pyarrow on decoded arrays in
the same run. Scalar kernels instead of an Acero plan, together with dictionary codes for strings, gave
8.0, 0.84 and 0.25 ms, or 2.0, 1.9 and 2.9 times. So only the fixed cost clearly fell. The largest
remaining part is decoding and comparing `message` (3.0 ms). [First scan](first-scan.md) replaces this
path.

## Fan-out

The worker of the client's node coordinates on one event loop, so 64 shards need no 64 threads, and the
control process sees no partial results. A state above 256 KiB stays on its node until the coordinator
fetches it, one at a time, which bounds the coordinator's memory.

Version records have no statistics, to keep them small. Each scan returns the statistics of its filter
columns instead, and the coordinator caches them by manifest ID. Later queries skip shards without a call.

64 nodes with 100,000 rows each, plain blocks, load average about 23, median of 40:

| Statement | Median |
|---|---|
| `count(*)` (catalog only) | 3.4 ms |
| `LIMIT 10` (one shard) | 7.3 ms |
| Aggregate over 1,000 consecutive rows (one shard, by cached statistics) | 24 ms |
| Aggregate with a scattered filter (64 shards, about 6 ms of CPU time each) | 64 ms |
| Update or delete of one row | 50 ms |

The first statement through a node took 0.7 s. The guess was lazy imports, and it was wrong: a profile
showed 64 TLS handshakes in sequence at 5 ms or more each, against 0.12 ms for a call on a pooled
connection. Pools now keep connections for longer, but the first statement still pays.

## Failover

A fixed timeout cannot tell a paused node from a long scan. After 100 ms the coordinator probes the
node, and after 250 ms of silence it sends the rows to other holders, if they are not suspects too.
A node is abandoned quickly only once per scan, or an overloaded cluster would move work back and forth.

## Updates and deletes

They use the same fan-out. One holder computes the changed blocks and sends only those to the other
holders, which derive the new extent from their own copy. If a holder is down, the whole extent goes
through the write path instead. That costs memory during an outage, but needs no second placement
algorithm. Holders remember their rewrites by intent and extent, so after a commit conflict only the
extents that the other writer changed are rewritten.

One stress run on five nodes with etcd made 248 updates, 160 appends, 160 deletes and 502 queries during
twelve pauses, kills and wipes. No call failed, every count was exact, and memory returned to zero. The
slowest query took 0.9 s and the slowest update 4.2 s, at a load average of about 140.

## Open

A node opens every extent of a shard that may match, to read its statistics. At 625 GB per node that is
about 50,000 extents for a one-row query. Statistics for runs of extents would remove this.
