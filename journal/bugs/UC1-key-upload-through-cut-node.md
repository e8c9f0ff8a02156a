# UC1: A keyed pull outlasted its deadline if one destination node lacked the source

- **Found by:** A model that tested transfers.
- **Symptom:** With eight source nodes, `pull(keys=, deadline=10)` returned after 25.6 s.
- **Cause:** The node that forwards the keys tried every source node for 3 s, and the client checked
  its time limit only after all forwarding nodes had failed.
- **Fix:** A forwarding node gives up at its first failure after 3 s, and picks its fallbacks at
  random. The client checks its limit after each node.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_key_forwarding.py`.
- **Cost:** None measured. Such a pull is still accepted about 4 s late.
