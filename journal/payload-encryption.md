# Payload encryption and connection reuse

All figures are CPU time on a shared 32-vCPU AMD EPYC guest under other load, with Python 3.11.7 and
OpenSSL 3.0.19. Compare figures within a table only.

## Problem

Every transferred byte crosses the data port. The `ssl` module returns one 16 KiB record for each
read, so every record costs system calls and a GIL handoff, and a receiver runs many streams.

## Options

`python -m journal.experiments.payload_encryption` fetches 1 GiB in 2 MiB chunks through the real
client and server, over loopback, on four cores. Cells are sender/receiver CPU seconds per GB for
three alternating runs.

| Payload | 1 stream | 8 streams |
|---|---|---|
| TLS records | 1.27/1.48, 1.40/1.24, 1.16/1.28 | 1.17/4.56, 1.08/4.05, 1.18/4.50 |
| AES-GCM, 256 KiB segments | 0.55/0.42, 0.40/0.37, 0.64/0.50 | 0.73/1.28, 0.71/1.06, 0.86/1.34 |
| Unencrypted (the bound) | 0.37/0.25, 0.40/0.25, 0.37/0.28 | 0.52/0.39, 0.62/0.43, 0.78/0.55 |

## Decision

AES-GCM segments: the median of both ends together is 2.7 times lower with one stream and 2.8 times
lower with eight. TLS still authenticates both ends and carries every message.

A new random key for each payload, sent inside TLS, leaves no key schedule and no nonce state that
outlives a frame. It also makes `tls=False` the same protocol without a key, so tokens never travel
unencrypted. Leaving TLS after the handshake was rejected without measurement: it adds round trips
and needs long-lived keys.

The costs are a framing that TLS-terminating proxies cannot forward, and a dependency on OpenSSL not
reading ahead. If it did, segments would fail authentication instead of delivering wrong bytes.

## Handshakes

The first guess was 2 ms for a handshake, so pools closed every idle connection after 15 s. A new
connection with one call measured 13 to 16 ms for both ends, against 0.10 to 0.13 ms for a pooled
call. Making the handshake itself cheaper failed (two runs, in memory, both ends):

| Handshake | ms |
|---|---|
| Mutual, between clusters | 9.6, 7.3 |
| Without the CA certificate in the chain | 6.4, 6.5 |
| Resumed from a session ticket | 6.2, 6.9 |

Pools now keep two connections to each address for 60 s and the others for 15 s. Ten minutes would
save more handshakes, but descriptors would take that long to return to their baseline.

## Not adopted: SO_RCVLOWAT

On a link shaped to 200 Mbit/s a read already returns 51 KB on average. The receiver used 1.92 and
1.57 CPU s/GB by default, 1.50 and 1.55 with a 64 KiB low-water mark, and 0.99 and 1.31 with 256 KiB.
Only the last gains, and it would make a slow sender look stalled.
