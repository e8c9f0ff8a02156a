# AC3: Declared payloads block all writes

- **Found by:** A model that tested access control and limits.
- **Symptom:** Two frames of a user without grants filled a node's payload budget.
- **Cause:** The declared size was charged to one budget, for any endpoint, before the ticket check.
- **Fix:** An endpoint authorizes a payload before it is read. Declared bytes count against the
  caller's own budget, and only received bytes against the node's.
- **Failed attempts:** None.
- **Test:** `test_declared_payloads_of_a_user_without_grants_do_not_block_writes`.
- **Cost:** A ticket is verified twice. One user has at most 2 GiB of payloads in a node.
