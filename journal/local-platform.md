# Local platform: start-up, addresses, links and clean-up

Tests and benchmarks need 88 to 256 real nodes, several platforms at once, and no leftovers after
SIGKILL. All times below are single runs on a 32-core machine with a load average of 27 to 150,
so they are upper bounds.

## Fork server

Earlier measurements gave 26 to 42 s to spawn 88 interpreters and 2 to 5 s to fork them. One process
imports the node, loads the kernels, calls `gc.freeze()` and forks every node.
`multiprocessing`'s fork server was ruled out because it imports the caller's main module.

| Platform | Start | Close | Idle PSS per node |
|---|---|---|---|
| 88 nodes, loopback, SQLite | 5.1 s, 6.7 s | 0.8 s, 1.2 s | 31 MiB |
| 88 nodes, 200 Mbit/s, etcd | 5.4 s | 1.1 s | |
| 256 nodes, 200 Mbit/s, SQLite | 16.1 s | 2.5 s | 30 MiB |

The first pull on 88 nodes spent 0.8 s counting, against 0.06 s on 8 nodes. The guess was lazy
imports after the fork. An audit hook showed only codecs and `cryptography` bindings, so the guess
was wrong. The cause was not isolated.

## Ports

Choosing a free port and closing it races with other platforms. Each node instead gets its own
address, and the platform holds two ports bound, without listening, for its whole life. That costs
two descriptors at any node count, and a killed node's ports cannot be assigned to another socket.

## A routed switch instead of a bridge

The neighbour table is shared by all namespaces and holds 1,024 entries by default; 64 senders and
24 receivers on a bridge need 3,072. With routing, each link needs two permanent entries, and a
one-way cut is one `ip rule ... blackhole`, with no netfilter tools. A bridge was not built.

One TCP stream measured 49.9, 198.8 and 992.4 Mbit/s at settings of 50, 200 and 1,000. Creating
88 hosts took 0.6 s and changing their rate 0.2 s.

When the caller's link disappears, its subnet would fall back to the default route. Using 127.0.0.0/8
would instead deliver late packets to local listeners. So one `unreachable` route for the benchmark
range is added and never removed; it is the only leftover.

## Clean-up

`atexit` does not run after SIGKILL, and `PR_SET_PDEATHSIG` follows the parent thread and removes
no files. A separate process in its own session waits on a pidfd of the parent. `close()` triggers
the same process, so every test exercises the SIGKILL path. Killed nodes are reaped only on request,
so a signal cannot reach a reused process ID.

## Files

Converting Parquet to Arrow IPC peaked at 44, 44 and 46 MiB of Arrow allocations for 0.35, 1.8 and
7 GB; peak RSS was 334, 524 and 591 MiB. `shardwire load` adds the client's upload window: 1.2 to
1.6 GiB RSS for 2.1 GB with 32 threads and plain blocks.

CSV goes through pyarrow's reader. Its defaults alter data: `01234` becomes 1234, long integers
become float64, `NA` becomes null once strings are nullable, and a one-column file loses its null
rows. Each is overridden and tested. Of 73 generated variants of one CSV file, 26 gave the original
table. Regional dates and numbers stay strings; other delimiters and title rows are rejected with
the option to pass.
