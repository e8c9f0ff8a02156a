# JO20: With SQLite, a paused node blocks all writers (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Other nodes' writes wait for it.
- **Cause:** It holds the file lock.
- **Fix:** None yet.
- **Failed attempts:** None.
- **Test:** `test_writes_are_prompt_beside_a_paused_node_with_sqlite`.
- **Cost:** None.
