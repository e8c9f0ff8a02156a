# XL5: Sharded writes and empty tables drop a named range

- **Found by:** A model that tested the clients.
- **Symptom:** The labels are lost without an error.
- **Cause:** Only shards in memory were labelled, and a table without rows matched no range.
- **Fix in 0.5.0:** Listed or generated shards, and the batches of a long stream, are labelled as they are read if
  their ranges differ. An empty array keeps its range for a first append that has the same one. Where the
  schema is fixed before a different range arrives (`begin_write`, an append, a first part above
  64 MiB), the write is refused and names `preserve_index=True`.
- **Failed attempts:** Adding the column before the rows are known refused ordinary loads of row
  groups (YI1). Refusing a different range on every array broke appends to those of 0.4.0, whose range
  was already stale.
- **Open in 0.5.0:** A range that stays metadata is lost by a delete, or by an append without a different range.
  Keeping it would need a new column in every stored extent, and refusing would block all changes.
- **Tests:** `tests/arrays/test_range_index.py`. Two cases of `begin_write` expected the labels to be
  stored or dropped, and now require the refusal. `test_metadata_range_survives_a_delete` is expected to fail.
- **Cost:** Those refusals. A labelled stream is refused if its rows do not match its range.
- **Since 0.6.0:** No write stores a range, and a change that would lose a stored one is refused.
  The cases are now in `tests/arrays/test_range_index.py`. See [ambiguous
  input](../ambiguous-input.md).
