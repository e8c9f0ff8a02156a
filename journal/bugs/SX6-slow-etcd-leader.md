# SX6: A slow disk on etcd's leader delayed small commands

- **Symptom:** With syncs of 400 ms on the leader, 28 of 67 small commands exceeded 2 s. The same
  fault on a follower delayed none.
- **Cause:** The leader handles heartbeats, reads and writes in one loop that waits for each sync. 400 ms
  is below the election timeout, so it kept its role.
- **Fix:** `catalog/etcd_leader.py`. While its own requests are slow, the maintenance leader samples each
  member's `etcd_disk_wal_fsync_duration_seconds`. If a majority syncs four times as fast as the leader,
  it calls `/v3/maintenance/transfer-leadership` there. One of 346 commands then exceeded 2 s (2.2 s).
  In five trials the role moved after 1.4 to 2.4 s. With five such platforms on four cores, up to 3 of 153
  commands were late.
- **Not built:** Trying another leader whenever requests are slow. That also covers a leader's slow link
  or busy cores, but would hold elections throughout an overload. Letting every node compare the
  members would send 6,000 requests for metrics from 1,000 nodes.
- **Failed attempt:** The first version fetched uncompressed metrics whenever requests were slow. On a
  busy 10 Mbit/s link they took half of the leader's bandwidth, and raised the p99 of commands from
  2.4 to 5.0 s to 5 to 37 s (three runs each). A member's status must now be prompt first.
- **Test:** `tests/catalog/test_slow_etcd_disk.py`.
- **Cost:** Three status requests, and up to six for metrics, in about 0.7 s, while catalog requests take
  over 0.2 s.
- **Still open:** A leader's slow link or busy cores do not move its role. That case has no test, and was not measured again.
