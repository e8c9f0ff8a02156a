"""Adapts request count, chunk size, receive window and compression effort. It does no I/O."""

import math
import threading
from dataclasses import dataclass

from shardwire.encoding import MAX_EFFORT

# Each chunk carries its own dictionaries and entropy tables, so smaller ones compress worse.
_MIN_CHUNK_BYTES = 2 << 20
_MAX_CHUNK_BYTES = 16 << 20
_TARGET_CHUNK_SECONDS = 0.05
_CHUNK_ROUND_TRIP_COUNT = 6
# A restart loses the unsealed chunks, so a very slow link gets chunks of this duration.
_MAX_CHUNK_SECONDS = 1.0
# The first chunk after an idle period measures the link, which may have changed.
_PROBE_CHUNK_BYTES = 512 << 10
# The queueing delay that a receiver's bytes in flight may add to its control traffic.
_TARGET_QUEUE_SECONDS = 0.004
# Below this rate, the smallest TCP window (two jumbo segments) exceeds that delay, and only fewer
# streams can shorten the queue.
MIN_STREAM_BYTES_PER_SECOND = 4e6
_WINDOW_ROUND_TRIP_COUNT = 4
_SHARING_STREAM_COUNT = 6
# Bytes per second that the window always permits, so that a distant link ramps up at once.
_MIN_WINDOW_RATE = 25e6
_RAMP_SAMPLE_COUNT = 32
_INITIAL_WINDOW_BYTES = 64 << 10
# Fixed costs dominate a smaller chunk, so it says nothing about the link.
_MIN_SAMPLE_BYTES = 128 << 10
# A rate limiter passes a smaller first burst at full speed.
_MIN_PROBE_BYTES = 192 << 10
_SAMPLE_WEIGHT = 0.3
# Waits for a core also lower a rate sample, so the estimate falls only over this much link time.
_RATE_DECAY_SECONDS = 0.05
_PROBE_DECAY_SECONDS = 0.02
_INITIAL_LINK_RATE = 5e6
# By effort, for typical columns: both sides' kernel time per stored byte, and the share of the
# stored bytes that is sent. Measurements scale both.
_SECONDS_PER_BYTE = (1.5e-9, 2.9e-9, 4.4e-9, 7.5e-9, 9.0e-9)
_WIRE_SHARES = (1.0, 0.9, 0.69, 0.63, 0.58)
# The mean number of a receiver's requests that may be in kernels while its link is full is one
# per core, up to this.
_MAX_COMPUTE_BUDGET = 4
_MAX_COMPRESSED_LINK_RATE = 600e6
# After a chunk with a larger share, only one request in this many is compressed.
_INCOMPRESSIBLE_WIRE_SHARE = 0.99
_COMPRESSION_RETRY_INTERVAL = 16
# A stream idles for a round trip per chunk and moves one socket buffer per round trip, so each
# multiple of this round trip time adds the base number of streams.
_ROUND_TRIP_SECONDS_PER_FACTOR = 0.012
MAX_STREAM_FACTOR = 4
# A fast path with a longer round trip is typically a virtual network. Its delay under load is
# several times the minimum, so it gets twice the streams, and these bytes in flight at least.
_LONG_PATH_SECONDS = 0.0005
_LONG_PATH_MIN_RATE = 30e6
_LONG_PATH_BYTES = 4 << 20


def compute_stream_factor(round_trip_seconds: float) -> int:
    return min(1 + int(round_trip_seconds / _ROUND_TRIP_SECONDS_PER_FACTOR), MAX_STREAM_FACTOR)


@dataclass(frozen=True, kw_only=True)
class ChunkSample:
    """The size of one chunk and the wall time of its stages."""

    effort: int
    wire_bytes: int
    stored_bytes: int
    throttle_seconds: float = 0.0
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
        return self.throttle_seconds + self.receive_seconds

    @property
    def total_seconds(self) -> float:
        return self.header_seconds + self.receive_seconds + self.decode_seconds


class _MovingRatio:
    """The quotient of two exponentially weighted sums."""

    def __init__(self) -> None:
        self._numerator = self._denominator = 0.0

    def add_sample(self, numerator: float, denominator: float) -> float:
        self._numerator += _SAMPLE_WEIGHT * (numerator - self._numerator)
        self._denominator += _SAMPLE_WEIGHT * (denominator - self._denominator)
        return self._numerator / self._denominator


class LinkTuner:
    """One receiver's view of the path from one cluster."""

    def __init__(self, core_count: int, stream_count: int) -> None:
        """stream_count is the caller's number of concurrent requests on a long path."""
        self._long_path_window_bytes = _LONG_PATH_BYTES // stream_count
        self._compute_budget = min(core_count, _MAX_COMPUTE_BUDGET)
        # With many cores, the GIL handoffs of each chunk limit a receiver before its kernels do.
        self._min_chunk_bytes = min(max(1, core_count // 2), 4) * _MIN_CHUNK_BYTES
        # The bytes that each stream may have in flight.
        self.window_bytes = _INITIAL_WINDOW_BYTES
        self.stream_factor = 1
        # The most requests to uncongested senders that keep the link's queue short.
        self.stream_limit = 1
        # The stored size of the next chunk.
        self.chunk_bytes = self._regular_chunk_bytes = _PROBE_CHUNK_BYTES
        self._lock = threading.Lock()
        self._effort_limit = MAX_EFFORT
        self._request_count = 0
        self._link_rate = _INITIAL_LINK_RATE
        self._round_trip_seconds = 0.0
        self._is_round_trip_known = False
        self._is_probing = True
        self._reset_samples()

    @property
    def effort(self) -> int:
        is_ineffective = self._effort_limit <= self._ineffective_effort
        is_skipped = is_ineffective and self._request_count % _COMPRESSION_RETRY_INTERVAL
        return 0 if is_skipped else self._effort_limit

    @property
    def keeps_extents(self) -> bool:
        """Whether large pieces should stay whole, so that senders can send them as stored."""
        return not (self._is_probing or self._effort_limit or self._is_distant())

    def start_probe(self) -> None:
        """Treat the estimates as guesses, because the link, the load or the data may differ now."""
        with self._lock:
            self._is_probing = True
            self._reset_samples()
            if not self._is_distant():
                self.chunk_bytes = _PROBE_CHUNK_BYTES
                # A second request hides compression time, but wastes bytes if the effort is low.
                self.stream_limit = min(self.stream_limit, 2 if self.effort > 1 else 1)

    def record_request(self) -> None:
        """Call this after using `chunk_bytes` and `effort` for a request."""
        with self._lock:
            # Only one chunk is a probe, so that streams do not finish and idle at the same time.
            self.chunk_bytes = self._regular_chunk_bytes
            self._request_count += 1

    def record_chunk(
        self, sample: ChunkSample, link_share: float, is_contended: bool = False
    ) -> None:
        """link_share is 1/n if n payloads arrived at the same time."""
        with self._lock:
            # A congested sender's queue would look like distance.
            if not is_contended:
                self._update_round_trip(sample.round_trip_seconds)
            self._sample_count += 1
            self._sampled_bytes += sample.wire_bytes
            if sample.stored_bytes < _MIN_SAMPLE_BYTES or self._sampled_bytes < _MIN_PROBE_BYTES:
                # A part that has only small chunks is bound by latency.
                self.stream_limit += self._is_probing
                return
            self._update_link_rate(sample, link_share)
            self._adjust_streams(sample)
            self._adjust_effort(sample)
            self._adjust_chunk_size(sample)
            self._is_probing = False

    def _is_distant(self) -> bool:
        return self._round_trip_seconds >= _ROUND_TRIP_SECONDS_PER_FACTOR

    def _reset_samples(self) -> None:
        # The highest effort that recently saved nothing.
        self._ineffective_effort: int = 0
        self._sample_count: int = 0
        self._sampled_bytes: int = 0
        self._wire_rate, self._stored_rate = _MovingRatio(), _MovingRatio()
        self._total_rate = _MovingRatio()
        self._slowdown, self._inflation = _MovingRatio(), _MovingRatio()

    def _update_round_trip(self, seconds: float) -> None:
        """The minimum excludes queueing, which would enlarge the window that caused it."""
        has_moved = not self._sample_count and compute_stream_factor(seconds) > self.stream_factor
        if has_moved or not self._is_round_trip_known or seconds < self._round_trip_seconds:
            self._round_trip_seconds, self._is_round_trip_known = seconds, True
        is_long = self._round_trip_seconds >= _LONG_PATH_SECONDS
        min_factor = 2 if is_long and self._link_rate >= _LONG_PATH_MIN_RATE else 1
        self.stream_factor = max(compute_stream_factor(self._round_trip_seconds), min_factor)

    def _update_link_rate(self, sample: ChunkSample, link_share: float) -> None:
        rate = self._total_rate.add_sample(sample.wire_bytes, link_share * sample.link_seconds)
        decay_seconds = _PROBE_DECAY_SECONDS if self._is_probing else _RATE_DECAY_SECONDS
        old_weight = math.exp(-sample.link_seconds / decay_seconds)
        self._link_rate = rate * max(1.0, self._link_rate / rate) ** old_weight

    def _adjust_streams(self, sample: ChunkSample) -> None:
        wire_rate = self._wire_rate.add_sample(sample.wire_bytes, sample.link_seconds)
        round_trip = self._round_trip_seconds
        path_seconds = _WINDOW_ROUND_TRIP_COUNT * round_trip
        # A long path holds the bytes in flight, and a throttled request has none.
        delay_seconds = _TARGET_QUEUE_SECONDS + path_seconds + sample.throttle_seconds
        min_window_bytes = MIN_STREAM_BYTES_PER_SECOND * _TARGET_QUEUE_SECONDS
        # More capacity gives both more streams and larger windows.
        window_count = self._link_rate * delay_seconds / min_window_bytes
        self.stream_limit = 1 + math.ceil(math.sqrt(window_count))
        # A stream that was measured alone will share the link.
        shared_rate = self._link_rate / min(self.stream_limit, _SHARING_STREAM_COUNT)
        queue_bytes = min(wire_rate, shared_rate) * _TARGET_QUEUE_SECONDS
        window_bytes = max(queue_bytes + wire_rate * path_seconds, min_window_bytes)
        if self.stream_factor > 1:
            window_bytes = max(window_bytes, self._long_path_window_bytes)
        is_ramping_up = self._sample_count <= _RAMP_SAMPLE_COUNT
        min_rate = _MIN_WINDOW_RATE / (1 if is_ramping_up else self.stream_factor)
        self.window_bytes = math.ceil(max(window_bytes, min_rate * round_trip))

    def _adjust_chunk_size(self, sample: ChunkSample) -> None:
        stored_rate = self._stored_rate.add_sample(sample.stored_bytes, sample.link_seconds)
        # Large chunks in a short pull would not overlap compression with transmission.
        shared_rate = self._link_rate / _SHARING_STREAM_COUNT
        stored_rate = min(stored_rate, shared_rate / _WIRE_SHARES[MAX_EFFORT])
        chunk_seconds = _TARGET_CHUNK_SECONDS + _CHUNK_ROUND_TRIP_COUNT * self._round_trip_seconds
        chunk_bytes = max(stored_rate * chunk_seconds, self._min_chunk_bytes)
        max_bytes = max(self._link_rate * _MAX_CHUNK_SECONDS, _PROBE_CHUNK_BYTES)
        self._regular_chunk_bytes = self.chunk_bytes = int(
            min(chunk_bytes, max_bytes, _MAX_CHUNK_BYTES)
        )

    def _adjust_effort(self, sample: ChunkSample) -> None:
        """Choose the highest effort at which the compute budget can still fill the link."""
        nominal_seconds = sample.stored_bytes * _SECONDS_PER_BYTE[sample.effort]
        nominal_bytes = sample.stored_bytes * _WIRE_SHARES[sample.effort]
        # Stored blocks cost nothing to prepare, which says nothing about the codecs' speed.
        compute_seconds = max(sample.compute_seconds, 0 if sample.effort else nominal_seconds)
        slowdown = self._slowdown.add_sample(compute_seconds, nominal_seconds)
        inflation = self._inflation.add_sample(sample.wire_bytes, nominal_bytes)
        # A long path has twice the streams, and gains from twice the budget for each of them.
        factor = min(self.stream_factor, 2)
        max_cost = factor**2 * self._compute_budget * inflation / (self._link_rate * slowdown)
        effort = 0 if self._link_rate > factor * _MAX_COMPRESSED_LINK_RATE else MAX_EFFORT
        while effort and _SECONDS_PER_BYTE[effort] / _WIRE_SHARES[effort] > max_cost:
            effort -= 1
        self._effort_limit = effort
        if sample.wire_bytes > _INCOMPRESSIBLE_WIRE_SHARE * sample.stored_bytes:
            self._ineffective_effort = max(self._ineffective_effort, sample.effort)
        else:
            self._ineffective_effort = 0
