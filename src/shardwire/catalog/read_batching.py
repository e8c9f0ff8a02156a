"""Sends the reads that start during one request as the next request.

A read never joins a request that was already sent, so it stays linearizable. The slower the catalog
or this process is, the fewer requests each read costs.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

from shardwire.catalog.backend import Backend, Entry, KeyRange, ReadResult
from shardwire.concurrency.futures import await_shielded, ignore_exception

# etcd's default limit on the operations of a request.
_MAX_RANGE_COUNT = 128
# Bounds the delay behind a large read, or one to an unresponsive member.
_MAX_DELAY_SECONDS = 0.1


class _Batch:
    def __init__(self, backend: Backend, previous: asyncio.Task[Any] | None) -> None:
        self.ranges: set[KeyRange] = set()
        self.is_sent = False
        self.result = asyncio.create_task(self._read_ranges(backend, previous))
        ignore_exception(self.result)

    async def _read_ranges(
        self, backend: Backend, previous: asyncio.Task[Any] | None
    ) -> tuple[int, dict[KeyRange, list[Entry]]]:
        if previous is not None and not previous.done():
            await asyncio.wait([previous], timeout=_MAX_DELAY_SECONDS)
        else:
            # The concurrent reads of one request may start in nested tasks.
            await asyncio.sleep(0)
        self.is_sent = True
        ranges = list(self.ranges)
        snapshot = await backend.read(ranges)
        return snapshot.revision, dict(zip(ranges, snapshot.ranges, strict=True))


class ReadBatcher:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._batch: _Batch | None = None

    async def read(self, ranges: Sequence[KeyRange]) -> ReadResult:
        if any(key_range.revision for key_range in ranges):
            # CompactedError would fail the other reads of its batch.
            return await self._backend.read(ranges)
        batch = self._batch
        if batch is None or batch.is_sent or len(batch.ranges) + len(ranges) > _MAX_RANGE_COUNT:
            batch = self._batch = _Batch(self._backend, batch.result if batch else None)
        batch.ranges.update(ranges)
        revision, entries = await await_shielded(batch.result)
        return ReadResult(revision, [list(entries[key_range]) for key_range in ranges])
