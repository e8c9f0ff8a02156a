# A node that has lost only etcd

## Problem

Such a node answers every probe, but frees no memory, restores no copy and reports no failure
([HY2](bugs/HY2-node-without-etcd-fills-up.md), [HY3](bugs/HY3-node-without-etcd-delays-writes.md)).

## Options

| Question | Option | Assessment |
|---|---|---|
| What it becomes | Failed | One line, but backups, repair and the status skip a failed node. Rows with one copy would be unavailable, although it serves them. Not built |
| | Draining | An operator's state, which also lowers the possible `replicas`, and which the node must not cancel. Not built |
| | Alive with `lacks_catalog` | Chosen. Placement treats it as failed, and repair as a source whose copies must move |
| Who notices | Its predecessor, from a field in each ping | Adjacent nodes would be found one by one, and every idle node pays. Not built |
| | The node itself, through a peer | Chosen. The reply also keeps its view of the members current, which its worker needs to place copies elsewhere |

The node asks for the mark only if its own read fails *after* most of a sample of five peers have read the catalog. So
neither an outage of etcd nor its end marks a node. It removes the mark itself, and rebalancing then refills it.
A write, pull or restore that needs its failure domain still uses it.

## Measurements

Real nodes with dropped packets, one run each. A round of writes, updates, appends, reads, queries and pulls in both
directions ran every 2 s, on arrays with one and two copies.

| Nodes without etcd | Result |
|---|---|
| One of 4 (the leader), one of 6 in two racks | No call failed. After the first round none took over 0.5 s. Its copies had moved after 16 s |
| Two of 4 | The same, but the first pull from the cluster took 4.8 s |
| One of 4, restarted empty | Its second copies were replaced after 12.6 s |
| One of two racks | The other rack took all copies. One write of the first round failed in one of two runs, because the client's first two nodes both lacked etcd |
| All, for 7, 11 and 15 s | No mark, and no shard changed |
| One, for 7 to 8 s, three times | Three marks, and no shard changed |
| Three of 4, one of 2 | No mark. No call failed in 22 s, but they took up to 4.8 s, and those nodes' memory grew |

Each node held new rows again 6 s after its link had returned.

`python -m chaos local --profiles catalog_cuts --seeds 1` ran once on four cores, at six runnable threads for each. It found no
wrong answer, loss or leak, but missed P3, with a p99 of up to 5.3 s. Without a fault, 3.5% of the calls took over 2 s. In the
first two seconds of a cut 18% did, in the next four 8%, and later 3.3%. Until the mark, each step on that node waits 1.7 s for etcd.
