"""Limits a receiver's concurrent chunk requests, across all its transfers."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple, Protocol

from shardwire.scan.tuning import MAX_STREAM_FACTOR, LinkTuner
from shardwire.threads import create_bulk_pool

_MIN_STREAM_COUNT = 6
# More streams contend for the GIL and lower the throughput (journal/receiver-throughput.md).
_MAX_STREAM_COUNT = 8
# Hedged requests keep their allocations, so this factor bounds a receiver's extra memory.
_OVERCOMMIT_FACTOR = 3


class StreamCounts(NamedTuple):
    total: int
    # Not hedged.
    active: int
    # Active, and to a sender whose link is not congested.
    uncontended: int


class StreamSource(Protocol):
    tuner: LinkTuner

    def count_streams(self) -> StreamCounts: ...

    def start_stream(self) -> Callable[[], None] | None:
        """Return a function that runs one more request, or None if no request is ready."""


class LinkClock:
    """Measures one payload's share of the link time: it runs at 1/n while n payloads arrive."""

    def __init__(self) -> None:
        self._payload_count = 0
        self._seconds = self._update_time = 0.0

    def add_payloads(self, count: int, now: float) -> float:
        """Record that payloads start, or end if `count` is negative. Return the clock's time."""
        if self._payload_count:
            self._seconds += (now - self._update_time) / self._payload_count
        self._update_time = now
        self._payload_count += count
        return self._seconds


class StreamPool:
    """`lock` guards the pool, its clock and the state of its jobs."""

    def __init__(self, core_count: int) -> None:
        self.lock = threading.Lock()
        self.clock = LinkClock()
        self._core_count = core_count
        self._stream_count = min(max(_MIN_STREAM_COUNT, 2 * core_count), _MAX_STREAM_COUNT)
        self._thread_count = self._stream_count * MAX_STREAM_FACTOR * _OVERCOMMIT_FACTOR
        self._executor = create_bulk_pool(self._thread_count)
        self._jobs: list[StreamSource] = []
        self._tuners: dict[str, LinkTuner] = {}

    def get_tuner(self, source_cluster: str) -> LinkTuner:
        tuner = LinkTuner(self._core_count, 2 * self._stream_count)
        return self._tuners.setdefault(source_cluster, tuner)

    @contextmanager
    def attach_job(self, job: StreamSource) -> Iterator[None]:
        with self.lock:
            if all(other.tuner is not job.tuner for other in self._jobs):
                job.tuner.start_probe()
            self._jobs.append(job)
        try:
            with self.lock:
                self.start_streams()
            yield
        finally:
            with self.lock:
                self._jobs.remove(job)
                if not self._jobs:
                    # An idle node keeps no stream threads.
                    self._executor.shutdown(wait=False)
                    self._executor = create_bulk_pool(self._thread_count)

    def start_streams(self) -> None:
        """Run every request that the limits permit. The caller holds `lock`."""
        while request := self._start_request():
            self._executor.submit(self._run_requests, request)

    def _run_requests(self, request: Callable[[], None] | None) -> None:
        """Continue with the next request on the same thread, which saves a GIL handoff."""
        while request:
            request()
            with self.lock:
                if request := self._start_request():
                    self.start_streams()

    def _start_request(self) -> Callable[[], None] | None:
        """Give a free stream to the job that has the fewest."""
        if not self._jobs:
            return None
        counts = {job: job.count_streams() for job in self._jobs}
        total_count, active_count, uncontended_count = map(sum, zip(*counts.values(), strict=True))
        stream_count = self._stream_count * max([job.tuner.stream_factor for job in counts])
        link_limit = max([job.tuner.stream_limit for job in counts])
        # Congestion also causes hedges, so they free a stream only once few others run.
        is_window_full = uncontended_count >= link_limit or (
            total_count >= stream_count and active_count >= stream_count // 3
        )
        is_at_memory_limit = total_count >= stream_count * _OVERCOMMIT_FACTOR
        for job in sorted(counts, key=counts.__getitem__):
            # Every job gets one stream at once, so a small pull never waits for a bulk one.
            is_blocked = (is_window_full and counts[job].active) or (
                is_at_memory_limit and counts[job].total
            )
            if not is_blocked and (request := job.start_stream()):
                return request
        return None
