# WP2: A pin with a long slice covered no narrower one

- **Found by:** A model that tested the fixes to pulls.
- **Symptom:** A retry failed with "the source's snapshot is gone", although a wider pull retained
  its columns.
- **Cause:** Since AC2's fix, only the slices' digests were compared.
- **Fix:** If no other pin covers the request, the stored slices are loaded and compared.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_retained_slices.py`.
- **Cost:** One catalog read for each distinct long slice of that version, in that case only.
  It covers others only from its first renewal after the version was replaced.
