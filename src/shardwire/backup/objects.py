"""Moves objects between this node's store and their backup files."""

import hashlib
import os
from collections.abc import Iterable, Sequence
from contextlib import suppress
from io import BufferedReader
from itertools import filterfalse, repeat
from pathlib import Path

import numpy as np
from msgspec import Struct

from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.backup.base_index import BaseIndex, build_sample
from shardwire.backup.directory import DAMAGE_SUFFIX, get_array_directory
from shardwire.backup.file_format import (
    FileAccessError,
    MissingFileError,
    convert_os_errors,
    encode_header,
    open_file,
    write_file,
)
from shardwire.backup.messages import (
    READ_OBJECT,
    Check,
    CheckObjectsRequest,
    FileFault,
    FindBasesRequest,
    LoadObjectsRequest,
    ObjectRequest,
    ObjectResults,
    SaveObjectsRequest,
)
from shardwire.backup.object_jobs import combine_errors
from shardwire.concurrency.threads import create_bulk_pool
from shardwire.context import WorkerContext
from shardwire.encoding import Block
from shardwire.encoding.tables import (
    CHECKSUM,
    SIZE,
    BlockTable,
    copy_verified_blocks,
    list_blocks,
    verify_blocks,
)
from shardwire.errors import (
    RETRYABLE_ERRORS,
    ConflictError,
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    InvalidRequestError,
    ShardwireError,
)
from shardwire.maintenance.jobs import Lease
from shardwire.store.objects import compute_layout
from shardwire.system.checksum import compute_checksum
from shardwire.system.durable_files import sync_directory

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
        self._bases = BaseIndex(context.store)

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
                    run = self._context.bulk.select_runner(table.entries[..., SIZE].sum())
                    return run(_write_object, path, object_id, table, request.verify)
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

    def check_objects(self, request: CheckObjectsRequest, lease: Lease) -> ObjectResults:
        directory = get_array_directory(self._context.config, request.array)
        failures, faults, samples = {}, {}, {}
        if request.source_nodes:
            try:
                directory.retain_objects(request.backup_id, request.object_ids)
            except FileAccessError as error:
                return ObjectResults(dict.fromkeys(request.object_ids, str(error)))
        check_file = self._verify_file if request.check is Check.CONTENT else _check_header

        def check_object(object_id: str, source_nodes: Sequence[int]) -> int:
            lease.require_valid()
            path = directory.get_object_path(object_id)
            try:
                try:
                    check_file(path, object_id)
                except DataUnavailableError:
                    if not source_nodes:
                        raise
                    return self._copy_file(request.array, object_id, source_nodes, path)
                if request.returns_samples:
                    header = _read_header(path, object_id)
                    samples[object_id] = build_sample(header.block_sizes, header.checksums)
            except RETRYABLE_ERRORS as error:
                # The caller would take a NodeUnreachableError for the failure of this node.
                raise ConflictError(str(error)) from None
            except DataUnavailableError as error:
                failures[object_id], faults[object_id] = str(error), _classify_error(error)
            return 0

        sources = request.source_nodes or repeat(())
        written_bytes = sum(self._pool.map(check_object, request.object_ids, sources))
        is_listed = directory.has_list(request.backup_id, request.object_ids)
        return ObjectResults(
            failures, written_bytes, faults=faults, is_listed=is_listed, samples=samples
        )

    def _verify_file(self, path: Path, object_id: str) -> None:
        with convert_os_errors(path):
            byte_count = path.stat().st_size
        self._context.bulk.select_runner(byte_count)(_check_content, path, object_id)

    def _copy_file(self, array: str, object_id: str, nodes: Sequence[int], path: Path) -> int:
        blocks = fetch_first_copy(self._context, nodes, array, object_id)
        byte_count = _write_blocks(path, object_id, blocks, _compute_checksums(blocks))
        sync_directory(path.parent)
        return byte_count

    def find_bases(self, request: FindBasesRequest, lease: Lease) -> ObjectResults:
        # A node fetches its missing copies in any case, so another holder would add a third copy.
        absent_ids = {*filterfalse(self._context.restorer.is_holder, request.object_ids)}
        if request.samples:
            self._bases.update_index(request.attempt_id)
            samples = zip(request.object_ids, request.samples, strict=True)
            absent_ids -= {key for key, each in samples if self._bases.has_base(each)}
        return ObjectResults(dict.fromkeys(absent_ids, ""))

    def load_objects(self, request: LoadObjectsRequest, lease: Lease) -> ObjectResults:
        directory, failures = get_array_directory(self._context.config, request.array), {}
        self._bases.update_index(request.target.attempt_id)

        def load_object(object_id: str, source_nodes: Sequence[int], uses_headroom: bool) -> None:
            lease.require_valid()
            try:
                path = directory.get_object_path(object_id)
                self._load_object(request, path, object_id, uses_headroom)
            except DataUnavailableError as error:
                if not source_nodes or not self._load_remote_file(
                    request, object_id, source_nodes, uses_headroom
                ):
                    failures[object_id] = str(error)

        def load_beside_repair(object_id: str, source_nodes: Sequence[int]) -> None:
            restorer = self._context.restorer
            new_id = derive_object_id(object_id, request.target.id_salt)
            with restorer.claim_copy(new_id) as is_missing:
                try:
                    load_object(object_id, source_nodes, is_missing)
                except InsufficientMemoryError:
                    restorer.wait_for_round(lease)
                    load_object(object_id, source_nodes, is_missing)

        sources = request.source_nodes or repeat(())
        list(self._pool.map(load_beside_repair, request.object_ids, sources))
        return ObjectResults(failures, incarnation=self._context.store.incarnation)

    def _load_remote_file(
        self, request: LoadObjectsRequest, object_id: str, nodes: Sequence[int], uses_headroom: bool
    ) -> bool:
        """Load the object from the file of one of `nodes`. Return the success."""
        new_id = derive_object_id(object_id, request.target.id_salt)
        with suppress(DataUnavailableError):
            blocks = fetch_first_copy(self._context, nodes, request.array, object_id)
            intent_id, checksums = request.target.intent_id, _compute_checksums(blocks)
            if not self._bases.try_derive_object(intent_id, new_id, checksums, lambda: blocks):
                self._context.store.put(intent_id, new_id, blocks, uses_headroom=uses_headroom)
            return True
        return False

    def _load_object(
        self, request: LoadObjectsRequest, path: Path, object_id: str, uses_headroom: bool
    ) -> None:
        store, intent_id = self._context.store, request.target.intent_id
        new_id = derive_object_id(object_id, request.target.id_salt)
        # This marks a copy that became corrupt since its last use, so the file replaces it.
        with suppress(DataUnavailableError), store.open(new_id) as stored:
            stored.verify_blocks()
        if store.retag(new_id, intent_id):
            return
        header = _read_header(path, object_id)
        if self._bases.try_derive_object(
            intent_id,
            new_id,
            header.checksums,
            lambda: list_blocks(read_object(path, object_id), 0),
        ):
            return
        with store.allocate(intent_id, header.block_sizes, uses_headroom) as allocation:
            allocation.table.entries[0, :, CHECKSUM] = header.checksums
            run = self._context.bulk.select_runner(sum(header.block_sizes))
            run(_load_blocks, path, object_id, allocation.table)
            store.seal_extents(allocation, {new_id: b""})


def derive_object_id(object_id: str, id_salt: str) -> str:
    """An object has one intent tag, and each array its own intents, so arrays share no IDs."""
    return hashlib.sha256((object_id + id_salt).encode()).hexdigest()[:32] if id_salt else object_id


def fetch_object(context: WorkerContext, node: int, array: str, object_id: str) -> list[Block]:
    """Return the verified blocks of a file in the directory of `node`."""
    address, request = context.directory.get_address(node), ObjectRequest(array, object_id)
    response, payload = context.rpc.call(address, READ_OBJECT, request, timeout=LEASE_TTL_SECONDS)
    blocks = split_payload(payload, response.sizes)
    verify_checksums(blocks, response.checksums)
    return blocks


def fetch_first_copy(
    context: WorkerContext, nodes: Iterable[int], array: str, object_id: str
) -> list[Block]:
    """Return the blocks of the first intact file in the directories of `nodes`."""
    errors: dict[int, ShardwireError] = {}
    for node in nodes:
        try:
            return fetch_object(context, node, array, object_id)
        except (DataUnavailableError, InvalidRequestError) as error:
            errors[node] = error
    raise combine_errors(errors, CorruptDataError, f"cannot read a backup of array {array!r}")


def _compute_checksums(blocks: Sequence[Block]) -> list[int]:
    """Return signed values, as in a header."""
    checksums = np.array(list(map(compute_checksum, blocks)), np.uint64)
    return list(map(int, checksums.view(np.int64)))


def _classify_error(error: DataUnavailableError) -> FileFault:
    if isinstance(error, MissingFileError):
        return FileFault.MISSING
    return FileFault.DAMAGED if isinstance(error, CorruptDataError) else FileFault.UNREADABLE


def _read_header(path: Path, object_id: str) -> _ObjectHeader:
    with open_file(path, _ObjectHeader) as (header, file):
        _check_identity(header, object_id)
        if file.seek(sum(header.block_sizes), os.SEEK_CUR) > os.fstat(file.fileno()).st_size:
            raise CorruptDataError("it is truncated")
    return header


def _check_identity(header: _ObjectHeader, object_id: str) -> None:
    if header.object_id != object_id:
        raise CorruptDataError(f"it has object {header.object_id}, not {object_id}")


def _check_header(path: Path, object_id: str) -> _ObjectHeader:
    if os.path.lexists(path.with_suffix(DAMAGE_SUFFIX)):
        raise CorruptDataError(f"backup file {path} is damaged: it failed a verification")
    return _read_header(path, object_id)


def _check_content(path: Path, object_id: str) -> None:
    read_object(path, object_id)


def read_object(path: Path, object_id: str) -> BlockTable:
    """Return the file's verified blocks, and record the outcome for checks of headers."""
    marker = path.with_suffix(DAMAGE_SUFFIX)
    try:
        with open_file(path, _ObjectHeader) as (header, file):
            entries, byte_count = compute_layout([header.block_sizes])
            table = BlockTable(np.empty(byte_count, np.uint8), entries)
            table.entries[0, :, CHECKSUM] = header.checksums
            _read_blocks(file, header, object_id, table)
    except CorruptDataError:
        with suppress(OSError):
            marker.touch(0o600)
        raise
    with suppress(OSError):
        marker.unlink()
    return table


def _load_blocks(path: Path, object_id: str, table: BlockTable) -> None:
    with open_file(path, _ObjectHeader) as (header, file):
        _read_blocks(file, header, object_id, table)


def _read_blocks(
    file: BufferedReader, header: _ObjectHeader, object_id: str, table: BlockTable
) -> None:
    """Fill the blocks of `table`, and verify them against its checksums."""
    _check_identity(header, object_id)
    if [file.readinto(block.data) for block in list_blocks(table, 0)] != header.block_sizes:
        raise CorruptDataError("it is truncated")
    verify_blocks(table)


def _write_object(path: Path, object_id: str, table: BlockTable, verify: bool) -> int:
    """Return the number of bytes written, which is 0 if the file exists."""
    checksums = table.entries[0, :, CHECKSUM].tolist()
    with suppress(DataUnavailableError):
        if verify:
            _check_content(path, object_id)
        if _check_header(path, object_id).checksums == checksums:
            return 0
    blocks = list_blocks(copy_verified_blocks(table), 0)
    return _write_blocks(path, object_id, blocks, checksums)


def _write_blocks(path: Path, object_id: str, blocks: Sequence[Block], checksums: list[int]) -> int:
    header = encode_header(_ObjectHeader(object_id, list(map(len, blocks)), checksums))
    write_file(path, [header, *(block.data for block in blocks)])
    path.with_suffix(DAMAGE_SUFFIX).unlink(missing_ok=True)
    return len(header) + sum(map(len, blocks))
