"""Decides when a chunk request is slow enough to be repeated on another holder. It does no I/O."""

import math
from collections import deque
from dataclasses import dataclass
from statistics import median_high

_MIN_SILENCE_SECONDS = 0.5
_SILENCE_FACTOR = 2
_GAP_HALF_LIFE_SECONDS = 5.0
_MIN_LAG_SECONDS = 0.4
_MIN_SLOW_SECONDS = 2.0
_SLOWDOWN_FACTOR = 4
_RATE_SAMPLE_COUNT = 8
_SLOW_LINK_BYTES_PER_SECOND = 2e6
_FULL_LINK_FRACTION = 0.7


@dataclass
class Activity:
    """What one request had received when it was last observed."""

    start_time: float
    arrival_time: float
    received_bytes: int = 0


class HedgePolicy:
    """Compares a request with the others of its part, because a busy link slows them all."""

    def __init__(self) -> None:
        self._gap_seconds = self._gap_time = 0.0
        # Over all requests: the bytes of about the last second, and their recent maximum.
        self._recent_bytes = self._peak_bytes = self._byte_time = 0.0
        self._rates: deque[float] = deque(maxlen=_RATE_SAMPLE_COUNT)

    def record_completion(self, wire_bytes: int, seconds: float) -> None:
        self._rates.append(wire_bytes / seconds)

    def record_bytes(self, activity: Activity, received_bytes: int, now: float) -> None:
        if received_bytes > activity.received_bytes:
            self._decay_bytes(now)
            self._recent_bytes += received_bytes - activity.received_bytes
            self._peak_bytes = max(self._peak_bytes, self._recent_bytes)
            self._gap_seconds = max(self._get_gap_seconds(now), now - activity.arrival_time)
            self._gap_time = activity.arrival_time = now
            activity.received_bytes = received_bytes

    def is_lagging(self, activity: Activity, now: float, seconds: float = _MIN_LAG_SECONDS) -> bool:
        """Return whether a request older than `seconds` is far slower than the recent ones."""
        elapsed_seconds = now - activity.start_time
        if elapsed_seconds <= seconds or not self._rates or self._is_slow_link_full(now):
            return False
        rate = activity.received_bytes / elapsed_seconds
        return rate < median_high(self._rates) / _SLOWDOWN_FACTOR

    def should_hedge(self, activity: Activity, now: float) -> bool:
        silence_limit = max(_MIN_SILENCE_SECONDS, _SILENCE_FACTOR * self._get_gap_seconds(now))
        is_slow = self.is_lagging(activity, now, _MIN_SLOW_SECONDS)
        return is_slow or now - activity.arrival_time > silence_limit

    def _is_slow_link_full(self, now: float) -> bool:
        """There, a request lags behind its own receiver's queue, which another would lengthen."""
        self._decay_bytes(now)
        is_full = self._recent_bytes > _FULL_LINK_FRACTION * self._peak_bytes
        return is_full and self._peak_bytes < _SLOW_LINK_BYTES_PER_SECOND

    def _decay_bytes(self, now: float) -> None:
        self._recent_bytes *= math.exp(min(0.0, self._byte_time - now))
        self._byte_time = now

    def _get_gap_seconds(self, now: float) -> float:
        """Return the longest recent silence after which bytes did arrive."""
        return float(self._gap_seconds * 0.5 ** ((now - self._gap_time) / _GAP_HALF_LIFE_SECONDS))
