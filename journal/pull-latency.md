# The fixed cost of a pull

**Problem.** At 64 → 24 a 100-row pull took 106 ms (target 100, Flight 46), and every pull spent
about 75 ms outside streaming. A trace of each catalog operation and call showed 14 sequential
steps before the first row moved, and 24 receivers queueing at one sender.

## Result

64 → 24, etcd, TLS, 1 Gbit/s links, 32 idle vCPUs. Release 0.1.0 and the new build alternated, three
starts each. A cell is the median of four pulls after the first, in ms. Pulls were 0.55 s apart. The
script did not compare rows. The new build also has the gRPC catalog client and faster kernels, so
not all of the gain is from this entry.

| Pull | 0.1.0 | New |
|---|---|---|
| 100 rows, visible | 107, 108, 125 | 50, 49, 55 |
| 100 rows, accepted | 42, 43, 48 | 28, 27, 29 |
| 100 rows, first after the start | 275, 245, 307 | 115, 154, 157 |
| 1.3 MB from all 64 shards, visible | 114, 134, 123 | 72, 84, 77 |
| The same, accepted | 53, 65, 55 | 23, 29, 25 |

At 200 → 50, one start: 237 ms for the first 100-row pull, then 49, 82, 62, 64 and 59 ms.

## Each change

The costs are spans in single traces, on 8 to 12 cores while other cores were busy. There a catalog
read took 3 to 6 ms and a write 5 to 10 ms. The changes were not timed end to end one by one.

| Step | Before | Now |
|---|---|---|
| Record the request | Two concurrent reads, one write | One write that compares the ID, the name and the membership revision. Reads follow only if it fails. |
| Pin | Four rounds of reads, one write, a thread hop: 42 ms | One round of reads, one write: 14 ms |
| Renew the pin, or make it non-expiring | The same, and the whole snapshot in the reply: 32 ms | One round of reads, one write, a checksum in the reply: 16 ms |
| Count against the acceptance write | Always overlapped. 64 calls stretched the write from 4 to 22 ms on idle cores. | Overlapped for up to 16 shards |
| Plan | 7.7 ms, mostly replica placement | 0.5 to 1.7 ms; placement is cached per membership |
| Record the plan | Before streaming | Beside streaming, if every receiver could hold its part twice. A successor that finds no plan makes a new one, and the first plan's rows stay until the attempt ends. |
| Stream 100 rows | 24 requests to one sender, whose threads contend for the GIL: 55 ms | One batch through the coordinator, beside the reservations: 22 ms, plus 6 ms in that phase |
| Non-expiring pin | Began after most receivers had reported, and ended after the last | Begins when the reports so far predict 0.3 s more |
| Commit | One read, one write | One write, unless `replace=True` |

Polls no longer repeat the part's description, and lengthen from 0.2 to 0.5 s as a transfer ages.
With 24 receivers the coordinator's control process used 6.5 to 7.5% of a core. It now uses 5.7% in
the first 10 s and 3.5% after 25 s. Both include its idle load.

## Counting 40 TB

A count built a `Piece` for each of a shard's 50,000 extents, kept sizes by extent ID, and waited for
its threads after every 128 extents. It now keeps a list of sizes, builds only the pieces that a
receiver asks for, and shares one iterator among its threads. Other cores were busy in these runs.

| `plan_pull`, 625 GB a node | Build | First, s | Later, s | CPU per node, first, s |
|---|---|---|---|---|
| 16 nodes on 8 cores | 0.1.0 | 0.48 | 0.33, 0.31 | 0.154 |
| | New | 0.24 | 0.11, 0.10 | 0.067 |
| 64 nodes on 16 cores | New | 1.12 | 0.48, 0.55 | |
| | New, connecting to the receivers during the count | 0.70 | 0.48, 0.53 | 0.148 |
| | The same, on a later commit | 0.84 | 0.27, 0.70 | |

The last three rows are one run each and differ by other commits too. The coordinator's 24 handshakes
explain only about 0.1 s. The earlier 3.4 s came from a shared machine and was not reproduced.

## Rejected without a trial

| Option | Reason |
|---|---|
| Pin beside the first write | A crash between them leaves a pin that no record names. |
| No acceptance write | A retry after the pin expired could deliver newer rows. |
| Reserve in the call that starts a part | Rows would move before a refusal, and a dead receiver would cost the 10 s restart wait. |
| Pin a version that was retired a moment ago | It avoids a retry on a busy array, but safety against pruning would rest on timers. |
| Pass all pieces through the coordinator | Its link would carry about 1 MB at 85 extents a shard, to save one round trip. |
| Connect receivers to senders during the reservations | A cold range pull took 0.98 s against 0.70 s on 12 cores. Of that difference, 0.14 s preceded streaming. A receiver's connections took 23 ms each, concurrently, so the gain is about 2%. |
