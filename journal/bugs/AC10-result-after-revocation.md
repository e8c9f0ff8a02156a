# AC10: A query result can be fetched after revocation

- **Found by:** A model that tested access control and limits.
- **Symptom:** A user without the grant, or a recreated user, fetched a held result.
- **Cause:** `fetch_result` compared only the user's name.
- **Fix:** A result has its array and user ID, and each fetch checks the ID and the grant.
- **Failed attempts:** None.
- **Test:** `test_query_result_is_refused_after_revocation`.
- **Cost:** `RunQueryRequest`, within a node, has a new field.
