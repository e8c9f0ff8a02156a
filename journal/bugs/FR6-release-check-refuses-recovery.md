# FR6: The release check refuses a survivor, and also `recover --force`

- **Found by:** A model that tested the fixes to recovery.
- **Symptom:** After two of three hosts were lost, the third started with a newer `tzdata` and
  refused every command.
- **Cause:** Since the fix of JO38, silent nodes vote for the recorded release, and no node was left
  to report them as dead.
- **Fix:** A node that only silent nodes outvote serves `recover`, which names them. With `--force`
  it records its own release, and joins.
- **Test:** `tests/compatibility/test_surviving_release.py`.
- **Cost:** By reading: if the catalog was lost too, its recovery restores the old release, and a
  second `recover --force` is needed.
