# XC3: A node that lost two of its peers failed updates and queries for the whole cut

- **Found by:** A model that tested the core.
- **Symptom:** With the commit node cut from both holders of an extent, every update failed after 7.7 s,
  also through other nodes. All nodes stayed `is_alive`.
- **Cause:** Only a node that was reported as failed made its errors retryable.
- **Fix:** `cluster/link_monitor.py` probes the suspects of a node with a slow command, directly and
  through witnesses. While lost links may hide all holders of an extent, queries and changes end with
  `NodeUnreachableError`. The intent stays open, and the router or the client tries another node.
- **Failed attempts:** None.
- **Test:** `tests/cluster/test_partial_cuts.py`.
- **Cost:** `probe_worker` now returns the suspects, and a node calls it on its own worker every 0.2 s
  during a slow command. A node with lost links also ends slow commands that would not have needed them.

## Updates took up to 8 s during such a cut

Traces of six concurrent updaters on four nodes showed three more causes.

| Cause | Fix | Test |
|---|---|---|
| Nodes that could not reach the commit node used another one. The faster of the two won every conflict, so the other's updates waited until the load ended. One lost link was enough. | `arrays/commit_claims.py`: a node that loses twice claims the next commit in the catalog. | `test_updates_progress_beside_appends_on_another_commit_node` |
| A commit replaced the copies on a silent holder, and the new holder first asked that node for them, for 5 s. | Excluded nodes are the last sources. | `test_commit_copies_rows_from_responsive_holder` |
| Each update went to the commit node again, and was refused after 0.5 to 0.8 s. Admission queued others behind it. | The router skips a node with lost links for 5 s. | `tests/arrays/test_commit_claims.py` |

- **Failed attempts:** Overwriting a claim after 1 s could keep two slower nodes from ever committing.
  The waiting node now shares that claim, and the first commit wins.
- **Cost:** A commit compares one more key, `.commit-claims/ARRAY`, which recovery leaves out. A
  conflict costs one more read. The claim of a crashed node delays the array's next change by 1 s.
  In `python -m chaos local --fault-count 30` on five saturated cores, the median update took 1.7 and
  2.3 s with these fixes and that of ZC1, and 1.0 and 1.2 s without. The cause was not isolated.
- **Later:** Updates at the start of the cut still took up to 3.4 s. [One policy for silence](../silence.md)
  brought them to 1.2 to 1.8 s.
