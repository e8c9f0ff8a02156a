# ON1: A cluster that was trusted again got its old grants back

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After its `peers` entry was removed, a cluster's grants could be neither listed nor revoked. A later
  `trust`, even with `--replace`, made them valid again.
- **Cause:** The peer ID was a hash of the CA, so it repeated.
- **Fix:** A new trust gets a random ID. All nodes of the directory get the same one, and a repeated
  `trust` keeps it ([if all have it](OS5-removed-node-revives-grants.md)).
- **Failed attempts:** None.
- **Test:** `test_running_source_trusts_a_new_cluster_and_never_passes_on_its_grants`.
- **Cost:** `trust` must run once on the whole directory, as documented, not on each host's copy.
