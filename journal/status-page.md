# Rates and limits in the status

All figures are from local platforms on a shared, loaded machine.

## Rate

| Option | Result |
|---|---|
| The page subtracts the byte counters of two refreshes | 0 B/s in 5 of 28 refreshes, and 25 times the link rate after a coordinator pause |
| The coordinator subtracts its totals at four checkpoints | Steady at 2.0 MB/s under a 2.25 MB/s cap, but 1.3 and then 4.1 MB/s after a 4 s pause, when a late receiver's bytes entered the total at once |
| The coordinator sums each part's rate between that part's own reports (chosen) | A late report brings its own time. 1.9 to 2.7 MB/s around the same pause |

The first version of the last option reported 0 for 1.3 s, until a checkpoint held a report. It now
starts with the mean of the streaming phase.

## One slow node

Each receiver compares its own senders. A comparison across receivers was rejected without a trial:
from 64 nodes to 24, a sender serves few receivers, so a slow receiver would implicate its senders.

A sender on a 10 Mbit/s link among 200 Mbit/s links was first reported as `queue`, because its slots
were full. The status now adds the resource that the admitted requests wait for. With two copies,
receivers avoided that sender and still filled their links, so it is not named.

## Memory that pins hold

An exact figure needs every manifest and each node's pruning state on every refresh. The page gives
an upper bound from the version records instead. For a dropped array with a full pull it showed
294.2 MB, and the nodes used 294.9 MB. After a small change to every shard it is far too high.
