# FC5: The side that loses a cut refuses reads that it could answer

- **Found by:** A model that tested the fixes of the core.
- **Symptom:** Reads failed for the whole cut. 0.4.0 answered them.
- **Cause:** The fix of HI2 made a node that is reported as failed refuse every command.
- **Fix:** Once a call has failed on every node, the client says so in a header, and the node serves
  it.
- **Failed attempts:** None.
- **Test:** `test_clients_read_on_both_sides_of_a_cut`.
- **Cost:** Each such call first waits for the unreachable nodes.
