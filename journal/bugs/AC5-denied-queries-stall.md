# AC5: Denied queries stall other users

- **Found by:** A model that tested access control and limits.
- **Symptom:** Twelve denied queries of 260 kB delayed another user by 11 s.
- **Cause:** Each was parsed before authorization, on its own thread, which held the GIL.
- **Fix:** A long query is denied unparsed if no name after a FROM is readable. Otherwise each
  user's long queries are parsed one at a time.
- **Failed attempts:** None.
- **Test:** `test_denied_queries_do_not_delay_other_users`.
- **Cost:** A query above 4,096 characters waits for the same user's earlier ones to be parsed.
