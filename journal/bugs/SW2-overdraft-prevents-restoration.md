# SW2: A node above its budget could not restore its copies after a reboot

- **Found by:** A model that tested the fixes to full clusters. An unreleased fix of LM3 and LM7 caused it.
- **Symptom:** Deletes in 24 pinned arrays took two nodes to 114% of their budget. After one rebooted, its copies
  never all returned, and the other's reboot lost 462,379 rows. A delete of narrow rows did so without pins.
- **Cause:** Deletes and compaction could exceed the budget, and restoration could not.
- **Fix:** [That change was undone](../delete-overdraft.md).
- **Test:** `test_rebooted_node_regains_its_copies_after_deletes_beside_pins`.
