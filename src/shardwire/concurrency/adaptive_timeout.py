"""A timeout that follows recent latencies, so that overload is not mistaken for failure."""

import time
from collections.abc import Callable

_LATENCY_FACTOR = 4
_HALF_LIFE_SECONDS = 5.0


class AdaptiveTimeout:
    """Rises at once after a slow response, then decays toward `minimum`."""

    def __init__(
        self, minimum: float, maximum: float, get_time: Callable[[], float] = time.monotonic
    ) -> None:
        self._minimum = minimum
        self._maximum = maximum
        self._get_time = get_time
        self._peak = minimum
        self._peak_time = get_time()

    @property
    def seconds(self) -> float:
        decay: float = 0.5 ** ((self._get_time() - self._peak_time) / _HALF_LIFE_SECONDS)
        return max(self._minimum, self._peak * decay)

    @property
    def latency_seconds(self) -> float:
        """The latency that would cause the present timeout."""
        return self.seconds / _LATENCY_FACTOR

    def record_latency(self, seconds: float) -> None:
        self._peak = min(max(self.seconds, _LATENCY_FACTOR * seconds), self._maximum)
        self._peak_time = self._get_time()
