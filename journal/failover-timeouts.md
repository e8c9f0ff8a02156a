# Timeouts in series

Each step of a command had its own timeout below 2 s, but their sum did not. All figures are from
four nodes with etcd on two cores of a shared machine.

## A write with one silent node

The chaos runs saw small writes take 2.4 to 2.8 s. One paused node could cost a write a timeout on
the control port (1 s), the extent (1.2 s), the manifest (2.4 s), the commit node (1 s) and the
check of its holders (1 s plus a 1 s delay), because no step told the next.

The test pauses each node in turn and starts eight 100-row writes at once, two through each node.

| Change | Slowest of 32 writes |
|---|---|
| First attempts of 0.5 to 0.65 s; the client's two ports share their suspects | 2.52 s (next: 1.80 s) |
| Workers also remember timeouts, for manifests and compaction | 1.80 s |

Each row is one run. The cost is a higher chance of bypassing a node that is merely busy, which
leaves a small write's placement uneven.

## No catalog quorum

A client asks three nodes, because one may be partitioned from etcd. That took 1.7 + 2 × 0.55 s.

A short probe of the other nodes was rejected without a trial: a slow but healthy node would fail
it. Instead the client marks its later attempts, and a node whose own polls are overdue refuses them
at once. The first command then failed after 1.72 to 1.73 s in five of six trials (two members
killed, two paused, or three paused). The sixth took 2.62 s, probably because an earlier pause had
raised the adaptive threshold. With the minimum threshold whenever etcd itself reports an outage,
six of six took 1.73 to 1.74 s. A local platform with over eight nodes per core polls less often,
so its first command can still take longer.
