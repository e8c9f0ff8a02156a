# KA44: each partition and each computed column has a fixed cost

- **Found by** a model that read the journal.
- **Measured** in CPU seconds of three nodes on four cores of a busy machine, with 2,000 rows in each partition:

  | Operation | 102 partitions | 1,024 | Ratio |
  |---|---|---|---|
  | Pull | 1.93 | 18.5 | 9.6 |
  | `add_columns` | 0.86 | 8.44 | 9.8 |
  | Widening | 1.10 | 12.5 | 11.3 |
  | Update | 1.07 | 13.5 | 12.6 |
  | `drop_columns` | 0.76 | 8.39 | 11.0 |
  | Delete | 1.16 | 12.8 | 11.0 |
  | Upsert, while the delete is compacted | 1.39 | 24.2 | 17.4 |
  | Backup | 4.66 | 49.4 | 10.6 |
  | Verification | 3.38 | 33.2 | 9.8 |
  | Restore | 4.58 | 47.2 | 10.3 |
  | Deletion of both backups | 1.65 | 22.2 | 13.4 |

  These are single runs. The upsert's ratio was 59 before LM13; its figure includes the compaction,
  which starts only after the smaller upsert has ended. Other runs gave an update ratios of 9.3 to 12.9,
  and a profile of it showed no step that grows faster. The deletion was not profiled.
  A pull of two rows takes 0.85 CPU seconds with 1,000 computed columns, and 7.3 to 8.0 with 10,000.
- **Status: open.** The fixed costs remain: about 10 ms of CPU time for each partition of a change, most
  of it calls and manifests, and 45 ms in a backup. One call for many shards would reduce them.
