# Catalog transactions

## Ambiguous etcd writes

An etcd write that times out can still commit. Sending it again can report a conflict with
itself, or overwrite a later write.

| Option | Assessment |
|---|---|
| Report "unknown" after every timeout | Each paused member becomes every caller's problem. Not built |
| One marker key per transaction | Exact, but markers need expiry, and expiry reopens the race. Not built |
| One reusable slot key per concurrent writer | Exact, bounded, no expiry. Chosen |

Slots make writes safe to hedge, so the client tries another member after 0.25 s of silence. A
reported conflict needs a second step when a delivery is unresolved: "key is absent" can become
true again, so the client overwrites its slot before it answers.

## SQLite

A transaction is one `INSERT` statement with triggers. With `BEGIN` and several statements, a
thread would hold the cluster's write lock while it waits for the GIL. That alternative was not
measured. A process that is stopped inside the statement still blocks other writers.

Medians of 300 calls, including the commit log, from `python -m benchmarks.control_plane` on a
32-core machine at load average 27:

| Backend | Read | Write |
|---|---|---|
| SQLite | 0.12 ms | 0.6 ms |
| etcd 3.4.23, three members, TLS | 3.7 ms | 6.0 ms |

## Without a quorum

A catalog request gives up after 1.7 s, which leaves room for an election, and after 0.55 s once
the outage is older than that. A client asks three nodes. Its first command failed after 2.8 to
3.0 s and later ones after 1.7 s, so the first missed 2 s as the client saw it.
[Timeouts in series](failover-timeouts.md) has the fix.

## A restored backup

A node detects an old backup by a revision below the highest that it has seen. A test showed the
gap: a node that had not yet seen the last commit accepted the backup and reported an existing array
as absent. Its writes could also raise the revision until no node noticed. The first node that
detects the rollback now marks the catalog's identity, which fences every node. Until then, a node
that has not seen the later revisions can still answer from the backup.
