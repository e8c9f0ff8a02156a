"""Enforces the operator's cap on the rate at which a node sends to a destination."""

import threading

from shardwire.scan.admission import MAX_SILENCE_SECONDS, SenderBusyError


class ThrottledError(SenderBusyError):
    """The destination is at its bandwidth cap."""


class BandwidthLimiter:
    """Paces each destination's chunks. It does no I/O."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._next_send_times: dict[str, float] = {}

    def schedule_payload(self, destination: str, seconds: float, now: float) -> float:
        """Charge a payload's duration at the capped rate, and return when it may be sent."""
        with self._lock:
            send_time = max(now, self._next_send_times.get(destination, now))
            if send_time > now + MAX_SILENCE_SECONDS:
                raise ThrottledError(f"{destination!r} is at its cap", MAX_SILENCE_SECONDS / 2)
            self._next_send_times[destination] = send_time + seconds
            return send_time

    def correct_charge(self, destination: str, seconds: float) -> None:
        """Add the difference between a scheduled payload's actual and estimated durations."""
        with self._lock:
            self._next_send_times[destination] += seconds
