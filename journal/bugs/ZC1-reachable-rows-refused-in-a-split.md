# ZC1: Queries of reachable rows failed during a split

- **Found by:** A model that tested the fixes for lost links.
- **Symptom:** With two nodes on each side, a query failed although the client's first node reached
  both holders.
- **Cause:** Since the fixes of HI2 and XC3, a node without its peers moves clients, which could stay on
  the other side.
- **Fix:** A node that is reported as failed runs a query if the failed nodes may hold all copies of
  some rows. A client remembers the node whose refusal moved it. If a query finds rows unavailable
  elsewhere, the client makes one attempt there with `Shardwire-No-Failover`, and stays there.
- **Failed attempts:** ZC2's fix does not cover it.
- **Tests:** `tests/defects/test_link_refusals.py`,
  `test_unavailable_rows_return_client_to_refusing_node`.
- **Cost:** A query first waits 7.4 s on the side without its rows, if another command has moved its
  client there. For such a client, a query of rows that neither side has fails after two such waits.
- **Not changed:** An update or delete runs on the side that is not reported as failed. If its rows
  are on the other side, it raises `DataUnavailableError` and has no effect. Release 0.4.0 ran it.
  `test_update_of_reachable_rows_succeeds_during_split` is expected to fail.
