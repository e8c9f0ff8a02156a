# TR4: A pull failed at 100% if only its coordinator lost the source

- **Found by:** a model that tested transfers.
- **Symptom:** The pull failed with `progress=1.0` and "the source did not renew the pin".
- **Cause:** Only the coordinator pins and counts, and it was healthy in its own cluster, so no node
  took over.
- **Fix:** After failed calls, pins, releases, counts and key staging also go through a random other
  node (`transfer/relay.py`). The first response counts.
- **Test:**
  `tests/transfer/test_partial_cuts.py::test_pull_commits_if_only_coordinator_loses_source`.
- **Cost:** New `relay_*` endpoints between the nodes of one cluster. A refresh's probes for moved
  rows are not relayed.
