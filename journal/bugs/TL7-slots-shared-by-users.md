# TL7: One user's burst delayed another's pull by 10 s

- **Found by:** a model that tested time limits.
- **Symptom:** A pull of 1,000 rows took 9.9 s beside another user's twelve long pulls.
- **Cause:** All users shared the slots, and the end of any pull extended every slot.
- **Fix:** Each user has separate slots. Within them, arrays of different sizes take turns. The pull
  took 0.2 s.
- **Test:**
  `tests/overload/test_time_limits.py::test_burst_of_one_user_does_not_delay_another_users_pull`.
- **Cost:** Bursts of several users start more pulls at once.
