"""A lock for short critical sections that many busy threads enter."""

import sys
import threading
import time
from typing import cast

_MIN_RETRY_SECONDS = 0.00005
_MAX_RETRY_SECONDS = 0.002
_HANDOVER_SECONDS = 0.0001


class _PollingLock:
    """Is acquired only while the GIL is held.

    A waiter for threading.Lock takes it and then waits for the GIL. Meanwhile other threads block
    on it, so the queue never ends. journal/chunk-path.md has the cost of that convoy.
    """

    def __init__(self, lock: threading.Lock) -> None:
        self._lock = lock
        self.release = self._lock.release
        self.was_contended = False

    def acquire(self, blocking: bool = True) -> bool:
        retry_seconds = _MIN_RETRY_SECONDS
        while not self._lock.acquire(False):
            if not blocking:
                return False
            self.was_contended = True
            time.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
        return True

    __enter__ = acquire

    def __exit__(self, *exception_info: object) -> None:
        self.release()


def create_short_lock(is_reentrant: bool = False) -> threading.Lock:
    """Return a lock for `with` statements and threading.Condition. It takes no timeout."""
    lock = cast(threading.Lock, threading.RLock()) if is_reentrant else threading.Lock()
    # Later versions wake a waiter without handing it the lock.
    if sys.version_info >= (3, 13):
        return lock
    return cast(threading.Lock, _PollingLock(lock))


def yield_to_waiters(lock: object) -> None:
    """Let a waiter take the released `lock` before a loop takes it again. Locks are not fair."""
    if isinstance(lock, _PollingLock) and lock.was_contended:
        lock.was_contended = False
        time.sleep(_MAX_RETRY_SECONDS)
    time.sleep(_HANDOVER_SECONDS)
