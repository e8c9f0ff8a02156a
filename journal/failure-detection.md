# Failure detection and idle cost

Liveness comes from a ring of probes, and reaches the catalog only when it changes. etcd leases
were not used: SQLite has none, a leader change resets them, and they show that a node reaches
etcd rather than that other nodes reach it.

All figures are single runs on a shared 32-core machine at load averages from 27 to 180.

`python -m benchmarks.control_plane --nodes N`, with etcd:

| Nodes | Idle CPU per node | etcd CPU | Memory per node | Crash seen | Pause seen | Status, first and later |
|---|---|---|---|---|---|---|
| 10 | 0.76% | 21% | 42 MiB | 0.2–0.5 s | 1.8 s | 0.06, 0.02 s |
| 100 | 0.74% | 64% | 30 MiB | 0.4–1.0 s | 1.6 s | 0.37, 0.03 s |
| 250 | 0.70% | 116% | 29 MiB | 0.4–0.8 s | 2.0 s | 1.42, 0.12–0.20 s |

The median node had 13 to 15 sockets. The maximum was 22, 62 and 130. An earlier set of runs,
with a 15 s idle timeout on connections, had maxima of 12, 12 and 14. The suspected cause is
connections left from the status call at start-up; that was not confirmed.

## Fixed timeouts failed under overload

The first version used fixed timeouts for probes, status calls and hedging. With 64 + 24 nodes and
etcd on two cores, the status reported all 64 nodes of one cluster as dead after 120 s. The likely
mechanism: a timeout closes its connection, so the next attempt also pays for a TLS handshake.

| Cumulative change | Start | Idle cores | Write of 5 million rows |
|---|---|---|---|
| Fixed timeouts | fails | not measured | not reached |
| Timeouts follow latency, late calls keep running, polls share one catalog read, fewer Go threads | 24 s | 1.0 | 24 and 85 s |
| Polling intervals scaled by nodes per core (5.5 here) | 18 and 22 s | 0.5 | 17 and 14 s |

The changes in the second row were not measured separately. After them, polling still took most
of both cores during a write and starved the workers, which run at nice 10.

The adaptive timeout has a cost. A resumed node answers its old probes late, which raises the
timeout, so a second pause a few seconds later was seen after 6.3 to 6.8 s instead of 1.6 to 2.3 s.
