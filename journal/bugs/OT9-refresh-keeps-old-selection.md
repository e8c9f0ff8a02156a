# OT9: After an upgrade, `refresh` keeps an earlier release's selection

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A slice that 0.3.0 had pulled with a filter defect stayed wrong after a refresh.
- **Cause:** A refresh of an unchanged source skipped the count, whichever release had made it.
- **Fix:** The snapshot's layout checksum includes the source's release and `tzdata`, so the rows
  are counted and matched again.
- **Failed attempts:** None.
- **Test:** `test_refresh_counts_again_after_a_change_of_tzdata`.
- **Cost:** The first refresh after an upgrade scans the source.
