# Identity and revocation

## Tickets

A worker gave each ticket 3 s of grace from its first use, so a reader that waited until after a
revocation read everything.

| Option | Outcome |
|---|---|
| An expiry time in the ticket | Not built. It compares nodes' clocks, needs renewal in every reader, and ends transfers during a catalog outage |
| A catalog read on first use | Not built. It adds an etcd call on every source node to each small pull |
| Check every request against records that the node already has | Chosen |

The reply that authenticates a user's token now carries the grants, so that check needs no call.
A peer's first request in 3 s costs one call to the control process, which answers from its replica.
Only a denial waits for the catalog. A worker whose control process does not answer keeps serving
peers that hold a ticket. The added latency was not measured.

## Names

A user has a random ID, and a trusted cluster the hash of its CA when it was first trusted. Records
of 0.2.0 have an empty ID, as do its `peers` entries, so they keep their grants.

Accepting any CA bundle that shares a certificate with the trusted one would make rotation
automatic, but anyone can copy a public certificate into a bundle. `trust --rotated` is explicit.

The first version let a replacement cluster pull for 0.5 s after a reload, from the cached record of
its predecessor. The ID is now compared on every check.

## Untrusted clusters

In TLS 1.3 the client finishes its handshake before the server rejects its certificate, and saw only
a reset, as from a crash. It now asks the node, without a certificate, whether its CA is trusted.
