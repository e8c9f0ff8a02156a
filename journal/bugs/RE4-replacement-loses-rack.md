# RE4: `add-node --replace` discarded the node's rack

- **Found by** a model that tested the operator's procedures.
- **Symptom.** The replacement became its own failure domain, new writes put both copies in its rack, and
  the rack's loss took rows.
- **Cause.** `add_node` always set `failure_domain` to the host.
- **Fix.** A new or replaced node takes the domain that its host already has, or else the replaced node's
  rack. `--failure-domain` names another, and the command prints the result.
- **Tests.** `test_replacement_node_keeps_its_rack`, `test_added_and_replaced_nodes_keep_their_racks`.
- **Cost.** None.
