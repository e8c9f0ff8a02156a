# UO9: One lasting corrupt object disabled the urgent scrub

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** After a second corruption the status was healthy at once, and rebooting another node
  lost rows.
- **Cause:** The scrub started only when the count of corrupt objects left 0. A corrupt surplus copy
  of keys is never replaced.
- **Fix:** Any newly corrupt copy starts it.
- **Failed attempts:** None.
- **Test:** `tests/maintenance/test_repeated_corruption.py`.
- **Cost:** A copy that is found at the end of an urgent scrub starts one more.
