# RA7: `under_replicated_bytes` was 0 while a wiped node had restored nothing

- **Found by** a model that tested races in storage.
- **Symptom.** A node restarted empty and was cut from a manifest's holders. The status was healthy.
- **Cause.** A node counted an unreadable manifest only if it was one of that manifest's holders.
- **Fix.** Each node that holds extents of the shard counts it, until it has read the manifest.
- **Test.** `test_status_counts_copies_of_node_that_cannot_read_their_manifest`.
- **Cost.** The figure is an overestimate meanwhile: the size of the whole shard.
