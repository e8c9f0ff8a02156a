# OS7: Beside a drained node that still ran, one failure stopped all writes

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Of one rack's two nodes, one was drained and the other failed. Appends raised `DataUnavailableError`.
- **Cause:** The hosts of the remaining rack stand in for a missing one, but a drained node made its rack count as present.
- **Fix:** Only nodes that take copies count.
- **Failed attempts:** None.
- **Test:** `test_writes_continue_if_the_other_node_of_a_drained_rack_fails`.
- **Cost:** None.
