# CT3: a node that has just restarted is sometimes not used

Two tests failed once each in a full run on busy cores. Each passed 4 runs alone and 8 concurrent
ones, and the second also 32 concurrent ones. The node logs of the failures were not kept, so both causes are hypotheses. No rows were lost.

| Test | Symptom | Hypothesis |
|---|---|---|
| `test_restore_uses_memory_of_added_nodes` | Just after all nodes logged that they were ready, a restore failed with "node 0: it is unreachable" and a full node 1. | A node that cannot yet confirm the catalog logs that it is ready, and registers later. The test now waits until all nodes are alive. |
| `test_restore_uses_node_that_missed_backup` | No copies had moved to a returned node after 40 s, so the next write did not fit. | The node's failure was recorded after the write had committed without it. The rebalancer then concludes that nothing was written in its absence. |

## The rebalancing half is fixed

A test with slow polling reproduced it in every run, and had two causes. The absence began at the
failure's report, although writers bypass a node earlier. And the leader missed the absence altogether
if the node returned between two of its polls. The report now records a revision at which the node
still answered, which stays in the member's record.

## The restore's half is fixed

Delaying one node's registration by 3 s reproduced it in every run (`tests/backup/test_starting_nodes.py`).
A restore now asks every member, dead ones too, whether it is about to register, and waits for those for
up to the repair delay. A silent member costs a restore 2 s. Retrying after the memory error was rejected:
the first attempt's copies stay where they are, and two full nodes cannot give a third its second copies.
