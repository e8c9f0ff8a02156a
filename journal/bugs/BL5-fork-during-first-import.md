# BL5: A child that was forked during another thread's first read hung

- **Found by:** A model that tested the clients.
- **Symptom:** The child blocked in `importlib`, whatever its `timeout`.
- **Cause:** The client imports Arrow on first use, and the child inherits the module's lock without its
  holder.
- **Fix:** The child records unfinished imports, and its calls that need them raise an error that names
  the cause.
- **Failed attempts:** Making the fork wait was rejected: modules register their own fork handlers
  during that wait, and Arrow imports pandas later still.
- **Test:** `test_child_of_an_importing_process_does_not_hang`.
- **Cost:** Such a child cannot read or write. The check reads importlib's `_initializing` flag.
