# CL11: a started reader hung in a forked child

- **Found by:** A model that tested the client.
- **Symptom:** `read_all()` still blocked after 20 s with `timeout=5`.
- **Cause:** The child waited for results from its parent's threads.
- **Fix:** The thread pool raises `InvalidRequestError` in any other process. A reader that has not
  started still works in the child.
- **Tests:** `test_inherited_reader_finishes_or_fails`, and `tests/arrays/test_client_lifecycle.py`.
- **Cost:** None.
