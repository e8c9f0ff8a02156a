# KA48: a refresh failed once its `colocate_with` array was renamed or dropped

- **Found by** the chaos profile `pipelines`. Its workload was then changed to expect the failure (KA59).
- **Cause.** A refresh repeats the pull, which named the other array.
- **Fix.** If the name is gone, the refresh keeps its own nodes and its
  [colocation group](../colocation-groups.md), so it stays beside the renamed array. The workload again
  requires such a refresh to succeed. If the name has an array that is not partitioned, the refresh still fails
  and says so.
- **Test.** `test_refresh_keeps_its_nodes_once_the_other_array_has_lost_its_name`.
- **Cost.** One catalog read.
