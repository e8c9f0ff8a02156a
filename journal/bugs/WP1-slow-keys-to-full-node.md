# WP1: A slow key upload no longer passed over a full source node

- **Found by:** A model that tested the fixes to pulls.
- **Symptom:** `pull(keys=)` raised `InsufficientMemoryError` although other nodes had room.
- **Cause:** UC1's fix made any failure after 3 s final.
- **Fix:** A refusal for memory proves that the link works, so it is never final.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_key_forwarding.py`.
- **Cost:** None.
