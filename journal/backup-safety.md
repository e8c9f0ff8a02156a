# Backups that restore when they are listed

In 0.3.0 a listing read only a backup's record, a deletion trusted the list files, and a restore took
the newest record that it could see. Fourteen fault cases showed each of those to be wrong.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a listing knows that a backup is whole | One job a shard reads the saved manifest, and has each holder check its files' headers. The same job, with another `Check`, verifies, protects files from a deletion and copies a draining node's files | Sending each node's file names to the coordinator: 51 MB a backup at 40 TB, times 64 with a shared directory. Per-node counts in the record: wrong after any move |
| Missing or damaged list files | A deletion first repeats the kept backups' batches. Those are deterministic, so an intact list is found by name and nothing is written | Reading all lists for each batch is quadratic. Refusing to delete leaves the operator no way out |
| The newest backup, with a node down | The catalog names the newest acknowledged backup. Without that key, any silent node blocks the default | A majority rule fails backups in a degraded cluster. Always blocking makes one lost machine block restores from a shared directory |
| Two clusters in one directory | A marker with the cluster's name | The UUID changes when a cluster is created anew on its old directories, which is a documented way to recover. A subdirectory for each cluster would move released data. Two live clusters with one name are still not told apart |
| Deleting on a full disk | Each moved file is unlinked at once, and a deleted backup's directory serves as the trash if `mkdir` fails | Always reusing that directory: an interrupted deletion would leave no ID to repeat |
| `new_name` | New extent IDs, with the old lineage | Shared IDs: an object has one intent tag, and each array its own repair intent |
| Undoing an update at 90% | Each worker indexes the checksums of its objects' first 16 blocks once, and derives from the best match after comparing the bytes | Following lineage: an update of many rows starts a new origin. Trusting the 64-bit checksum: a user can construct a collision |

`verify=True` is now the default, so an incremental backup reads all the files that it reuses. That
cost was not measured. A modification time would have caught the test's damage, but not a bad sector.

A failure on the way: the copy of a draining node's file wrote unsigned checksums into a header of
signed ones. The drain test caught it.
