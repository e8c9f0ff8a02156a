# UL11: Administrative changes that committed late were never audited

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** etcd lost its quorum for 12 s during `create_user`. 10 of 1,199 users existed without
  an event.
- **Cause:** Handlers recorded the event after their commit had returned, but a commit can raise and
  still apply.
- **Fix:** The event is part of the transaction, and the catalog records it whenever it learns of
  the commit.
- **Failed attempts:** None.
- **Test:** `tests/security/test_late_audit.py`.
- **Cost:** A deletion of backups is recorded when it begins, also if it then fails.
- **Other events:** A recovery whose reply is lost is recorded with `outcome="unknown"`
  (`test_recovery_without_reply_is_audited`). `send` needed no change, because the destination's
  next request records it (`test_send_is_audited_if_its_pin_request_fails`).
