# SX14: Small commands exceeded 2 s on slow links (open beside a burst of pulls)

Four nodes in each cluster, with etcd and 10 Mbit/s links, on four cores of a busy machine. Five kinds of
commands went to node 0 of both clusters every 0.4 s, beside twelve pulls. Each figure is one run of 11 s.

| Case | p99, s | Assessment |
|---|---|---|
| The twelve pulls alone | 0.35, 0.61 | Not reproduced |
| Two pulls of 8 MB strings instead | 0.30, 0.54 | Not reproduced |
| Node 0's packets to all other nodes are dropped | Its cluster's slowest command: 3.1 before, 1.8 after | [Fixed](../silence.md), like XC4 |
| A hundred tiny pulls start at once through node 0 | 2.0 to 13.5 in eight runs | **Open** |

In the last case the coordinator's link is the limit. It receives up to 270 kB/s from etcd, mostly listings of
all active transfers and intents, beside twelve bulk streams that take the rest of 1.25 MB/s. The switch
queue stays under 0.1 s, but a command that only reads the catalog takes 0.3 to 1.2 s, and a change
several times that. Either the listings must become incremental, or bulk streams must yield to a node's
other traffic. Neither was tried.
