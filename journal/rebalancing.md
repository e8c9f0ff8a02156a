# Rebalancing

In 0.2.0, a 14 s reboot took four nodes from 143, 137, 143 and 137 MB to 193, 186, 180 and 0 MB for
good. Rebalancing is now a relocation with moves, so it shares repair's jobs, intent and commit.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Load | Bytes in the current manifests | `used_bytes` includes moved copies that pins hold, so rounds would overshoot |
| Planning unit | Groups of extents with equal holders | The leader cannot list six million extents each round. Quotas for each node cannot respect failure domains centrally |
| Commit | A new record of the same version | Repair rewrites the record in place. Two such rounds could free both copies under a running pull |
| Round size | 4 GiB or half the free memory of each target | One round would lose minutes of copying whenever a writer replaces a shard |

The first trigger was any node that restarted and held 8% too little. An existing test showed that a
one-second restart then moved data, so a rolling restart would undo weighted partitions. A node now
counts only if it is new, or if an array changed in its absence.

## Measurements

All are from a shared 32-vCPU KVM guest at a load average of 10 to 30.

- Planning one round for 65 nodes and 256 shards takes 0.12 CPU seconds with 16 holder groups in
  each shard, and 0.47 with 600.
- On etcd, beside 104 appends a second, a fifth node had its 86 MiB after 4.6 s. The slowest append
  took 0.29 s.
- `python -m benchmarks.repair --gigabytes 1.5 --cores 2` on eight vCPUs: four nodes grew to six
  in 4.4 s, and ended at 481 to 500 MB. A rate-capped pull went from 8.2 to 5.8 s.

| Repair of one node | Alone | Beside a slow pull | Under full load |
|---|---|---|---|
| 935 MB | 0.54, 0.62, 1.35 s | 0.58, 0.78, 1.17 s | 2.08, 2.15, 2.27 s |
| 1,700 MB | 1.24, 1.44, 1.61 s | 1.13, 1.78, 2.00 s | 2.39, 2.75, 3.62 s |

The benchmark's first version waited for `under_replicated_bytes`, which changes once a second, and
so measured 1.0 s under every load.
