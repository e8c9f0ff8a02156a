# Scans on saturated CPUs

## Problem

In `python -m benchmarks.concurrency` (176 nodes on 32 vCPUs, Python 3.11), commands beside three
full scans missed their p99 limit of 2 s. Source queries took 1,214 / 4,559 ms (p50 / p99), against
78 / 700 ms in 0.2.0. **The changes below reduce that, but updates and 100-row pulls still miss.**

## Profile

- Most of the workers' CPU time has normal priority: 95 s in one round, against 27 s at nice 10.
- In 13 source workers, connection threads had used 33.6 s, spare threads 13.1 s, event loops 11.6 s
  and the nice-10 pool 11.0 s. The pool had waited 384 s in the run queue. At that ratio, most tasks
  exceed 50 ms of wall time, which let spare threads run bulk work, and most batches are overdue.
- Up to 18% of the CPU time was idle while threads waited. With autogroup scheduling, the 352 node
  processes share the weight of one session, and each of 39 etcd members has its own.

## Changes

| | Change |
|---|---|
| A | The interval of polls and offers is half of the scan's age, from 25 ms to 0.5 s. A node with queued tasks declines offers. |
| B | A job with at most one queued task is short for 20 ms instead of 5. A short update's writers have normal priority. |
| C | The leader's own batch is not repeated. In the final form it is, after 1.5 s. |
| D | Spare threads serve long jobs only after a task has used 50 ms of CPU time. |
| E | Above 16 concurrent calls, probe delays and the first probe timeout are doubled. |

## Measurements

Each row is one round with seed 1, except those marked Before, which come from an idle machine and
another seed. Other jobs ran on up to six cores. Rounds differ by a factor of two, so no change has a
reliable figure of its own. Times are in ms, and a single figure is the worst p99 of the three sides.

| `scans` | Source query, p50 / p99 | Query | Append | Update | 100-row pull | Full scans | CPU |
|---|---|---|---|---|---|---|---|
| Before | 1,214 / 4,559 | 4,559 | 4,368 | 9,626 | 5,536 | 9 | 87% |
| AB | 5,149 / 16,129 | 16,250 | 22,230 | 27,104 | 18,464 | 12 | 87% |
| ABC | 406 / 2,987 | 2,987 | 5,644 | 6,731 | 3,677 | 19 | 82% |
| ABC | 201 / 1,543 | 1,974 | 2,023 | 2,806 | 4,127 | 29 | 83% |
| ABC, bulk threads at nice 3 | 185 / 1,735 | 2,277 | 2,342 | 4,226 | 3,791 | 32 | 83% |
| ABC, bulk threads at nice 1 | 504 / 6,012 | 7,634 | 5,501 | 6,184 | 8,755 | 21 | 83% |
| ABCDE | 262 / 1,517 | 2,150 | 1,858 | 4,230 | 3,551 | 32 | 89% |
| ABCDE | 174 / 902 | 1,060 | 1,041 | 2,255 | 2,753 | 36 | 86% |
| **ABCE** | 262 / 1,729 | 3,079 | 1,440 | 3,294 | 4,637 | 29 | 91% |
| Defective build | 615 / 7,102 | 7,102 | 2,196 | 11,468 | 5,085 | 20 | 88% |
| Defective build | 607 / 9,225 | 9,570 | 2,544 | 11,831 | 5,251 | 17 | 90% |
| Defective build, nodes' autogroup at nice -15 | 204 / 1,104 | 1,104 | 1,097 | 2,089 | 2,162 | 47 | 98% |

In the defective build of ABCDE, an offer to a node that led no shard raised `AttributeError`, so
some of its scans may have failed early.

| Scenario | Build | Query | Append | Update | 100-row pull |
|---|---|---|---|---|---|
| `first-pulls` | Before | 2,145 | 2,470 | 4,274 | 3,730 |
| | ABC, without a preceding `cold` round | 12,379 | 12,145 | 18,930 | 15,996 |
| | Defective build | 2,752 | 2,999 | 3,888 | 4,117 |
| | ABCDE | 2,724 | 3,318 | 4,610 | 4,701 |
| | **ABCE** | 3,236 | 3,954 | 8,308 | 7,042 |
| `pulls` | Before | 1,701 | 1,205 | 2,109 | 2,086 |
| | Defective build | 1,546 | 1,161 | 1,585 | 2,815 |

A, B, C and E were adopted. D was not: ABCDE is within the noise of ABC, and reading another thread's
CPU clock failed six scheduler tests, with `EINVAL` or because their fake clock lacks it.

Priority inversion on the GIL was the first guess, but a smaller nice value gained nothing.

## What remains

- `first-pulls` did not improve, and its ABCE round was slower than before. That run's `cold` round
  had 55% busy CPUs instead of 34 to 37%, so other load is likely, but a regression is not excluded.
- The autogroup weight was the only change that used the idle CPU time. It was not adopted: it needs
  root, it has one round on a defective build, and 0.2.0 was measured without it.
- An overload can persist. One `first-pulls` round of the old code started beside a test suite and
  had not ended after three minutes. Its logs had about 4,800 failed renewals of mutation intents.
  The commands arrive at a fixed rate, and slow ones add renewals, pins and heartbeats.
- Not measured: the cost of A and C for a hot shard or a slow leader, and that of E for a paused node.
  By its constants, a wide scan now suspects a paused node after 1.2 s instead of 0.6 s.
