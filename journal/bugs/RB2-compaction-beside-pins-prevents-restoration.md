# RB2: After compaction beside short pins, a rebooted node could not restore its copies

- **Found by:** A model that tested the fixes to racks and full clusters. An unreleased fix of LM7 and LM8 caused it.
- **Symptom:** Two nodes at 95.5% deleted rows beside pins of 2 s, and a long pin then kept them above 99%. One
  rebooted and never regained all copies. The other's reboot lost about 222,000 rows of the current version.
- **Cause:** Compaction beside pins could take the whole headroom, but restoration starts a fetch only in its first quarter.
- **Fix:** [That change was undone](../delete-overdraft.md#why-that-was-undone-too).
- **Failed attempts:** Restoration in the whole headroom passed the case, but can leave deletes no memory.
- **Test:** `test_reboots_lose_no_rows_when_a_long_pin_follows_short_pins`.
