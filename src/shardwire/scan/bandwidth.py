"""Enforces the operator's cap on the rate at which a node sends to a destination."""

import threading
import time

from shardwire.errors import OverloadedError
from shardwire.scan.admission import DEFERRAL_SECONDS, MAX_WAIT_SECONDS, SenderBusyError


class ThrottledError(SenderBusyError):
    """The request has waited DEFERRAL_SECONDS for the destination's bandwidth cap."""


class BandwidthLimiter:
    """Paces each destination's chunks to the rate that the operator set."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._next_send_times: dict[str, float] = {}

    def wait_for_budget(
        self, destination: str, byte_count: int, bytes_per_second: float | None, can_defer: bool
    ) -> float:
        """Return the seconds waited. A byte_count of 0 only checks that the wait would be short."""
        if bytes_per_second is None:
            return 0.0
        with self._lock:
            now = time.monotonic()
            delay = max(0.0, self._next_send_times.get(destination, now) - now)
            is_within_limit = delay <= (DEFERRAL_SECONDS if can_defer else MAX_WAIT_SECONDS)
            if is_within_limit:
                self._next_send_times[destination] = now + delay + byte_count / bytes_per_second
        if is_within_limit:
            time.sleep(delay if byte_count else 0)
            return delay
        message = f"{destination!r} is at its cap of {bytes_per_second=}; retry"
        if not can_defer:
            raise OverloadedError(message)
        time.sleep(DEFERRAL_SECONDS)
        raise ThrottledError(message)
