# OS4: A client forgot the nodes that were down

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A client listed the members while one rack restarted. When the other rack stopped, all its calls
  failed, although the cluster served others.
- **Cause:** The list had only live members, and replaced the known addresses.
- **Fix:** It also has the failed ones, which the client tries once it cannot connect to any other.
- **Options not taken:** One list of both would add a silent node's timeout to ordinary failovers.
- **Test:** `tests/cluster/test_client_discovery.py`.
- **Cost:** None. A node that was added is still unknown until the client's first call 30 s after its last listing.
