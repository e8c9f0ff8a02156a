"""Limits a receiver's concurrent chunk requests, across all its transfers."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from shardwire.encoding import MAX_EFFORT
from shardwire.scan.tuning import MAX_STREAM_FACTOR, LinkTuner
from shardwire.threads import create_bulk_pool

_MIN_STREAM_COUNT = 6
# More streams contend for the GIL and lower the throughput (journal/receiver-throughput.md).
_MAX_STREAM_COUNT = 8
# Hedged requests keep their allocations, so this factor bounds a receiver's extra memory.
_OVERCOMMIT_FACTOR = 3


class StreamSource(Protocol):
    def get_stream_factor(self) -> int:
        """Return the multiple of the base stream count that the source's distance requires."""

    def count_streams(self) -> tuple[int, int]:
        """Return the number of requests that are not hedged, and the number of all requests."""

    def start_stream(self) -> bool:
        """Submit one request to the pool's executor, or return False if none is ready."""


class StreamPool:
    def __init__(self, core_count: int) -> None:
        self.lock = threading.Lock()
        self._core_count = core_count
        self._stream_count = min(max(_MIN_STREAM_COUNT, 2 * core_count), _MAX_STREAM_COUNT)
        self._thread_count = self._stream_count * MAX_STREAM_FACTOR * _OVERCOMMIT_FACTOR
        self.executor = create_bulk_pool(self._thread_count)
        self._jobs: list[StreamSource] = []
        self._tuners: dict[str, LinkTuner] = {}

    def get_tuner(self, source_cluster: str) -> LinkTuner:
        tuner = LinkTuner(MAX_EFFORT, self._core_count, self._stream_count)
        return self._tuners.setdefault(source_cluster, tuner)

    @contextmanager
    def attach_job(self, job: StreamSource) -> Iterator[None]:
        with self.lock:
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
                    self.executor.shutdown(wait=False)
                    self.executor = create_bulk_pool(self._thread_count)

    def start_streams(self) -> None:
        """Give free streams to the jobs that have the fewest. The caller holds `lock`."""
        candidates = list(self._jobs)
        factor = max((job.get_stream_factor() for job in candidates), default=1)
        stream_count = factor * self._stream_count
        while candidates:
            counts = {job: job.count_streams() for job in self._jobs}
            active_count, total_count = map(sum, zip(*counts.values(), strict=True))
            job = min(candidates, key=lambda candidate: counts[candidate][1])
            # Congestion also causes hedges, so they free a stream only once few others run.
            is_window_full = total_count >= stream_count and active_count >= stream_count // 3
            job_active_count, job_total_count = counts[job]
            is_at_memory_limit = total_count >= stream_count * _OVERCOMMIT_FACTOR
            # Every job gets one stream at once, so a small pull never waits for a bulk one.
            is_blocked = (is_window_full and job_active_count) or (
                is_at_memory_limit and job_total_count
            )
            if is_blocked or not job.start_stream():
                candidates.remove(job)
