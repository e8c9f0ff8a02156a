# HY3: a node that lacked only etcd delayed writes

- **Found by** a model that checked recorded client histories.
- **Symptom.** During HY2's cut, each write of 4.8 MB took 3.6 to 5.5 s instead of 0.1 s.
- **Cause.** The node owned a shard of each write, and every check of a token waited 1.7 s for the catalog
  before it used the replica of the users.
- **Fix.** The [marked node](../node-without-etcd.md) owns no shard and commits no change, and it sends clients to
  another node at once. After one failed read of the catalog, a worker's check uses the replica first.
- **Failed attempt.** That check at first reused the peers' records of the last second. Without the wait for the catalog,
  these could precede a finished revocation. It now fetches them anew, and a revocation's wait starts after its push
  (`tests/security/test_disconnected_node.py`).
- **Limit.** The mark takes about 4 s. A write that started with the cut took 1.6 to 3.6 s, and later ones under 0.5 s.
- **Test.** `test_small_writes_take_under_two_seconds_while_one_node_lacks_etcd`.
