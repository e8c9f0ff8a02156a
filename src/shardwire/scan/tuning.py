"""Adapts chunk size, receive window and compression effort. It does no I/O."""

import math
import threading
from collections import deque
from dataclasses import dataclass

# Each chunk carries its own dictionaries and entropy tables, so smaller ones compress worse.
_MIN_CHUNK_BYTES = 2 << 20
_MAX_CHUNK_BYTES = 8 << 20
_TARGET_CHUNK_SECONDS = 0.05
_CHUNK_ROUND_TRIP_COUNT = 6
# The queueing delay that a receiver's bytes in flight may add to its control traffic.
_TARGET_QUEUE_SECONDS = 0.01
_WINDOW_ROUND_TRIP_COUNT = 4
# Bytes per second that the window always permits, so that a distant link ramps up at once.
_MIN_WINDOW_RATE = 25e6
_INITIAL_WINDOW_BYTES = 64 << 10
# Fixed costs dominate a smaller chunk, so it says nothing about the link.
_MIN_SAMPLE_BYTES = 64 << 10
_SAMPLE_COUNT = 4
# Bounds on link time over compute time. One more effort level costs about _EFFORT_COST_FACTOR.
_RAISE_EFFORT_RATIO = 5.5
_LOWER_EFFORT_RATIO = 1.5
_EFFORT_COST_FACTOR = 1.7
_INITIAL_EFFORT = 2
# Those bounds assume that the streams share a core or two. They shrink by this factor while the
# other cores could compress the whole flow at the highest effort.
_SPARE_CORE_RATIO_FACTOR = 0.3
_SPARE_CORE_BYTES_PER_SECOND = 80e6
_RESERVED_CORE_COUNT = 2
_FIRST_EFFORT_BYTES_PER_SECOND = 300e6
# A stream idles for a round trip per chunk and moves one socket buffer per round trip, so each
# multiple of this round trip time adds the base number of streams.
_ROUND_TRIP_SECONDS_PER_FACTOR = 0.012
MAX_STREAM_FACTOR = 4


def compute_stream_factor(round_trip_seconds: float) -> int:
    return min(1 + int(round_trip_seconds / _ROUND_TRIP_SECONDS_PER_FACTOR), MAX_STREAM_FACTOR)


@dataclass(frozen=True, kw_only=True)
class ChunkSample:
    """The size of one chunk and the wall time of its stages."""

    effort: int
    wire_bytes: int
    stored_bytes: int
    sender_queue_seconds: float = 0.0
    sender_compute_seconds: float
    round_trip_seconds: float
    header_seconds: float
    receive_seconds: float
    decode_seconds: float

    @property
    def compute_seconds(self) -> float:
        """Time in both sides' kernels, including waits for a core."""
        return self.sender_compute_seconds + self.decode_seconds

    @property
    def link_seconds(self) -> float:
        """Time for the payload to arrive, including the sender's bandwidth cap."""
        return self.sender_queue_seconds + self.receive_seconds

    @property
    def total_seconds(self) -> float:
        return self.header_seconds + self.receive_seconds + self.decode_seconds


class LinkTuner:
    """One receiver's view of the path from one cluster."""

    def __init__(self, max_effort: int, core_count: int = 1, stream_count: int = 1) -> None:
        spare_core_count = max(0, core_count - _RESERVED_CORE_COUNT)
        self._spare_stream_rate = spare_core_count * _SPARE_CORE_BYTES_PER_SECOND / stream_count
        # With many cores, the GIL handoffs of each chunk limit a receiver before its kernels do.
        self._min_chunk_bytes = min(_MIN_CHUNK_BYTES * max(1, core_count // 2), _MAX_CHUNK_BYTES)
        self.effort = _INITIAL_EFFORT
        # The stored size of the next chunk, and the bytes that its stream may have in flight.
        self.chunk_bytes = self._min_chunk_bytes
        self.window_bytes = _INITIAL_WINDOW_BYTES
        self.stream_factor = 1
        self._max_effort = max_effort
        self._lock = threading.Lock()
        self._samples: deque[ChunkSample] = deque(maxlen=_SAMPLE_COUNT)
        self._effort_samples: list[ChunkSample] = []
        self._round_trip_seconds = math.inf

    def record_chunk(self, sample: ChunkSample) -> None:
        with self._lock:
            self._add_sample(sample)

    def _add_sample(self, sample: ChunkSample) -> None:
        # The minimum excludes queueing, which would otherwise enlarge the window that caused it.
        self._round_trip_seconds = min(self._round_trip_seconds, sample.round_trip_seconds)
        if sample.wire_bytes < _MIN_SAMPLE_BYTES:
            return
        self._samples.append(sample)
        self._adjust_sizes()
        if sample.effort == self.effort:
            self._effort_samples.append(sample)
        if len(self._effort_samples) == _SAMPLE_COUNT - 1:
            self._adjust_effort()

    def _adjust_sizes(self) -> None:
        link_seconds = sum(sample.link_seconds for sample in self._samples)
        wire_rate = sum(sample.wire_bytes for sample in self._samples) / link_seconds
        stored_rate = sum(sample.stored_bytes for sample in self._samples) / link_seconds
        round_trip = self._round_trip_seconds
        window_seconds = _TARGET_QUEUE_SECONDS + _WINDOW_ROUND_TRIP_COUNT * round_trip
        chunk_seconds = _TARGET_CHUNK_SECONDS + _CHUNK_ROUND_TRIP_COUNT * round_trip
        self.window_bytes = math.ceil(
            max(wire_rate * window_seconds, _MIN_WINDOW_RATE * round_trip)
        )
        self.stream_factor = compute_stream_factor(round_trip)
        self.chunk_bytes = min(
            max(int(stored_rate * chunk_seconds), self._min_chunk_bytes), _MAX_CHUNK_BYTES
        )

    def _adjust_effort(self) -> None:
        """Requests accumulate at the bottleneck, so the stage with more wall time is the limit."""
        link_seconds = sum(sample.link_seconds for sample in self._effort_samples)
        compute_seconds = sum(sample.compute_seconds for sample in self._effort_samples)
        stored_bytes = sum(sample.stored_bytes for sample in self._effort_samples)
        total_seconds = sum(sample.total_seconds for sample in self._effort_samples)
        if self.stream_factor * stored_bytes < self._spare_stream_rate * total_seconds:
            link_seconds /= _SPARE_CORE_RATIO_FACTOR
        if self.effort == 0:
            # Stored blocks cost nothing to prepare, so any link would look like the limit.
            compute_seconds += stored_bytes / _FIRST_EFFORT_BYTES_PER_SECOND
        self._effort_samples.clear()
        while (
            self.effort < self._max_effort and link_seconds > _RAISE_EFFORT_RATIO * compute_seconds
        ):
            self.effort += 1
            compute_seconds *= _EFFORT_COST_FACTOR
        while self.effort > 0 and link_seconds < _LOWER_EFFORT_RATIO * compute_seconds:
            self.effort -= 1
            compute_seconds /= _EFFORT_COST_FACTOR
