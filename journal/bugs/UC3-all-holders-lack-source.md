# UC3: A pull failed if all holders of a stripe were cut from the source

- **Found by:** a model that tested transfers.
- **Symptom:** A pull failed as stalled with `replicas=1` and one receiver cut from the source, or
  with `replicas=2` and two. It committed if those nodes were dead.
- **Cause:** A stripe moved only among its planned holders, and a node without the source never
  caused a revision of the plan.
- **Fix:** Such a stripe gets further holders after min(10 s, `stall_timeout`/3), if the source has
  renewed the pin meanwhile and reports no failed node. With a failed source node as well, the pull
  can still fail: the coordinator cannot tell that from unavailable rows.
- **Test:** `tests/defects/test_disconnected_receivers.py`.
- **Cost:** The stripe is reserved on up to three times `replicas` nodes.
