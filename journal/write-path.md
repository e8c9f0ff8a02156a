# Placement, writes and reads

## Scatter sets

A time range lives on a few adjacent owners, and as many nodes as possible should be able to send it.
With sets of 16 on 64 nodes:

| Set of owner `o` | Nodes that hold rows of five adjacent owners |
|---|---|
| The next 16 nodes | 21 (by arithmetic) |
| Every fourth node | 64, but owners `o` and `o + 4` have the same set (by arithmetic) |
| 16 nodes from `25 o + 1` (chosen) | 64 for every range; at least 33 for two owners and 46 for three |

The stride is the first integer from the golden section of the node count that is coprime with it. With
64 extents a shard, each node gets 60 to 68 second copies.

## Streams of unknown length

Shards are row ranges, so their boundaries are known only at the end of a stream. Leaving extents where
they first land spreads memory evenly, but then no owner holds its shard. Instead the client buffers
64 MiB; a longer stream is staged round-robin with all its copies, and the nodes then move each extent
to its final holders. That doubles the copying but not the traffic on the client's link.
`write_shards` and `begin_write` know their owners and avoid it.

`experiments/client_throughput.py`: 366 MB, 8 nodes, loopback, three alternated runs. The 32-core
machine had a load average of 62 to 89. Ranges are seconds of wall time, with client CPU in brackets.

| Client threads | Write a table | Write a stream | Read |
|---|---|---|---|
| 4 | 0.95–1.47 (1.2–1.4) | 3.2–5.1 (3.0–3.5) | 0.52–0.77 (0.7) |
| 8 | 1.03–1.69 (1.5–1.8) | 4.0–5.5 (3.6–4.4) | 0.59–0.74 (0.5–0.9) |
| 16 | 1.31–1.62 (1.2–2.1) | 3.7–5.6 (2.9–4.8) | 0.69–0.98 (0.9–1.1) |
| 32 | 1.10–2.27 (1.4–2.2) | 3.5–6.6 (3.7–5.4) | 0.74–0.91 (0.8–1.5) |

A stream takes about three times as long as a table. More threads gain nothing on loopback, so the
first guess of two per core became a fixed 16, kept for links that are slower than the client (not
measured). A 1.8 GB stream onto 64 nodes gave shards of 27.7 to 29.6 MB, with a peak client RSS of
557 MiB (32 threads, plain blocks).

## What pyarrow and DuckDB did not do as expected

- `RecordBatchReader.from_batches(...).close()` does not close the Python iterator, so a closed reader
  would keep its pin. `ClosingReader` subclasses the IPC stream reader instead.
- A DuckDB connection has one open result at a time, so `write_shards` reads relations in sequence
  rather than in turns.
- Blocks store row values only, which would reorder an ordered pandas categorical. Small dictionaries
  are therefore kept in field metadata and restored by the reader.
