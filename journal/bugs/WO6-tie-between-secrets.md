# WO6: One of two nodes could stay out after a change of the secret

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** It happened if the other node stopped last and stayed off.
- **Cause:** That node's vote counts for the old secret, and the secrets' random IDs broke the tie.
- **Fix:** Between equal releases, the answering nodes break the tie.
- **Failed attempts:** None.
- **Test:** `tests/operations/test_other_secret.py`.
- **Cost:** None.
