# Revocation, failover and worker restarts

These choices follow from the requirements. The alternatives were not measured.

## Revocation

A revoked token must fail on every node and both ports, and the worker has no catalog connection.

| Option | Consequence |
|---|---|
| Read the catalog on every request | A quorum read for each command and each chunk |
| Push invalidations | A partitioned node misses them |
| Cache, and acknowledge a change at once | The token works for a while after `revoke` returns |
| **Cache for 0.5 s, and delay each acknowledgement by 0.5 s** | Only administrative calls are slower |

A cache entry's age counts from before its catalog read. The worker's check bypasses the control
process's cache, because two caches in series would double the staleness.

A review of the handlers found that a signed scan ticket outlived its grant for as long as the
version existed. Expiring tickets would need synchronized clocks and renewal in every reader.
Checking the grant on first use would add a catalog read on each sender to each small pull. The
worker instead rechecks on one request every 3 s, starting 3 s after it first sees the reader. A
revoked reader can therefore use an old ticket for 3 s on a worker that has not seen it before.

## Failover

One timeout cannot both leave a paused node in a second and let a query run for a minute. Probing on
a second connection needs another handshake and a second thread. HTTP interim responses give the same
signal on the request's own connection, and cost one timer for requests shorter than 0.25 s.

## Worker restarts

Forking the first worker shares the imported modules and kernels. Forking a replacement from a control
process that has threads is unsafe, and a dedicated fork parent would add a third process to each
node. Restarts are rare, so a replacement is a new interpreter.
