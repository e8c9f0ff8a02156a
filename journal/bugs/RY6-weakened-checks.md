# RY6: Four checks had become weaker than in 0.6.0

**Found by** a model that tested the fixes to recovery and copies, and read the changed tests.

| Check | What it missed | Fix | Shown by |
|---|---|---|---|
| `tests/cluster/rare_checkpoints.py` | A member change caused a checkpoint, which could hide the loss of a part (OR3) | It takes no scheduled checkpoint again. KA47's test has `delayed_checkpoints.py` | Without the retained keys in `PartExpiry`, `test_fork_keeps_parts_of_array_that_was_dropped_after_recovery` fails |
| `chaos/checker.py` | Any pull of an array excused every `VersionChangedError` of its drops | A change or a replacing pull must be able to commit between the `describe` and the drop | The previous checker accepts the five false conflicts of `test_drop_has_a_version_conflict_only_beside_a_change` |
| `chaos/table_checks.py` | An append that committed after its column was widened (H9) | Each append reports the types to which it was converted, which the array must have at the commit | The previous checker accepts the history "an append commits after its column was widened" |
| `tests/catalog/test_last_commit.py` | A hanging disk that delays every commit | `test_hanging_sync_delays_one_commit` is back | It fails if `get_sync_seconds` returns 0 |

A plain append is converted to the types that it finds at some time during its call, and `write` does not
return them. At first only appends through `begin_write` had the check. Now the workload takes the types
of a plain append from its last request, and an acknowledged append that reports none must match the
array as given, as in 0.6.0 ("an append commits unconverted after a widening"). Nodes without the commit's
comparison of types were also detected by the table workload, within 25 s, because their rows became
unreadable.
