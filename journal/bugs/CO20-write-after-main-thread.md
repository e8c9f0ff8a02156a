# CO20: a thread could not write after the main thread had returned

- **Found by:** A model that tested the connectors.
- **Symptom:** The write raised `RuntimeError: cannot schedule new futures after interpreter
  shutdown`.
- **Cause:** `ThreadPoolExecutor` refuses work, and even its import, while Python waits for the
  remaining threads.
- **Fix:** Clients use the pool in `client/thread_pool.py`, and the package imports
  `concurrent.futures.thread` at once. Running items inline was rejected: the executor's Python
  locks are also unsafe under Ctrl-C.
- **Tests:** `test_thread_writes_after_main_thread_has_returned`, and
  `tests/arrays/test_client_lifecycle.py`.
- **Cost:** An abandoned reader can delay the interpreter's exit by 0.2 s.
