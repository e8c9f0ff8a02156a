# Backups

The only backup in 0.2.0 was an export through one client. The options below were compared by
reasoning; only the chosen design was built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| File layout | One file for each extent or manifest. Existence makes a backup incremental | Pack files need an index, and a rewrite on deletion |
| Who writes | An extent's holders take turns, and skip a file that exists. A shared directory gets one copy, separate disks one each, and no setting says which | One writer for each extent halves the bytes on separate disks, but one machine that does not return from the power cut would void the backup |
| Commit point | A record in every directory, after all files are synced | A catalog record does not survive the catalog |
| Finding unused files | Each backup lists its files beside its record | Hard links give reference counts for free, but copying tools expand them and some shared file systems lack them. Reading manifests would make each node read all 64 nodes' manifests |
| Extent IDs after a restore | The same. Surviving copies are reused, and lineage and incremental backups continue | New IDs need memory for a second array |
| Copies in a restore | Every holder reads its file. Repair adds the copies that have none | Reading once and copying halves the reads from a shared disk, but adds a second phase. It is the next step if that disk is the limit |

Reusing IDs has a cost: an object has one intent tag, so restore, repair and rebalancing must share
one intent ID. `ExclusiveIntent` gives it to one of them at a time, by priority.

The catalog lock does not stop a paused worker from resuming a deletion. The file system fences it
instead; `backup/directory.py` has the protocol.

## Failures

- The first version sealed an object before it had checked the file's length. The restore failed,
  but the next attempt found the copy and succeeded, which the damage test caught.
- The first deletion removed records and objects node by node. With separate disks, a crash would
  have left a listed backup without some of its files. All records now go first.

## Measurements

`python -m benchmarks.backup local DIRECTORY` on a shared 32-vCPU KVM guest with a virtual disk:

| Run | Disk write | Backup | Disk read | Restore, one copy |
|---|---|---|---|---|
| 1 GB, 3 nodes | 3,718 MB/s | 2,781 MB/s | 1,471 MB/s | 1,785 MB/s |
| 4 GB, 4 nodes | 4,583 MB/s | 2,542 MB/s | 3,520 MB/s | 1,487 MB/s |
| 4 GB, 4 nodes | 3,635 MB/s | 2,157 MB/s | 3,591 MB/s | 1,275 MB/s |
| 4 GB, 4 nodes | 3,412 MB/s | 2,661 MB/s | 2,593 MB/s | 1,628 MB/s |

The backups reach 55 to 78% of this disk, below the target of 80%. They take under 2 s, of which
about 0.2 s does not depend on the size. The restores stored two copies in that time.

The sync of each file was the suspect, but is not the main cost. Without Shardwire, 64 threads wrote
12 MiB files at 3,003 and 3,574 MB/s with a sync after each, at 3,096 and 3,956 with all syncs at
the end, and at 1,647 and 1,367 with `O_DIRECT`. The disk's own rate was then 2,424 and 2,566 MB/s,
so it varies almost twofold on this machine.

An update or a scattered delete gives each touched extent a new ID, so the next backup writes it
whole, although memory shares its unchanged blocks. A file for each block would avoid that, at the
cost of ten or more times as many files and syncs.
