# SW1: Compaction beside a long pin took the writers' memory

- **Found by:** A model that tested the fixes to full clusters. An unreleased fix of LM8 caused it.
- **Symptom:** Use rose from 92.6% to 99.2% while a pin lasted, and a write of 8 kB was refused.
- **Cause:** The first round beside a pin could use the headroom, although the pin kept all that it replaced.
- **Fix:** [That change was undone](../delete-overdraft.md).
- **Test:** `test_compaction_beside_a_long_pin_leaves_memory_to_writers`.
