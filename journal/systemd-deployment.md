# Following the deployment guide under systemd

## Method

Nobody had run the guide's install steps or its unit file. I ran them in Debian 12 containers
(debootstrap, systemd-nspawn, systemd 252) on a private bridge: four source nodes, two destination
nodes, six etcd 3.4.23 members and an operator. The install ran once, from a directory of wheels, and
the containers shared it as an overlay layer. They shared four cores of a busy machine, so the times
are rough. The checks compare whole tables, one of them with `replicas=1`, which repair cannot restore.

## What failed in the 0.1.0 guide

| Problem | Change |
|---|---|
| Debian's `etcd-server` package starts a member on ports 2379 and 2380, so ours could not bind | The guide disables it |
| After five quick failures systemd stopped restarting the unit, and it stayed down once the port was free | `StartLimitIntervalSec=0` |
| A node without a reachable catalog logged nothing for the 30 s that it waited | Reported for the node's start-up code |

Two more changes came from reading. The guide upgraded a running node's virtual environment in place,
where a restarted worker would import another release than its control process; each release now has
its own directory. And one unit name served both programs, so a host could not run both.

## Results

| Step | 0.1.0 with its unit | The next release with the new units |
|---|---|---|
| `SIGKILL` of the service | Ready after 3.3 s, data kept | Data kept; also after a kill of the worker alone |
| Stop of all nodes, then start | Stops in 0.3 s with code 0, data kept | |
| Rolling restart under reads | 28 reads, none failed, slowest 1.25 s | With three etcd members too: 92 reads, none failed, slowest 0.92 s |
| Reboot of a node and of an etcd member | | Both return, and the node restores its copies |
| `RemoveIPC=yes` | | The store is deleted at the stop, as the guide warns |

The upgrade from 0.1.0 (255fa10) to cec5f26 took the clusters down for 4.6 and 5.6 s, and kept every
array, the grant and the transfer records. With only the destination upgraded, a pull failed in 0.2 s
with "received protocol version 1, but only 2 is supported".

The containers could not test `OOMPolicy`, for lack of a memory controller, or `LimitNICE`, for lack
of `CAP_SYS_RESOURCE`.
