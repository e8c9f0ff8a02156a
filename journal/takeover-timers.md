# Timers across a takeover, and the cost of a restart

## Timers

**Problem.** A new coordinator restarted the stall timer and omitted the current phase from
`deadline`. Wall clocks cannot fix that: [the chaos runs](chaos-checker.md) skew them by days.

| Option | Outcome |
|---|---|
| Write the timers every few seconds | Rejected. Each catalog change makes every node's collector read a snapshot. |
| Send them in the replies to watchers' probes | Rejected. They are lost when all processes crash. |
| Write them with each record, and when a stall starts or ends | Chosen. A healthy transfer adds no write. |

A successor adds the record's age. A watcher knows how long it has seen that revision. A restarted
coordinator uses the smaller of its own wall-clock and monotonic differences. Both are lower bounds,
so an error only delays a failure. A successor always gets 1.5 s to learn that a stall has ended.

`experiments/takeover_timers.py` kills the coordinator after 7 s. One run each, other cores busy:

| Limit | 0.1.0 | New |
|---|---|---|
| `deadline=10` | 17.6 s | 10.2 s |
| `stall_timeout=10`, source dead from the start | 18.6 s | 11.1 s |

Acceptance had its own 15 s timeout, so a 22 s cut failed a pull with `stall_timeout=60`. It is gone.

## A stall without a fault

One chaos attempt with `stall_timeout=0.5` stalled with no fault active. My first guess was report
delay: progress reaches the coordinator only when a poll returns. The coordinator now waits for the
open polls before it fails an attempt, but that was not enough. With two concurrent pulls under
`node_mbit=8`, as in the chaos workload, 11 of 12 stalled both before and after. The sender waited
for the cap in silence, for up to 2 s. Once that wait counted as progress, 0 of 12 stalled. The
original failure was not traced, so this is its likely cause.

## A restarted coordinator

It added 6.5 s at 64 → 24 and 10 Mbit/s, against 5 s allowed. We suspected the takeover, but that
needs two rounds of 0.4 s and so ends within the 2 s of downtime. Two other causes remain, which I
did not separate at that size:

- The benchmark asked for the status every 20 ms. Each call read the whole record from etcd over the
  coordinator's shaped link, and after the takeover a second receiver forwarded it. With a call every
  0.2 s and a warm reference, 0.1.0 itself adds only 2.8 s at 8 → 3. Status calls on the coordinator
  and probes now compare revisions only.
- Six chunks in flight were up to 5 s of link time, all lost with the process. Slow links now use
  fewer streams.

| 64 → 24 on 8 cores, one run | Seconds | Added | Resent, at the switch |
|---|---|---|---|
| No fault | 33.43 | | |
| Receiver restarted | 34.60 | 1.17 | 0.03% |
| Coordinator restarted | 36.51 | 3.08 | 0.12% |

Two changes came from reading and have no measurement. A restarted node takes back its own transfers
at once. A receiver no longer discards its chunks in flight when repair on the source changes the
holders, unless it has been idle for 1 s.
