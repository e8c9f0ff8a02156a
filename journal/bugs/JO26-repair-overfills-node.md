# JO26: Repair left a node 16 points fuller than the mean

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Seen once in a chaos run. A drain of one of five nodes, beside two worker restarts, left a
  node 13 to 16 points above the mean in 4 of 4 runs.
- **Cause:** `RepairPlanner._refresh_chooser` omitted the nodes whose workers did not answer, or had not
  checked their stores, so the others took all copies. A short restart changes no member, so no
  rebalancing followed. Whether the chaos run had this cause is unknown.
- **Fix:** A plan waits up to 10 s for the usage of every live node that is not draining.
- **Second cause:** A node whose worker needs over 5 s to restart is marked dead, and repair plans without
  it. If it returned before repair committed, the leader found no change since its failure, and
  counted it as balanced.
- **Second fix:** The leader repeats that check until no repair is running.
- **Third fix:** Rebalancing follows the repair, so on busy cores 13 of 15 drains still returned with a node
  11 to 16 points above the mean. A drain of live nodes puts no copy at risk, so its plan now also waits
  for a failed node that may be restarting. Ten of ten runs of both tests passed, five at a time on four cores.
- **Fourth fix:** With eleven test processes on five cores, the workers needed 12 to 19 s to restart, and 7 of 12 drains
  missed the limit. A drain now waits up to 30 s, which outlasts the time for which a failed node keeps its copies.
- **Remaining:** A node that is away for longer, about 15 s, is repaired like any lost one, and the drain cannot know
  whether it will return. Rebalancing follows its return. The test keeps its expected failure.
- **Failed attempts:** Restarts and pauses of whole nodes did not reproduce it on four nodes.
- **Tests:** `tests/maintenance/test_repair_balance.py`, and the chaos runner's balance check.
- **Cost:** Beside a live node whose worker is silent, repair starts up to 10 s later. A drain beside
  such a node, or one that has just failed, waits up to 30 s.
