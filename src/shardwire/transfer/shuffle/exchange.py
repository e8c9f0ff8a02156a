"""Moves a bucket's fragments to one bulk process, which sorts them into output extents."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import (
    CHECKSUM,
    OFFSET,
    SIZE,
    BlockTable,
    borrow_table,
    build_entries,
    list_blocks,
    validate_chunk,
)
from shardwire.encoding.jit import Words2D, Words3D
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import CorruptDataError
from shardwire.manifest.bounds import measure_bounds
from shardwire.manifest.key_bounds import measure_key_bounds
from shardwire.model import generate_id
from shardwire.reordering import SortKey, sort_rows
from shardwire.rpc.buffers import borrow_buffer
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.streams import Stream, StreamReader, StreamWriter
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS
from shardwire.schema import deserialize_schema
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.objects import list_block_runs
from shardwire.transfer.receiver.ledger import LedgerEntry
from shardwire.transfer.receiver.messages import ShuffleTasks
from shardwire.transfer.shuffle.messages import FETCH_FRAGMENTS, FragmentListing, FragmentRequest
from shardwire.transfer.shuffle.staging import StagedRows


class _Source(NamedTuple):
    """One node's fragments. Without a table, their blocks follow on the stream."""

    listing: FragmentListing
    blocks: BlockTable | Stream


def serve_fragments(
    context: WorkerContext, staged: StagedRows, request: FragmentRequest, call: DataCall
) -> FragmentListing:
    first_ranks, _, table = staged.open_fragments(request, call.resources)
    byte_count = int(table.entries[..., SIZE].sum())

    def send_records(stream: Stream) -> None:
        if bulk := context.bulk.select_for(byte_count):
            bulk.run(_send_blocks, stream, table)
        else:
            _send_blocks(stream, table)
        context.traffic.record_sent(context.config.cluster, byte_count)

    if first_ranks:
        call.send_records = send_records
    return FragmentListing(first_ranks, table.entries.tobytes())


def _send_blocks(stream: Stream, table: BlockTable) -> None:
    """The sort verifies the blocks, against the checksums from when they were split."""
    StreamWriter(stream).send_record(0, list_block_runs(table), is_last=True)


def _receive_blocks(stream: Stream, listing: FragmentListing, resources: ExitStack) -> BlockTable:
    entries = np.frombuffer(listing.entries, np.int64)
    entries = entries.reshape(len(listing.first_ranks), -1, ENTRY_WORDS).copy()
    entries[..., OFFSET] = build_entries(entries[..., SIZE])[..., OFFSET]
    buffer = resources.enter_context(borrow_buffer(int(entries[..., SIZE].sum())))
    reader = StreamReader(stream, lambda byte_count: None)
    reader.receive_message(int)
    reader.receive_payload(buffer)
    return BlockTable(np.frombuffer(buffer, np.uint8), entries)


def _sort_bucket(
    schema: bytes,
    sort_keys: tuple[SortKey, ...],
    rows: tuple[int, int],
    get_source: Callable[[], _Source | None],
    allocate: Callable[[Words2D], BlockTable],
) -> tuple[Words3D, list[LedgerEntry]]:
    """Runs in a bulk process. Returns the entries of the blocks, and those of the extents."""
    fragments = []
    with ExitStack() as resources:
        while source := get_source():
            listing, table = source
            if isinstance(table, Stream):
                table = _receive_blocks(table, listing, resources)
            for index, rank in enumerate(listing.first_ranks):
                fragments.append((rank, list_blocks(table, index), table.entries[index]))
        fragments.sort(key=lambda fragment: fragment[0])
        if not fragments:
            raise CorruptDataError(f"the bucket of rows {rows} has no fragments")
        table = borrow_table([blocks for _, blocks, _ in fragments])
        table.entries[..., CHECKSUM] = [entries[:, CHECKSUM] for _, _, entries in fragments]
        arguments = (table, deserialize_schema(schema), sort_keys)
        table, row_counts, _ = sort_rows(*arguments, lambda sizes: allocate(sizes).memory)
    if (row_count := int(row_counts.sum())) != rows[1] - rows[0]:
        raise CorruptDataError(f"a bucket has {row_count} rows; expected={rows[1] - rows[0]}")
    checksums = table.entries[..., CHECKSUM].copy()
    logical_bytes, headers = validate_chunk(table, row_counts)
    if (table.entries[..., CHECKSUM] != checksums).any():
        raise CorruptDataError("a sorted block failed its checksum")
    extent_bounds = measure_bounds(headers)
    if sort_keys:
        extent_bounds = measure_key_bounds(table, arguments[1], sort_keys[0].column_index)
    bounds = pairwise(accumulate(row_counts.tolist(), initial=rows[0]))
    sizes = zip(logical_bytes.tolist(), table.entries[..., SIZE].sum(axis=1).tolist(), strict=True)
    return table.entries, [
        LedgerEntry("", *extent_rows, generate_id(), *extent_sizes, 0, each)
        for extent_rows, extent_sizes, each in zip(bounds, sizes, extent_bounds, strict=True)
    ]


def build_bucket(
    context: WorkerContext,
    staged: StagedRows,
    tasks: ShuffleTasks,
    requests: Mapping[int, FragmentRequest],
    handle: CallHandle,
    target: LazyAllocation,
) -> list[LedgerEntry]:
    """Write the extents of the bucket that `requests` name, by node, to `target`."""
    bucket = next(iter(requests.values())).bucket

    def generate_sources(calls: ExitStack) -> Iterator[_Source]:
        for node, request in requests.items():
            if node == context.config.node:
                first_ranks, _, table = staged.open_fragments(request, target)
                yield _Source(FragmentListing(first_ranks, b""), table)
                continue
            arguments = (context.directory.get_address(node), FETCH_FRAGMENTS, request)
            call = calls.enter_context(
                context.rpc.open_call(*arguments, timeout=FETCH_TIMEOUT_SECONDS, handle=handle)
            )
            if call.response.first_ranks:
                yield _Source(call.response, calls.enter_context(call.open_stream()))
                sizes = np.frombuffer(call.response.entries, np.int64)[SIZE::ENTRY_WORDS]
                context.traffic.record_received(context.config.cluster, int(sizes.sum()))
            calls.close()

    arguments = (tasks.schema, tasks.plan.order.sort_keys, tasks.plan.offsets[bucket : bucket + 2])
    with ExitStack() as calls:
        callbacks = (
            Callback(partial(next, generate_sources(calls), None)),
            Callback(target.allocate_table),
        )
        block_entries, entries = context.bulk.run(_sort_bucket, *arguments, *callbacks)
    target.allocation.table.entries[:] = block_entries
    return entries
