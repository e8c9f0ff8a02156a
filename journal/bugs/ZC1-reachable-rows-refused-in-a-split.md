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
- **Tests:** `tests/cluster/test_link_refusals.py`,
  `test_unavailable_rows_return_client_to_refusing_node`.
- **Cost:** A query first waits on the side without its rows, if another command has moved its client
  there. That took 7.4 s, and since DC2's fix 0.6 to 0.7 s. Before the failure report it took 1.9 and 3.9 s.
- **Not changed:** An update or delete runs on the side that is not reported as failed. If its rows
  are on the other side, it raises `DataUnavailableError` and has no effect. Release 0.4.0 ran it.
  `test_update_of_reachable_rows_succeeds_during_split` is expected to fail.
  A fix would need commits by nodes that are reported as failed, which the
  [single catalog history](../single-history.md) forbids, or a client that carries the change across.
