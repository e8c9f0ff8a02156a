# JO17: A starved worker delays updates (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Updates took up to 9.8 s.
- **Cause:** A runnable worker counts as healthy.
- **Fix:** None yet.
- **Failed attempts:** None.
- **Test:** `test_small_updates_are_prompt_beside_a_starved_worker`.
- **Cost:** None.
