# PS1: a slice stored more than its plan said

- **Symptom:** In one of two full runs, a slice with eight computed columns stored 6,961,616 bytes, and
  `plan_pull` had said 6,958,360. The rows were exact.
- **Cause:** A sender merges pieces if the result fits the sum of their bounds. The plan measures computed
  numbers, but a pull's count bounds them by their width, so a merge could use that slack. Which pieces
  share a chunk depends on timing. `event_id // 1000` alone showed it in every run: 5 bits a row in each
  source extent, 8 when merged, and 14% more than the plan.
- **Wrong guess:** Headers and dictionaries of pieces that streams cut. The page for each piece covers them.
- **Fix:** The limit for a merge is the size of the computed pieces. That column now stores 284,080 bytes
  instead of 384,040. Seven other expressions store the same as before.
- **Tests:** `tests/transfer/test_computed_columns.py`, which is strict again.
