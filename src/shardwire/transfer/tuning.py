"""Adapts chunk size, compression effort and hedge delays to measurements. It does no I/O."""

from collections import deque
from dataclasses import dataclass

_MIN_CHUNK_WIRE_BYTES = 256 << 10
_MAX_CHUNK_STORED_BYTES = 6 << 20
# The queueing delay that a receiver's bytes in flight may add to its control traffic.
_TARGET_QUEUE_SECONDS = 0.06
_RATE_SAMPLE_COUNT = 16
_SMOOTHING = 0.25
_MIN_SILENCE_SECONDS = 0.5
_MIN_DURATION_SECONDS = 1.5
_HEDGE_FACTOR = 5
_RAISE_EFFORT_RATIO = 6.0
_LOWER_EFFORT_RATIO = 1.0


@dataclass(frozen=True)
class ChunkSample:
    effort: int
    wire_bytes: int
    stored_bytes: int
    round_trip_seconds: float
    # Wall time in the sender's and receiver's kernels, including waits for a core.
    compute_seconds: float
    receive_seconds: float
    total_seconds: float


class LinkTuner:
    """One receiver's view of the path from one source cluster."""

    def __init__(self, max_effort: int) -> None:
        self.effort = min(2, max_effort)
        self._max_effort = max_effort
        self._samples: deque[ChunkSample] = deque(maxlen=_RATE_SAMPLE_COUNT)
        self._effort_samples: list[ChunkSample] = []
        self._chunk_seconds = 0.0

    def record_chunk(self, sample: ChunkSample) -> None:
        self._chunk_seconds += _SMOOTHING * (sample.total_seconds - self._chunk_seconds)
        if sample.wire_bytes < _MIN_CHUNK_WIRE_BYTES // 4:
            # Fixed costs dominate a small chunk, so it says nothing about the link.
            return
        self._samples.append(sample)
        if sample.effort == self.effort:
            self._effort_samples.append(sample)
        if len(self._effort_samples) >= 3:
            self._adjust_effort()

    def get_chunk_bytes(self) -> int:
        """Return the stored size of the next chunk."""
        if not self._samples:
            return 2 * _MIN_CHUNK_WIRE_BYTES
        wire_bytes = sum(sample.wire_bytes for sample in self._samples)
        stream_rate = wire_bytes / sum(sample.total_seconds for sample in self._samples)
        round_trip = min(sample.round_trip_seconds for sample in self._samples)
        compute = sum(sample.compute_seconds for sample in self._samples) / len(self._samples)
        # A chunk occupies the network only outside its compute time.
        chunk_wire_bytes = stream_rate * (_TARGET_QUEUE_SECONDS + 3 * round_trip + compute)
        expansion = sum(sample.stored_bytes for sample in self._samples) / wire_bytes
        chunk_bytes = max(chunk_wire_bytes, _MIN_CHUNK_WIRE_BYTES) * expansion
        return int(min(chunk_bytes, _MAX_CHUNK_STORED_BYTES))

    def should_hedge(self, silent_seconds: float, elapsed_seconds: float) -> bool:
        return silent_seconds > max(
            _MIN_SILENCE_SECONDS, 2 * self._chunk_seconds
        ) or elapsed_seconds > max(_MIN_DURATION_SECONDS, _HEDGE_FACTOR * self._chunk_seconds)

    def _adjust_effort(self) -> None:
        """Requests accumulate at the bottleneck, so the stage with more wall time is the limit."""
        link_seconds = sum(sample.receive_seconds for sample in self._effort_samples)
        compute_seconds = sum(sample.compute_seconds for sample in self._effort_samples)
        if link_seconds > _RAISE_EFFORT_RATIO * compute_seconds:
            self.effort = min(self.effort + 1, self._max_effort)
        elif link_seconds < _LOWER_EFFORT_RATIO * compute_seconds:
            self.effort = max(self.effort - 1, 0)
        self._effort_samples.clear()
