# TR1: `drain` returned before the keys of accepted pulls had moved

- **Found by** a model that tested transfers.
- **Symptom.** Two source nodes were drained and stopped under a healthy status. Queued pulls then failed
  with "no reachable node has the selection's keys".
- **Cause.** The catalog records no holders for key sets, so drain and status ignored them. They moved
  only in the new holder's next collection pass.
- **Fix.** Both ask the nodes that must hold each key set, and tell those that lack it to fetch it. A set
  that every node reports absent is not counted, because it is lost or not yet uploaded.
- **Tests.** `test_drain_moves_keys_of_queued_pull`, `tests/maintenance/test_key_copies.py`.
- **Cost.** While key sets exist, a status makes one more call to each of their holders.
