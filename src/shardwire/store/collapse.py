"""Suspends requests for huge pages while the kernel serves them slowly. It does no I/O.

MADV_COLLAPSE waits for work on every core while it holds the process's memory map lock. On a busy
machine that blocks every thread that maps memory. See journal/interactive-latency.md.
"""

import threading

_SLOW_SECONDS_PER_PAGE = 0.025
_SUSPENSION_FACTOR = 100
_MAX_SUSPENSION_SECONDS = 30.0
# At this rate, small pages cost under a tenth of a core.
_SMALL_PAGE_BYTES_PER_SECOND = 100e6
_SMALL_PAGE_BURST_BYTES = 16 << 20


class CollapseLimiter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._deadlines: list[float] = []
        self._resume_time = 0.0
        self._excess_bytes = self._demand_time = 0.0

    def record_demand(self, byte_count: int, now: float) -> bool:
        """Return whether new memory is needed so fast that small pages would limit the rate."""
        with self._lock:
            self._excess_bytes -= (now - self._demand_time) * _SMALL_PAGE_BYTES_PER_SECOND
            self._excess_bytes = min(max(self._excess_bytes, 0), _SMALL_PAGE_BURST_BYTES)
            self._excess_bytes += byte_count
            self._demand_time = now
            return self._excess_bytes > _SMALL_PAGE_BURST_BYTES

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
