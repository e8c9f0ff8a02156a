"""Moves objects between this node's store and their backup files."""

from contextlib import ExitStack, suppress
from io import BufferedReader
from pathlib import Path

import numpy as np
from msgspec import Struct

from shardwire.backup.directory import get_array_directory
from shardwire.backup.file_format import (
    FileAccessError,
    encode_header,
    open_file,
    sync_directory,
    write_file,
)
from shardwire.backup.messages import LoadObjectsRequest, ObjectResults, SaveObjectsRequest
from shardwire.context import WorkerContext
from shardwire.encoding.tables import CHECKSUM, SIZE, BlockTable, list_blocks, verify_blocks
from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.maintenance.jobs import Lease
from shardwire.store.objects import compute_layout
from shardwire.threads import create_bulk_pool

# Each thread waits for one file, so this is the depth of the disk's queue.
_THREAD_COUNT = 16


class _ObjectHeader(Struct, frozen=True):
    object_id: str
    block_sizes: list[int]
    checksums: list[int]


class ObjectFiles:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._pool = create_bulk_pool(_THREAD_COUNT)

    def save_objects(self, request: SaveObjectsRequest, lease: Lease) -> ObjectResults:
        """Report the objects that the store lacks as failures. Raise for an error of the disk."""
        store, failures = self._context.store, {}
        directory = get_array_directory(self._context.config, request.array)
        directory.retain_objects(request.backup_id, request.object_ids)

        def save_object(object_id: str, path: Path) -> int:
            lease.require_valid()
            try:
                [block_count] = store.count_blocks([object_id])
                with store.open_table([object_id], np.arange(block_count)) as table:
                    return _write_object(path, object_id, table, request.verify)
            except FileAccessError:
                raise
            except DataUnavailableError as error:
                failures[object_id] = str(error)
                return 0

        paths = list(map(directory.get_object_path, request.object_ids))
        written_bytes = sum(self._pool.map(save_object, request.object_ids, paths))
        for parent in {path.parent for path in paths}:
            sync_directory(parent)
        return ObjectResults(failures, written_bytes)

    def load_objects(self, request: LoadObjectsRequest, lease: Lease) -> ObjectResults:
        store, failures = self._context.store, {}
        directory = get_array_directory(self._context.config, request.array)

        def load_object(object_id: str) -> None:
            lease.require_valid()
            if store.retag(object_id, request.intent_id):
                return
            path = directory.get_object_path(object_id)
            try:
                with ExitStack() as resources:
                    with open_file(path, _ObjectHeader) as (header, file):
                        allocation = resources.enter_context(
                            store.allocate(request.intent_id, header.block_sizes)
                        )
                        _read_blocks(file, header, object_id, allocation.table)
                    store.seal_extents(allocation, {object_id: b""})
            except DataUnavailableError as error:
                failures[object_id] = str(error)

        list(self._pool.map(load_object, request.object_ids))
        return ObjectResults(failures, incarnation=store.incarnation)


def read_object(path: Path, object_id: str) -> BlockTable:
    """Return the file's verified blocks in private memory."""
    with open_file(path, _ObjectHeader) as (header, file):
        entries, byte_count = compute_layout([header.block_sizes])
        table = BlockTable(np.empty(byte_count, np.uint8), entries)
        _read_blocks(file, header, object_id, table)
    return table


def _read_blocks(
    file: BufferedReader, header: _ObjectHeader, object_id: str, table: BlockTable
) -> None:
    if header.object_id != object_id:
        raise CorruptDataError(f"it has object {header.object_id}, not {object_id}")
    if [file.readinto(block.data) for block in list_blocks(table, 0)] != header.block_sizes:
        raise CorruptDataError("it is truncated")
    table.entries[0, :, CHECKSUM] = header.checksums
    verify_blocks(table)


def _write_object(path: Path, object_id: str, table: BlockTable, verify: bool) -> int:
    """Return the number of bytes written, which is 0 if the file exists."""
    sizes, checksums = (table.entries[0, :, field].tolist() for field in (SIZE, CHECKSUM))
    header = encode_header(_ObjectHeader(object_id, sizes, checksums))
    file_bytes: int = len(header) + sum(sizes)
    with suppress(OSError, DataUnavailableError):
        if path.stat().st_size == file_bytes:
            if verify:
                read_object(path, object_id)
            return 0
    verify_blocks(table)
    write_file(path, [header, *(block.data for block in list_blocks(table, 0))])
    return file_bytes
