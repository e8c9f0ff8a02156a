# BC1: An older refresh undid a later drop and pull

- **Found by:** A model that tested the core.
- **Symptom:** With `time <= now()`, a failed refresh was retried after the array had been dropped
  and pulled again. 70 rows became 37.
- **Cause:** XC1's fix orders such pulls by their start revisions, which only replacing pulls
  recorded.
- **Fix:** Every pull whose filter reads the clock records one.
- **Failed attempts:** None.
- **Test:** `test_retried_refresh_keeps_rows_of_later_first_pull`.
- **Cost:** One more catalog read at the start of such a pull.
