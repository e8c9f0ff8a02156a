# Where the main job's time goes

## Question

One machine cannot show which of 88 machines finish last, or why, because its nodes share their cores.
How long does the main job take on separate machines with streams, beside the limit of those machines,
and do they compute, send or wait?

## Method

`python -m benchmarks.real_size --timelines DIRECTORY` samples every host ten times a second, and
`python -m benchmarks.timeline FILE` prints the tables. Python 3.11, TLS, the `meters` table in two copies,
three etcd members on their own machines. Every pulled row was checked. Each table is one run.

The machines are AMD EPYC VMs with 8 cores and 32 GB, the largest on offer. Their network is a software tunnel that runs
on the same cores. Their hosts withhold 0 to 55% of the CPU time, shown as *Stolen*.

- A host has finished a phase when it has done 99% of its own work in it. Times count from the phase's start.
- The shares are of all cores' time until 90% of the hosts have finished. *Bulk* and *Worker, control* compute.
  *Network, others* is the kernel's and the tunnel's sending, and the sampler.
- *Idle, bytes queued* waits for the network: the host's sockets have unacknowledged or unread bytes. *Idle otherwise* waits for other nodes.
- **The limit** is measured right after the pull. Each receiver fetches an equal share of the pull's wire bytes over eight
  unencrypted sockets, with no filter or storage. The limit is those bytes over the sum of the receivers' rates, which assumes a perfect balance.

## 904 GB from 64 machines onto 24, at cd6635a1

Twenty-four such machines cannot hold 3 TB, so this is the largest slice that fits: a scattered 33% of 2.76 TB, 194 GB on the wire.

**Visible after 33.5 s, where the limit is 22.6 s: 1.5 times the limit.** Sockets with equal shares took 16.6 to 40.4 s.

| Phase | Side | Seconds | 50% / 90% / last | Bulk | Worker, control | Network, others | Disk | Stolen | Idle, bytes queued | Idle otherwise | Last 10% over the median: work, rate, stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| accept |  | 0.09 |  |  |  |  |  |  |  |  |  |
| count | source | 1.73 | 0.9 / 1.4 / 1.7 | 7% | 3% | 3% | 0% | 7% | 0% | 79% | 1.13x, 0.72x, +0.9 |
| reserve |  | 0.18 |  |  |  |  |  |  |  |  |  |
| plan |  | 0.02 |  |  |  |  |  |  |  |  |  |
| stream | source | 29.45 | 25.2 / 27.4 / 28.4 | 13% | 2% | 7% | 0% | 10% | 62% | 7% | 1.04x, 0.94x, +0.1 |
| stream | destination | 29.45 | 29.2 / 29.2 / 29.3 | 20% | 5% | 18% | 0% | 16% | 34% | 6% | 0.97x, 0.97x, +0.2 |
| commit |  | 1.91 |  |  |  |  |  |  |  |  |  |
| replicate | destination | 82.86 | 32.6 / 62.6 / 81.8 | 16% | 2% | 9% | 0% | 10% | 49% | 14% | 1.60x, 0.70x, +2.2 |

- The stream waits for the network, and has no tail, because fast receivers take stripes from slow ones: they received 4.2 to 12.6 GB.
- The count and the commit are 3.6 s in which the machines mostly wait.
- **Replication is a tail.** The slow machines, which took the fewest rows from the source, must then take the most copies: 12 GB against 3 GB.

With commands and a second destination beside it, and a source destroyed after 24 s, the pull was visible after 34.2 s.

| Commands beside that pull, ms | Source: typical | Slowest 1% | Destination: typical | Slowest 1% |
|---|---|---|---|---|
| `list_arrays` | 47 | 692 | 29 | 154 |
| Append | 180 | 1,881 | 231 | 967 |
| `LIMIT 20` | 416 | **38,571** | 73 | 513 |
| One-row update | **34,655** | **Failed** | 343 | 1,067 |
| Aggregate of the newest 1%, full scan | **Failed** | **Failed** | 86 | 389 |

The worker of the node with the newest rows was [saturated by the aggregates](scans-by-node.md#shares-for-a-hot-shard), and their backlog
filled the admission slots of the other commands. No local test had shown that.

The same source, 165 GB partitioned and sorted by a Zipf key, in the cluster's first pull: **56.2 s**. A plain pull's rate would give about 6 s.

| Phase | Side | Seconds | 50% / 90% / last | Bulk | Worker, control | Network, others | Disk | Stolen | Idle, bytes queued | Idle otherwise | Last 10% over the median: work, rate, stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| accept |  | 0.05 |  |  |  |  |  |  |  |  |  |
| count | source | 2.61 | 1.3 / 1.9 / 2.0 | 8% | 3% | 3% | 0% | 6% | 0% | 80% | 1.01x, 0.70x, +0.2 |
| reserve |  | 0.10 |  |  |  |  |  |  |  |  |  |
| plan |  | 0.02 |  |  |  |  |  |  |  |  |  |
| stage | source | 25.30 | 13.4 / 20.6 / 22.8 | 5% | 1% | 4% | 0% | 6% | 30% | 54% | 0.90x, 0.62x, +0.3 |
| stage | destination | 25.30 | 7.8 / 13.8 / 22.7 | 23% | 7% | 9% | 0% | 14% | 14% | 34% | 1.04x, 0.49x, +2.1 |
| sort | destination | 27.73 | 26.5 / 27.3 / 27.5 | 28% | 4% | 11% | 0% | 15% | 38% | 5% | 1.13x, 1.05x, +2.6 |
| commit |  | 0.22 |  |  |  |  |  |  |  |  |  |
| replicate | destination | 10.05 | 7.0 / 9.7 / 9.9 | 5% | 1% | 6% | 0% | 9% | 62% | 17% | 4.12x, 3.40x, +0.9 |

Staging waited 15 s for its slowest receivers, because a shuffle moved no stripes. In the sort phase each node sent 3.3 GB for the 1.55 GB that it had staged.

On four sources and two receivers with 25 GB budgets, the kernel killed a worker for memory after such a pull. Each bulk process had kept
about 320 MB, beside 4 GB of the benchmark's readers.

## A hot shard

Seventeen nodes on two cores show which worker pays for the aggregates, but not the rate that 17 machines sustain. Does sending shares to
the copies' holders raise it? [Yes, from under four a second to eight](scans-by-node.md#shares-for-a-hot-shard).

## 3 TB

Does the full slice behave like a third of it, on more than three times as many receivers? Did the changes above remove the waiting?
