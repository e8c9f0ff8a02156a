"""Sends the transactions that start during one commit as the next commit.

- A group equals its transactions in order, because none compares a key that an earlier one writes.
- A failed comparison fails only its own transaction. Any other error fails the whole group.
- The transactions of a group get the same revision.

The slower the catalog or this process is, the fewer commits each transaction costs.
"""

import asyncio
import contextvars
from collections import deque
from functools import lru_cache
from typing import NamedTuple

from shardwire.catalog.backend import ABSENT, KeyRange, Transaction
from shardwire.catalog.catalog import MAX_OPERATION_COUNT, Catalog, validate_transaction
from shardwire.catalog.version_index import count_writes

_MAX_GROUP_BYTES = 256 << 10
# Bounds the delay behind a commit to an unresponsive member, and that of a deferrable transaction.
_MAX_DELAY_SECONDS = 0.1


class _Write(NamedTuple):
    transaction: Transaction
    result: asyncio.Future[int | None]


async def commit_in_group(
    catalog: Catalog, transaction: Transaction, *, is_deferrable: bool = False
) -> int | None:
    """Like Catalog.commit. All deferrable transactions of an interval are sent at its end."""
    validate_transaction(transaction)
    if is_deferrable:
        await asyncio.sleep(-asyncio.get_running_loop().time() % _MAX_DELAY_SECONDS)
    return await _get_queue(catalog).add_transaction(transaction)


class _GroupQueue:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._writes: deque[_Write] = deque()
        self._drain: asyncio.Task[None] | None = None
        self._commits: set[asyncio.Task[None]] = set()

    def add_transaction(self, transaction: Transaction) -> asyncio.Future[int | None]:
        self._writes.append(write := _Write(transaction, asyncio.Future()))
        if self._drain is None or self._drain.done():
            self._drain = asyncio.create_task(self._drain_writes(), context=contextvars.Context())
        return write.result

    async def _drain_writes(self) -> None:
        while group := self._pop_group():
            self._commits.add(commit := asyncio.create_task(self._commit_group(group)))
            commit.add_done_callback(self._commits.remove)
            await asyncio.wait([commit], timeout=_MAX_DELAY_SECONDS)

    def _pop_group(self) -> list[_Write]:
        group, skipped, byte_count, write_count = list[_Write](), list[_Write](), 0, 0
        compared_keys, written_keys = set[str](), set[str]()
        while self._writes:
            transaction, result = write = self._writes.popleft()
            if result.done():
                continue
            if not written_keys.isdisjoint(transaction.expected):
                skipped.append(write)
                continue
            compared_keys.update(transaction.expected)
            written_keys.update(transaction.puts, transaction.deletes)
            byte_count += sum(map(len, transaction.puts.values()))
            write_count += count_writes(transaction)
            key_count = max(len(compared_keys), write_count)
            if group and (key_count > MAX_OPERATION_COUNT or byte_count > _MAX_GROUP_BYTES):
                skipped.append(write)
                break
            group.append(write)
        self._writes.extendleft(reversed(skipped))
        return group

    async def _commit_group(self, group: list[_Write]) -> None:
        try:
            while group := _list_unresolved(group):
                merged = _merge_transactions(group)
                revision = await self._catalog.commit(merged)
                if revision is not None or len(group) == 1:
                    resolved = group
                elif not (resolved := await self._list_stale(group, list(merged.expected))):
                    # The key that failed its comparison has been deleted since.
                    await asyncio.gather(*(self._commit_group([write]) for write in group))
                for write in _list_unresolved(resolved):
                    write.result.set_result(revision)
        except Exception as error:
            for write in _list_unresolved(group):
                write.result.set_exception(error)

    async def _list_stale(self, group: list[_Write], keys: list[str]) -> list[_Write]:
        snapshot = await self._catalog.read([KeyRange(key, keys_only=True) for key in keys])
        revisions = {entry.key: entry.revision for entries in snapshot.ranges for entry in entries}
        return [
            write
            for write in group
            if any(
                revisions.get(key, ABSENT) != revision
                for key, revision in write.transaction.expected.items()
            )
        ]


_get_queue = lru_cache(maxsize=16)(_GroupQueue)


def _list_unresolved(group: list[_Write]) -> list[_Write]:
    return [write for write in group if not write.result.done()]


def _merge_transactions(group: list[_Write]) -> Transaction:
    """Merge by halves, because each `|` copies both operands."""
    if not (middle := len(group) // 2):
        return group[0].transaction
    return _merge_transactions(group[:middle]) | _merge_transactions(group[middle:])
