# SX14: Small commands exceeded 2 s on slow links (open beside a burst of pulls)

Four nodes in each cluster, with etcd and 10 Mbit/s links, on four cores of a busy machine. Five kinds of
commands went to node 0 of both clusters every 0.4 s, beside twelve pulls. Each figure is one run of 11 s.

| Case | p99, s | Assessment |
|---|---|---|
| The twelve pulls alone | 0.35, 0.61 | Not reproduced |
| Two pulls of 8 MB strings instead | 0.30, 0.54 | Not reproduced |
| Node 0's packets to all other nodes are dropped | Its cluster's slowest command: 3.1 before, 1.8 after | [Fixed](../silence.md), like XC4 |
| A hundred tiny pulls start at once through node 0 | 2.0 to 13.5 in eight runs | **Open** |

In the last case the coordinator's link is the limit, in both directions. It carries 13.7 MB each way in 11 s. Beside
the bulk streams, a trace of that node had:

| Direction | Traffic | MB |
|---|---|---|
| Sent | Copies of its commits, to two other nodes | 3.7 |
| Sent | Transactions and reads for etcd, in base64 | 2.6 |
| Sent | The bodies of about 4,600 other calls, mostly polls and reservations | 0.9 |
| Received | Reads from etcd, of which a third were listings of the active transfers and intents | 2.4 |

- **Fix, in part:** The copies of commits are compressed. In a burst of 400 pulls they fell from 3.0 to 0.36 MB.
  On five idle EPYC cores the slowest update took 3.6 and 7.0 s before, and 2.5 to 4.4 s in eight runs afterwards, with 2 to 16 of about
  380 commands late. The ranges overlap. A ninth run printed nothing within its 57 s, and was not traced.
- **Test:** `tests/cluster/test_commit_mirror.py`. `test_commands_are_prompt_beside_a_burst_of_pulls_on_full_links`
  needs `--full-scale`, and is expected to fail.
- **Cost:** One zstd frame for each copied commit, which was not timed. The message has changed, and the log has not.
- **What remains:** Each call takes 0.06 to 0.3 s on the full link, and an update makes several in a row. Bulk streams
  would have to yield to a node's other traffic, which was not tried.
