# AC6: A misspelled column blocks the control process

- **Found by:** A model that tested access control and limits.
- **Symptom:** Other queries took up to 8.9 s beside one read of an unknown column among 10,000.
- **Cause:** difflib compared every name, on the event loop.
- **Fix:** A substring count chooses at most 32 names for difflib.
- **Failed attempts:** None.
- **Test:** `test_misspelled_column_does_not_delay_other_users`.
- **Cost:** Among many similar names, the suggestion may not be the nearest.
