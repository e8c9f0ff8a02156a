# FU2: Appends beside a reboot took the memory of a tag's copies, and the next reboot lost its rows

- **Found by:** A model that tested full clusters. 0.6.0 has it too.
- **Symptom:** The nodes were 88% full, half of it a tagged version that had been replaced. Clients filled a
  rebooted node while it restored, so the tag kept one copy.
- **Cause:** Restoration reserved nothing for retired versions, which were assumed to share the current one's blocks.
- **Fix:** It reserves their whole size, outside the headroom.
- **Options not taken:** Only the other holders know which blocks are shared, so an exact size needs a call to each.
- **Test:** `tests/maintenance/test_restored_tags.py`.
- **Cost:** If tags do share blocks, a rebooted node can refuse writes that would fit, until it has restored its copies.
