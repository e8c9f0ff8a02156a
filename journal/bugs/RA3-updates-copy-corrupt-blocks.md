# RA3: updates carried a corrupt block into each new copy

- **Found by** a model that tested races in storage.
- **Symptom.** After a bit flip and 10 s of updates of another column, the status was healthy, and the
  loss of the other holder took the rows.
- **Cause.** `BlockStore.derive` shared its base's blocks without reading them, and the new object did
  not inherit the base's corruption mark.
- **Fix.** `derive` verifies its base. After `CorruptDataError` the update stores whole extents, and a
  manifest is sent whole. Testing only the mark would miss a base that nobody has read yet. The store
  now logs each corrupt object, whoever finds it, and the status counts it at once.
- **Tests.** `test_corrupt_copy_is_replaced_while_rows_are_updated`,
  `test_derive_refuses_and_marks_a_corrupt_base`, `tests/maintenance/test_corruption_status.py`.
- **Cost.** Each holder checksums a changed extent or manifest once more. The time was not measured.
