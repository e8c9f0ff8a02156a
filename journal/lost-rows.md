# Lost rows

In 0.2.0, lost rows only kept `under_replicated_bytes` above zero, like pending repair.

- **Cost of `describe`.** Asking every holder would make it wait for paused nodes. A lazy attribute
  would describe another moment than the other fields. Instead, registration marks a node in the
  catalog until it has all its copies. `describe` reads the marks along with the array, and checks
  only the extents whose holders are all marked or down.
- **Lost or unavailable.** No timeout tells a dead machine from a paused one, so silence never makes
  a row lost. The operator decides, with `include_unavailable`, and the deletion still asks those
  nodes once more.
- **Freed or lost.** A holder also lacks a copy after its shard is replaced. A finding therefore
  counts only if the shard is still current afterwards.
- **Lost manifests.** The whole shard is lost, although most of its extents may be in memory.
  Recovering them would need each extent's array and position in the store's index, which appends
  and compaction would have to rewrite. A further copy of large manifests would be cheaper. Neither
  was built.
