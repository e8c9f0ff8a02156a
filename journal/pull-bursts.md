# Bursts of pulls

## Problem

With 200 simultaneous pulls (`python -m benchmarks.queries --pulls 200`), a 100-row query took up to
5 s, against a promise of 2 s. The control process's profile was flat.

Unless noted, the figures come from a copy of that benchmark that counted and timed every call,
command and catalog request in the control processes. It also queried from a second client process.
It has 3 source and 2 destination nodes with `core_count=2`, and etcd. The 32-core machine was
shared, at the load averages given, so times are comparable only roughly.

## Causes

| Suspect | Finding |
|---|---|
| The event loop's run queue | Not the cause at 200 pulls: its lag was 3 ms on average, and at most 0.11 s. |
| The catalog | Not the cause: no request took over 0.18 s. |
| Waiting for a connection | A cause. `pin_snapshot` took at most 0.04 s on the source, and up to 1.99 s for its caller. A node opens one connection at a time, and calls of all endpoints waited in one queue behind hundreds of long polls. |
| Workers that run all pulls at once | A cause. With fair connections, a query on the source still spent 1.79 s in its call to the worker. |
| Periodic work | It grows with the square of the burst, because each pull lasts as long as the burst. 200 pulls saved their records 1,000 times, but made 2,265 checkpoints, 1,526 pin calls, 4,664 reservations, 4,043 count polls and 5,803 status polls. |
| The accept loop | It took one connection in each iteration. 200 clients made 540 to 733 connections, probably because they timed out in the backlog and failed over. Their polls then had to be forwarded. |
| The benchmark's own process | A small part: 1.75 s for the slowest query, against 0.96 s from the second process. |

## Options

Each row includes the fair connections of the second. There is one run of each.

| Change | Load | Seconds | Slowest query, s | Destination control, CPU s | All workers, CPU s |
|---|---|---|---|---|---|
| None | 42 | 17.0 | 1.75 | 24.0 | 51 |
| Connections in round-robin order of endpoints | 16 | 19.5 | 1.79 (0.79 on the destination) | 28.7 | 67 |
| 16 slots, each for at most 2 s | 26 | 22.5 | 1.77 | 29.5 | 71 |
| 16 slots that expire when no pull ends | 206 | 62.8 | 7.65 | 50.3 | 73 |
| 8 such slots | 173 | 37.3 | 3.52 | 23.6 | 38 |
| 4 such slots | 43 | 16.5 | 1.15 | 9.6 | 20 |

The last three rows also have longer status polls, which reduced those to 3,450 with 8 slots.

- A fixed expiry failed. Two nodes started 16 pulls a second, and the workers finished 9.
- Longer pins for queued pulls reduced the pin calls from 52 to 39 a second.
- Accepting 16 connections at a time reduced the clients' connections from 597 to 202.
- A queue before acceptance would make waiting free, but a pull request is itself a command that
  must be answered promptly. It was not built.
- Four slots would serialize the round trips of small pulls from a distant source, so the count
  grows with the fastest call. That rule was not measured on a long path.

## Result

| Version | Load | Seconds | Slowest query, s | Last acceptance, s | Destination control, CPU s | All workers, CPU s | etcd, CPU s |
|---|---|---|---|---|---|---|---|
| Before | 42 | 17.0 | 1.75 | 3.4 | 24.0 | 51 | 31 |
| After | 91 | 28.5 | 0.90 | 5.1 | 17.1 | 38 | 31 |
| Before | 316 | 44.2 | 4.78 | 12.4 | 37.9 | 48 | 56 |
| After | 243 | 30.6 | 0.92 | 5.5 | 16.9 | 34 | 33 |
| Before | 89 | 26.0 | 4.62 | 5.8 | 34.7 | 65 | 49 |
| After | 61 | 15.2 | 0.46 | 2.3 | 12.2 | 41 | 25 |

One more run of the old version was stopped after 100 s without a result.

The benchmark itself gave 23.8 s, 160 threads and a slowest query of 3.25 s before, at a load of
about 68. Afterwards it gave 13.6 s, 52 threads and 0.28 s, at a load of about 50.

## What remains

- Acceptance is not paced. The last of 200 pulls is accepted after 2.3 to 5.5 s. With 600 pulls at a
  load of 131, all committed in 90 s, but acceptance took 30 s. In its first seconds a query on the
  destination took 4.8 s, against a median of 0.12 s. A limit on concurrent acceptances for each
  user should fix that, but it must still report an unavailable catalog within 2 s.
- The long pulls of one user through one node start in groups of at least 4, every 2 s. The twelfth
  waits up to 4 s, and so does a short pull behind them.
- The slot count does not grow with the cluster's cores. Large clusters were not measured.
