# AC9: A pin above the handle limit makes earlier pins expire

- **Found by:** A model that tested access control and limits.
- **Symptom:** The call succeeded, and the client's earlier pinned version was gone 32 s later.
- **Cause:** The node removed the client's whole lease before it checked the limit, and the client
  ignored the refusal.
- **Fix:** The node keeps the records that fit, the earlier ones first. The call that opens the
  surplus handle raises `OverloadedError` and releases it.
- **Failed attempts:** None.
- **Test:** `test_pin_above_the_handle_limit_is_refused_without_effect`.
- **Cost:** None.
