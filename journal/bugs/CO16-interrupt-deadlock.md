# CO16: Ctrl-C deadlocked a client

- **Found by:** A model that tested the connectors.
- **Symptom:** After some hundred caught interrupts, the next call and the lease thread blocked for
  good.
- **Cause:** `KeyboardInterrupt` arrived in an `__enter__` or `__exit__` written in Python, and the
  lock stayed held.
- **Fix:** The connection pools and the client's thread pool use only `threading.Lock` and
  `SimpleQueue` in the calling thread. An interrupted wait for a connection leaves the backlog.
- **Failed attempt:** With only that, 15,000 interrupted reads hit `Thread.start` three times: two
  raised `RuntimeError`, and one blocked the exit. The pools now start threads with `start_thread`.
- **Tests:** `test_client_works_after_keyboard_interrupt`, and
  `tests/arrays/test_client_lifecycle.py`.
- **Cost:** Workers' pools of idle connections no longer use the polling lock. The effect was not
  measured.
