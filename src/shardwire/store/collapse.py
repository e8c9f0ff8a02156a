"""Suspends requests for huge pages while the kernel serves them slowly. It does no I/O.

MADV_COLLAPSE waits for work on every core while it holds the process's memory map lock. On a busy
machine that blocks every thread that maps memory. See journal/interactive-latency.md.
"""

import threading

_SLOW_SECONDS_PER_PAGE = 0.025
_SUSPENSION_FACTOR = 100
_MAX_SUSPENSION_SECONDS = 30.0


class CollapseLimiter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._deadlines: list[float] = []
        self._resume_time = 0.0

    def is_allowed(self, now: float) -> bool:
        with self._lock:
            return self._resume_time <= now <= min(self._deadlines, default=now)

    def record_start(self, page_count: int, now: float) -> float:
        """Return the time after which the request counts as slow."""
        deadline = now + page_count * _SLOW_SECONDS_PER_PAGE
        with self._lock:
            self._deadlines.append(deadline)
        return deadline

    def record_end(self, deadline: float, now: float) -> None:
        suspension = min(_SUSPENSION_FACTOR * (now - deadline), _MAX_SUSPENSION_SECONDS)
        with self._lock:
            self._deadlines.remove(deadline)
            self._resume_time = max(self._resume_time, now + suspension)
