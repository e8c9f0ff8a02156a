# KA34: Interruptions less than 1 s apart stopped all expiry

- **Found by:** A model that read the journal and the documents.
- **Symptom:** If the leader changed or etcd failed more than once a second, a dead client's pins never expired.
- **Cause:** An interruption discards the unsaved ages, and the first save was due after 1 s.
- **Fix:** After an interruption, the second pass saves them. The minimum applies only to tags.
- **Test:** `test_expiry_continues_between_frequent_interruptions`.
- **Cost:** About three more writes after an interruption, if it has left a record without renewal.
- **Limit:** No time counts between interruptions that leave room for only one pass, 0.35 s. The first one still
  resets an age, because the same fault may have stopped a live holder.
