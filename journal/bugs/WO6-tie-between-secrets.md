# WO6: One of two nodes can stay out after a change of the secret (open)

- **Found by:** A model that tested the fixes to the operator's tools.
- **Symptom:** It happens if the other node stopped last and stays off.
- **Cause:** That node's vote counts for the old secret, and the secrets' IDs break the tie.
- **Fix:** None yet. Answering nodes should win a tie between equal releases.
- **Failed attempts:** None.
- **Test:** `tests/defects/test_operator_variants.py`.
- **Cost:** None.
