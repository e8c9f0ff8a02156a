# TLS handshakes at 1,000 nodes

## Problem

At 700 → 300, counting took 0.23 s with open connections and 1.0 to 3.5 s without. With twelve
concurrent pulls it stayed at 2.7 to 3.5 s in every round. The logs showed three false failure
reports and one takeover.

A coordinator opened 700 connections at once. My explanation is that the handshakes blocked its
event loop beyond the client's 1 s inactivity timeout. The client then moved to another node, so its
next pull started without connections again.

## Options

Twelve concurrent pulls of 4.65 GB; the first round follows a start or uses new coordinators.

| Option | Rounds, s | Count phase, s | Destination status p99 |
|---|---|---|---|
| No limit | 12.0, 7.6, 6.7 | 3.5, 2.7, 3.4 | 2,273 ms |
| One new connection per loop iteration, inside the call's timeout | Failed | | |
| The same, before the timeout starts | 8.2, 4.1, 4.0 | 2.1, 0.3, 0.3 | 752 ms |

The first attempt failed because queued calls timed out before they started. The coordinator then
excluded every receiver but one, and the slice did not fit there.

The builds also differ by a few unrelated commits. I did not try a semaphore around the handshake:
during a partition, silent addresses would hold all its slots. A call with an idle connection skips
the queue, so heartbeats do not wait. One false failure report remained in the last three rounds.

## What remains

Planning blocks the coordinator for 0.12 to 0.2 s. A cold coordinator still pays for 1,000
handshakes; a tree of relays would divide that.
