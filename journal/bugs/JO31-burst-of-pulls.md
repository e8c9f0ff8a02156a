# JO31: 400 pulls at once are accepted late (open, by up to 1 s)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** On five cores of an otherwise idle EPYC VM, the last acceptance took 4.9 and 6.8 s, beside five other tests.
- **Cause:** A trace showed that the node accepted each pull within 0.3 s, and that the others waited in the
  client, for one of a few connections. So few acceptances did not fill their flow's share of the
  [queue](../command-queue.md), and the node started the accepted pulls. That load slowed the handshakes, after which the
  client pauses before it opens another connection. For 2.5 s the node accepted about 50 pulls a second, and later 190.
- **Fix:** An acceptance is charged from its arrival, instead of from its first record. One that has waited in its client for
  0.1 s stands for the backlog there, and fills the share. In nine runs beside three other tests, the last acceptance took 2.1 to
  3.0 s (median 2.4), and other commands at most 1.3 s.
- **Failed attempts:** On four busy cores, the p99 was 2.8 to 3.7 s unchanged, 2.8 s with the earlier charge alone, 2.3 s if no pull started at all,
  and 1.6 s with the fix, in single runs at different loads. Before the queue, starting no pull during a burst gave 2.9 to 7.3 s, and spreading the requests
  over two nodes 4.8 and 5.7 s.
- **Test:** `test_work_that_cannot_wait_delays_only_its_own_flow`. `test_burst_of_pulls_is_accepted_promptly` is still expected to fail.
- **Cost:** A user's waiting pulls of one shape do not start while that user's client has a backlog of them. All 400 committed after 10 s, against 10 to 13 s.
- **What remains:** An acceptance is two writes of the record and a pin, one after another. The 400 cost the control process
  1.4 s of CPU time, the source's 0.9 s, and the two etcd clusters 2.1 s. The pins would have to share calls, which was not tried.
  When a raised limit admits 300 pulls of three coordinators, the slowest update took 1.2, 1.5, 1.9 and 2.2 s.
