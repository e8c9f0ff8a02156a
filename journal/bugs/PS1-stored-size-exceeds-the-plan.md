# PS1: a slice stored more than its plan said

- **Symptom:** In some full runs, a slice with eight computed columns stored 6,961,616 bytes, and
  `plan_pull` had said 6,958,360. The rows were exact.
- **Cause 1:** Senders and receivers merge pieces if the result fits the sum of their bounds. The plan
  measures computed numbers, but a pull's count bounds them by their width, so a merge could use that
  slack. Which pieces meet depends on timing and holders. `event_id // 1000` alone showed it in every
  run: 5 bits a row in each source extent, 8 when merged, and 14% more than the plan.
- **Cause 2:** A cut piece is encoded anew. 24.6% of `value * 1.8 + 32` are exceptions, and above 25% a
  block stored plain floats: 6.95 bytes a value instead of 4.4.
- **Fix:** A merge of computed pieces may add only half a page for each. Floats with more exceptions
  stay scaled if that is smaller.
- **Failed attempts:** Limiting only the sender's merges: the test failed again, with the same figures.
  Adding the fix of the floats then made 3 of 8 pulls exceed the plan, because its size had included the
  plain floats. With all three, 10 of 10 pulls stored 85,080 bytes less than the plan.
- **Cost:** Such a slice keeps smaller extents if merging would widen its columns.
- **Tests:** `tests/transfer/test_computed_columns.py`, which is strict again, and
  `tests/encoding/test_sizes.py`.
