"""Sends the reads that start in one iteration of the event loop as one request.

A read never joins a request that was already sent, so it stays linearizable. An overloaded process
has long iterations, and so makes fewer requests for each read.
"""

import asyncio
from collections.abc import Sequence

from shardwire.catalog.backend import Backend, Entry, KeyRange, ReadResult
from shardwire.futures import await_shielded

# etcd's default limit on the operations of a request.
_MAX_RANGE_COUNT = 128


class _Batch:
    def __init__(self, backend: Backend) -> None:
        self.ranges: set[KeyRange] = set()
        self.is_sent = False
        self.result = asyncio.create_task(self._read_ranges(backend))
        # If every reader is cancelled, nothing else retrieves the exception.
        self.result.add_done_callback(lambda task: task.cancelled() or task.exception())

    async def _read_ranges(self, backend: Backend) -> tuple[int, dict[KeyRange, list[Entry]]]:
        self.is_sent = True
        ranges = list(self.ranges)
        snapshot = await backend.read(ranges)
        return snapshot.revision, dict(zip(ranges, snapshot.ranges, strict=True))


class ReadBatcher:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._batch: _Batch | None = None

    async def read(self, ranges: Sequence[KeyRange]) -> ReadResult:
        batch = self._batch
        if batch is None or batch.is_sent or len(batch.ranges) + len(ranges) > _MAX_RANGE_COUNT:
            batch = self._batch = _Batch(self._backend)
        batch.ranges.update(ranges)
        revision, entries = await await_shielded(batch.result)
        return ReadResult(revision, [list(entries[key_range]) for key_range in ranges])
