"""Checkpoints: copies of the catalog in a node's state directory, beside its commit log."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar

from shardwire.catalog.backend import (
    INTERNAL_PREFIX,
    Entry,
    KeyRange,
    ReadResult,
    get_prefix_stop,
    scan_range,
)
from shardwire.catalog.catalog import Catalog
from shardwire.catalog.checkpoint_file import (
    CatalogCheckpoint,
    CheckpointSpool,
    load_checkpoint_file,
)
from shardwire.catalog.commit_log import LogContents
from shardwire.catalog.serialization import decode_record, encode_record
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.errors import CatalogUnavailableError, DataUnavailableError

Result = TypeVar("Result")
_Read = Callable[[Sequence[KeyRange]], Awaitable[ReadResult]]

_PUBLICATION_KEY = INTERNAL_PREFIX + "checkpoint"
_LARGE_VALUE_PAGE_SIZE = 8
_MAX_PENDING_BYTES = 1 << 20
_READ_TIMEOUT_SECONDS = 10.0
_WRITE_TIMEOUT_SECONDS = 60.0
_MIN_DISK_BYTES_PER_SECOND = 1e6
# A write that has timed out must not replace a later one, nor a hanging disk take many threads.
_writer = ThreadPool(1, "checkpoint")


class CheckpointSummary(NamedTuple):
    revision: int
    byte_count: int


def _scan_all_ranges(
    read: _Read, large_value_prefixes: Collection[str]
) -> Iterator[AsyncIterator[Entry]]:
    """The ranges have all entries but the internal ones. Each page is a separate snapshot."""
    prefixes = ["", INTERNAL_PREFIX, *large_value_prefixes]
    for start, stop in pairwise(sorted([*prefixes, *map(get_prefix_stop, prefixes)])):
        if start != INTERNAL_PREFIX:
            limit = _LARGE_VALUE_PAGE_SIZE if start in large_value_prefixes else None
            yield scan_range(read, KeyRange(start, stop, limit=limit), retries_smaller=True)


async def read_all_entries(read: _Read, large_value_prefixes: Collection[str]) -> list[Entry]:
    async def list_entries(entries: AsyncIterator[Entry]) -> list[Entry]:
        return [entry async for entry in entries]

    listings = await asyncio.gather(
        *map(list_entries, _scan_all_ranges(read, large_value_prefixes))
    )
    return [entry for listed in listings for entry in listed]


async def save_checkpoint(
    catalog: Catalog, large_value_prefixes: Collection[str] = ()
) -> CheckpointSummary:
    """Copy the catalog to this node, with about a page of each range in memory."""
    revision, spool = await catalog.get_revision(), CheckpointSpool(_get_checkpoint_path(catalog))
    pending: list[Entry] = []
    byte_count = spooled_bytes = 0

    async def copy_entries(entries: AsyncIterator[Entry]) -> None:
        nonlocal pending, byte_count, spooled_bytes
        async for entry in entries:
            pending.append(entry)
            byte_count += len(entry.key) + len(entry.value)
            if byte_count - spooled_bytes > _MAX_PENDING_BYTES:
                write = _writer.submit(spool.add_entries, pending)
                pending, spooled_bytes = [], byte_count
                await _wait_for_disk(asyncio.wrap_future(write), _WRITE_TIMEOUT_SECONDS, 0)

    ranges = _scan_all_ranges(catalog.read, large_value_prefixes)
    tasks = [asyncio.ensure_future(copy_entries(entries)) for entries in ranges]
    try:
        await asyncio.gather(*tasks)
        if revision < catalog.identity.revision_offset:
            raise CatalogUnavailableError("the catalog was recovered during the checkpoint")
        write = _writer.submit(_save_checkpoint_file, spool, revision, pending)
        await _wait_for_disk(asyncio.wrap_future(write), _WRITE_TIMEOUT_SECONDS, byte_count)
    finally:
        for task in tasks:
            task.cancel()
        _writer.submit(spool.close)
    return CheckpointSummary(revision, byte_count)


def _save_checkpoint_file(spool: CheckpointSpool, revision: int, entries: list[Entry]) -> None:
    spool.add_entries(entries)
    spool.replace_file(revision)


async def load_checkpoint_and_log(catalog: Catalog) -> tuple[CatalogCheckpoint, LogContents]:
    """Raise DataUnavailableError if the disk hangs."""

    async def load_files() -> tuple[CatalogCheckpoint, LogContents]:
        return await load_checkpoint(catalog), await catalog.commit_log.load_contents()

    measurement = asyncio.to_thread(_measure_directory, catalog.commit_log.directory)
    byte_count = await _wait_for_disk(measurement, _READ_TIMEOUT_SECONDS, 0)
    return await _wait_for_disk(load_files(), _READ_TIMEOUT_SECONDS, byte_count)


async def _wait_for_disk(access: Awaitable[Result], min_timeout: float, byte_count: int) -> Result:
    timeout = min_timeout + byte_count / _MIN_DISK_BYTES_PER_SECOND
    try:
        return await asyncio.wait_for(access, timeout)
    except TimeoutError:
        raise DataUnavailableError(
            f"the state_directory has not responded within {timeout:.0f} s"
        ) from None


def _measure_directory(directory: Path) -> int:
    byte_count = 0
    with suppress(OSError):
        for path in directory.iterdir():
            with suppress(OSError):
                byte_count += path.stat().st_size
    return byte_count


async def load_checkpoint(catalog: Catalog) -> CatalogCheckpoint:
    return await asyncio.to_thread(load_checkpoint_file, _get_checkpoint_path(catalog))


async def publish_checkpoint(catalog: Catalog, revision: int) -> None:
    """Allow every node to truncate its commit log up to `revision`."""
    await catalog.transact({}, {_PUBLICATION_KEY: encode_record(revision)})


async def load_coverage(catalog: Catalog) -> tuple[int, int]:
    """Return the current revision, and the revision that the published checkpoint covers."""
    snapshot = await catalog.read([KeyRange(_PUBLICATION_KEY)])
    if not snapshot.ranges[0]:
        return snapshot.revision, 0
    entry = snapshot.ranges[0][0]
    revision = decode_record(entry.value, int)
    # The publication itself needs no checkpoint, or an idle cluster would never stop writing.
    is_current = snapshot.revision == entry.revision == revision + 1
    return revision if is_current else snapshot.revision, revision


def _get_checkpoint_path(catalog: Catalog) -> Path:
    return catalog.commit_log.directory / "checkpoint"
