# UC3: A pull failed if all holders of a stripe were cut from the source

- **Found by:** a model that tested transfers.
- **Symptom:** A pull failed as stalled with `replicas=1` and one receiver cut from the source, or
  with `replicas=2` and two. It committed if those nodes were dead.
- **Cause:** A stripe moved only among its planned holders, and a node without the source never
  caused a revision of the plan.
- **Fix:** Such a stripe gets further holders after min(10 s, `stall_timeout`/3), if the source has
  renewed the pin meanwhile. If the source reports a failed node, the rows may be unavailable to all
  receivers, so the next stripe gets further holders only once this one is complete.
- **Failed attempts:** The first fix added no holders while a source node was down, so the pull
  still failed then.
- **Test:** `tests/transfer/test_disconnected_receivers.py`.
- **Cost:** The stripe is reserved on up to three times `replicas` nodes. With a source node down,
  the blocked stripes are received in sequence.
