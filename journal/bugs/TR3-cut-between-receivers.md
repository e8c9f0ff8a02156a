# TR3: A pull failed at 100% if two receivers lost each other

- **Found by:** a model that tested transfers.
- **Symptom:** The pull failed after `stall_timeout` with `progress=1.0`.
- **Cause:** A part's owner must list the extents of a stripe that another node has taken, and each
  retry used the lost link.
- **Fix:** After a failed call the owner lists the stripe through a random third node.
- **Test:**
  `tests/transfer/test_partial_cuts.py::test_pull_commits_across_cut_between_two_receivers`.
- **Cost:** The commit waits for one 3 s timeout. `list_stripe_extents` has the new field
  `target_node`. Replication still needs the link, and `error` reports its stall.
