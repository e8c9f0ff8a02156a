# CT1: a rename refused an array with over 24 tags

- **Found by** a model that tested tags and renames.
- **Cause.** Tags and version records are keyed by the array's name. A rename takes four writes and two
  comparisons for each tag, and an etcd transaction has at most 128 of each.
- **Fix.** etcd applies that limit to the sum of the list lengths along each path of nested transactions, so
  three levels of 32 hold the writes, still in one revision. Comparisons cannot be nested, because etcd
  evaluates all of them before any write. The rename compares the array's stamp and the stamp floor instead,
  and the deletion of a tag now writes that stamp.
- **Rejected.** Keys that a rename keeps would change every lookup of a pin, and the stored format. Moving
  tags in batches would show a half-renamed array, and need a recovery of its own.
- **Limit.** One etcd request has at most 1.5 MiB, so the moved records may have 1.39 MB. With 1,024 tags on
  1,024 versions of the sample events on four nodes, they fitted, and the rename took 0.9 s on etcd. Larger records are refused.
- **Tests.** `test_array_with_many_tags_can_be_renamed`, `test_many_writes_with_few_comparisons_are_atomic` and
  `test_rename_fails_after_a_change_of_a_tag_that_it_moves`.
- **Cost.** One more catalog read for a rename, and one more write for the deletion of a tag.
