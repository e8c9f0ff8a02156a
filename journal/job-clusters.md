# Job clusters

## Problem

A cluster in a batch job needed `init`, two `trust` commands, a reload of every source node, three
etcd members and a grant. A finished job kept its pins, and its leftover store blocked the next.

## How a job authenticates

| Option | Verdict |
|---|---|
| Give jobs the team's CA key | Rejected: it neither expires nor can be revoked alone, and every job is then the whole team. |
| An intermediate CA | Impossible for existing teams, whose CA has a path length of 0. |
| A client certificate from the team's CA, with a proxy certificate (RFC 3820) for each job | Rejected. etcd accepts every certificate of that CA, so the credential would open the catalog of the team's permanent cluster. |
| Claims that the team's CA signs, sent as a token, with a secret that each job adds | Chosen. Both ports already carry tokens. |

A token is a bearer secret, so each source gets its own. The job's ID is a hash of its secret: pin IDs,
which operators see, then reveal nothing with which another job could act. The credential's ID contains
its expiry, so a source forgets a revocation when it is no longer needed. Verification needs no catalog,
and revocation travels with the team's grants. A job's pull thus outlasts a catalog outage like any other.

The first design kept the queue's slots by transfer ID. Two jobs with the same ID would have shared one
slot, so the key now includes the job.

## How ranks find each other

| Option | Verdict |
|---|---|
| Files only | Rejected. Every key would be on the shared file system, each step would wait for NFS's caches, and the files of a killed job look like those of a starting one. |
| `multiprocessing.connection` | Rejected: it authenticates, but would send the keys unencrypted. |
| One file with an address and a key pair, then TLS | Chosen. A stale file leads nowhere, and a closed connection reports a lost rank. |

The catalog is SQLite if all ranks are on one host, and otherwise etcd in shared memory. Serving SQLite
from rank 0 would remove the need for an etcd binary, but is a third backend, and was not built.

The cleanup process killed registered sessions by ID alone. A job can run for days, by which time the ID
of a restarted node may lead another job's session, so it now also compares the leader's start time.

## Measurements

`python -m benchmarks.job_start`, as an unprivileged user on Debian's Python 3.11, from a wheel, with
compiled kernels. Each rank has its own loopback address. Slurm is Debian's 22.05, with one node.

| Launcher | Ranks | Cores | To the first pull, s | To exit, s |
|---|---|---|---|---|
| `srun` | 6 | 3 | 10.1, 9.8 | 10.7, 10.4 |
| `mpirun` | 24 | 3 | 30.3 | 32.3 |
| `srun` | 24 | 24 | 9.5, 9.5, 9.2 | 10.2, 10.1, 9.8 |
| `mpirun` | 24 | 24 | 9.3, 9.3, 9.4 | 9.9, 9.8, 9.9 |

The target was 15 s for 24 ranks. Compiling the kernels first took 47 s on eight cores. All ranks were
on one machine, so no shared file system was involved.
