# JO6: commands stay late after an overload (open)

- **Found by:** The chaos checker, and a model that tested time limits.
- **Symptom:** 10 to 20 s after a burst of 1,440 threads, unrelated updates take 29 s and queries
  8.8 s.
- **Cause:** No process reaches the shedding limit, and each class keeps its minimum concurrency
  while the backlog drains.
- **Attempts:** On a starved host, a user's backlogged classes shared slots. With two slots, updates
  took 13 s. With one, the case passed in its only run, at 1.9 s. That was not kept, because one
  long query would then block all the user's backlogged classes. Bounding the time for which a
  command holds the slot is untried.
- **Test:** `test_small_commands_are_prompt_10_seconds_after_an_overload`, expected to fail.
