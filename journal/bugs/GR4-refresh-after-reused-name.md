# GR4: a refresh left its group once the `colocate_with` name was reused

- **Found by** a model that tested colocation.
- **Symptom.** After the base was renamed and another array took its name, a refresh silently took that
  array's partition count, nodes and group.
- **Cause.** The refresh tested only that the name exists, which is also true of a replaced base.
- **Fix.** If the name is in another [group](../colocation-groups.md), the refresh keeps its own while that still has an
  array that was pulled under the name, or one without `colocate_with`. "Any other array" would not do: two
  arrays with one replaced base would keep each other from following it.
- **Limit.** No record identifies the base. So if the middle of a chain is replaced by an array of another group, the
  end stays with the chain's first array. `pull(replace=True)` moves it.
- **Cost.** One read of the partitioned arrays' index, only if the groups differ.
- **Test.** `test_refresh_follows_a_replaced_array_but_not_a_reused_name`.
