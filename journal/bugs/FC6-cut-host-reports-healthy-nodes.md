# FC6: A cut host with several nodes reports healthy nodes as failed (open)

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** Healthy nodes were marked as failed for about 5 s.
- **Cause:** A node on the same host answers as a peer and as a witness.
- **Fix:** None yet. Count only peers in another failure domain, if there is one.
- **Failed attempts:** None.
- **Test:** `test_host_cut_from_its_peers_does_not_report_healthy_nodes`.
- **Cost:** None.
