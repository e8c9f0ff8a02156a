# GA1: One user's large pulls took all bypass slots

- **Found by:** A model that tested EC2's fix.
- **Symptom:** Another user's pull of 10 rows took 1.8 to 5.6 s, against 0.4 s before that fix.
- **Cause:** It let a user bypass the shared pacer with any number of pulls of any size.
- **Fix:** Only one such pull for each user.
- **Failed attempts:** None.
- **Test:** `test_large_pulls_of_one_user_leave_bypass_slots_free`.
- **Cost:** None measured.
