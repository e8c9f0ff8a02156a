# RV1: many busy arrays starved collection, repair and the status

Found by a review of the version index, before its first release.

- **Cause:** A reader lists about 27 changed arrays in one request, and only 3 if 32 nodes are down. It
  starts again if one of the others changes before its turn. With enough busy arrays one always does.
- **Fix:** After three attempts, one request lists all version keys and the reader's index entries.
  That costs what every snapshot cost before the index, and only under such a load.
- **Rejected:** Reading at a fixed revision, which SQLite lacks. Accepting listings of different
  revisions, which can miss both names of a renamed array and free its blocks.

**Second fix.** That listing grows with the catalog, so with 100,000 arrays it would exceed the catalog's
timeout. The rejected option now comes first: etcd returns the stale arrays at the revision of the
stamps. The full listing remains for a revision that is gone. That is the rule on SQLite, which has no
timeout for a read, and on a small etcd database, which is compacted every 2 s and is cheap to list.

Seconds for three snapshots on etcd, with the first fix and with one writer for each array. The writers and the reader
shared one event loop, and made 280 to 610 commits a second. The limit for all three was 6 s.

| Busy arrays | Nodes down | Before | After |
|---|---|---|---|
| 20 | 0 | 0.10, 0.11, 0.12 | 0.17, 0.30, 0.10 |
| 100 | 0 | none ended | 0.85, 1.07, 1.09 |
| 200 | 0 | none ended | 1.60, 1.81, limit reached |
| 20 | 8 | 0.18, 1.24, limit reached | 0.31, 0.35, 0.39 |
| 40 | 8 | none ended | 0.58, 0.65, 0.73 |

The same review found three leaks.

| Effect | Cause and fix |
|---|---|
| An idle node kept all columns of a dropped array for as long as a pull pinned it | A drop changes no version record, so it wrote no stamp. It now does. |
| A worker kept the IDs of temporary objects forever, and never became idle | Only the collector removed candidates, but shuffles and writers free their own objects. Each pass now discards the absent ones. |
| The readers of the status kept the name of every array that they had listed | Only a reader that deletes index entries cleared that record. A later listing or a reset now does too. |

Tests: `tests/catalog/test_version_index.py`, `tests/maintenance/test_transfers.py`,
`tests/maintenance/test_collector.py`.
