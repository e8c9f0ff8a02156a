# KA49: a refresh brought back an array that was dropped or renamed meanwhile

- **Found by** a model that compared the manual with promise P5.
- **Cause.** The commit checked that the current version came from the same pull, and accepted no version at all.
- **Fix.** A refresh, and its retry, fail if the name has no array at the commit. `pull(replace=True)` still
  creates it. The chaos checker now refuses such a commit, and permits the failure only beside a drop.
- **Tests.** `test_refresh_does_not_bring_back_an_array`. `test_reused_rows_outlive_a_drop_of_the_array` relied on
  the bug, and now uses a replacing pull, which reuses the same rows.
- **Cost.** None. The refresh moves its rows before it fails.
