"""Moves a bucket's fragments to one bulk process, which sorts them into output extents.

A node sends its fragments of the bucket like one stored object, so they are verified, compressed
and paced as a copy is. They arrive in the private memory of the process that sorts them.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import CHECKSUM, SIZE, BlockTable, borrow_table, list_blocks, validate_chunk
from shardwire.encoding.jit import Words2D, Words3D
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import CorruptDataError
from shardwire.manifest.bounds import measure_bounds
from shardwire.manifest.key_bounds import measure_key_bounds
from shardwire.model import generate_id
from shardwire.reordering import SortKey, sort_rows
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.sockets import get_round_trip_seconds
from shardwire.rpc.streams import Stream
from shardwire.scan.chunk_reader import Recipient, Report, receive_chunks
from shardwire.scan.chunk_writer import send_objects
from shardwire.scan.link import Link, StreamPlan
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS, update_link
from shardwire.schema import deserialize_schema
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.transfer.receiver.ledger import LedgerEntry
from shardwire.transfer.receiver.messages import ShuffleTasks
from shardwire.transfer.shuffle.messages import FETCH_FRAGMENTS, FragmentListing, FragmentRequest
from shardwire.transfer.shuffle.staging import StagedRows


class _Source(NamedTuple):
    """One node's fragments: the stored blocks, or the stream on which they follow."""

    node: int
    request: FragmentRequest
    first_ranks: list[int]
    blocks: BlockTable | Stream


def serve_fragments(
    context: WorkerContext, staged: StagedRows, request: FragmentRequest, call: DataCall
) -> FragmentListing:
    first_ranks, object_ids, (memory, entries) = staged.open_fragments(request, call.resources)
    objects = [(BlockTable(memory, entries.reshape(1, -1, ENTRY_WORDS)), ())]

    def send_records(stream: Stream) -> None:
        send = partial(send_objects, stream, request.describe_object(), objects, math.inf)
        bulk = context.bulk.select_for(int(entries[..., SIZE].sum()))
        result = bulk.run(send, is_link_bound=request.options.is_link_bound) if bulk else send()
        context.traffic.record_sent(context.config.cluster, result.wire_bytes)
        context.store.report_corruption(object_ids if result.suspect_ids else ())

    if first_ranks:
        call.send_records = send_records
    return FragmentListing(first_ranks, context.config.core_count)


def _collect_fragments(
    get_source: Callable[[Report], _Source | None], send_report: Callable[[Report], None]
) -> tuple[BlockTable, object]:
    """Return the fragments in rank order, and the owners of their memory."""
    fragments, report = [], Report()
    while source := get_source(report):
        table, report = source.blocks, Report()
        if isinstance(table, Stream):
            arguments = (source.request.describe_object(), f"destination node {source.node}")
            report = receive_chunks(table, *arguments, Recipient(send_report, [math.inf]))
            memory, entries = report.chunks[0].table
            table = BlockTable(memory, entries.reshape(len(source.first_ranks), -1, ENTRY_WORDS))
            report.chunks[0].table = BlockTable(memory[:0], entries[:0])
        for index, rank in enumerate(source.first_ranks):
            fragments.append((rank, list_blocks(table, index), table.entries[index, :, CHECKSUM]))
    if not fragments:
        raise CorruptDataError("a bucket that has rows has no fragments")
    _, blocks, checksums = zip(*sorted(fragments, key=lambda each: each[0]), strict=True)
    table = borrow_table(blocks)
    table.entries[..., CHECKSUM] = checksums
    return table, blocks


def _sort_bucket(
    serialized_schema: bytes,
    sort_keys: tuple[SortKey, ...],
    rows: tuple[int, ...],
    get_source: Callable[[Report], _Source | None],
    send_report: Callable[[Report], None],
    allocate: Callable[[Words2D], BlockTable],
) -> tuple[Words3D, list[LedgerEntry]]:
    """Runs in a bulk process. Returns the entries of the blocks, and those of the extents."""
    (start, stop), schema = rows, deserialize_schema(serialized_schema)
    fragments, _owners = _collect_fragments(get_source, send_report)
    table, row_counts, _ = sort_rows(fragments, schema, sort_keys, lambda s: allocate(s).memory)
    if (row_count := int(row_counts.sum())) != stop - start:
        raise CorruptDataError(f"a bucket has {row_count} rows; expected={stop - start}")
    checksums = table.entries[..., CHECKSUM].copy()
    logical_bytes, headers = validate_chunk(table, row_counts)
    if (table.entries[..., CHECKSUM] != checksums).any():
        raise CorruptDataError("a sorted block failed its checksum")
    if sort_keys:
        bounds = measure_key_bounds(table, schema, sort_keys[0].column_index)
    else:
        bounds = measure_bounds(headers)
    ranges = pairwise(accumulate(row_counts.tolist(), initial=start))
    sizes = zip(logical_bytes.tolist(), table.entries[..., SIZE].sum(axis=1).tolist(), strict=True)
    return table.entries, [
        LedgerEntry("", *extent_rows, generate_id(), *extent_sizes, 0, extent_bounds)
        for extent_rows, extent_sizes, extent_bounds in zip(ranges, sizes, bounds, strict=True)
    ]


class Exchange:
    def __init__(
        self, context: WorkerContext, staged: StagedRows, intent_id: str, link: Link
    ) -> None:
        # Until the link between the destination's nodes is measured, this one stands in for it.
        self.source_link = link
        self._context = context
        self._staged = staged
        self._intent_id = intent_id
        self._link = link
        self._is_compressed = True

    def build_bucket(
        self, tasks: ShuffleTasks, bucket: int, handle: CallHandle, target: LazyAllocation
    ) -> list[LedgerEntry]:
        """Write the bucket's extents to `target`."""
        context, local_ids, plan = self._context, list[str](), tasks.plan

        def generate_sources(calls: ExitStack) -> Iterator[_Source]:
            for node, starts in _order_nodes(tasks.staged_nodes, bucket).items():
                stream_plan = self._get_stream_plan()
                request = FragmentRequest(
                    self._intent_id, starts, bucket, stream_plan.build_options(self._is_compressed)
                )
                if node == context.config.node:
                    ranks, local_ids[:], table = self._staged.open_fragments(request, target)
                    yield _Source(node, request, ranks, table)
                    continue
                handle.receive_window_bytes = stream_plan.window_bytes
                arguments = (context.directory.get_address(node), FETCH_FRAGMENTS, request)
                call = calls.enter_context(
                    context.rpc.open_call(*arguments, timeout=FETCH_TIMEOUT_SECONDS, handle=handle)
                )
                if call.response.first_ranks:
                    stream = calls.enter_context(call.open_stream())
                    round_trip_seconds = get_round_trip_seconds(stream.socket)
                    self._link.record_sender(call.response.core_count, round_trip_seconds)
                    yield _Source(node, request, call.response.first_ranks, stream)
                calls.close()

        def get_source(report: Report) -> _Source | None:
            self._record_report(report)
            return next(sources, None)

        with ExitStack() as calls:
            sources, rows = generate_sources(calls), plan.offsets[bucket : bucket + 2]
            callbacks = (Callback(get_source), Callback(self._record_report))
            arguments = (tasks.schema, plan.order.sort_keys, rows, *callbacks)
            try:
                block_entries, entries = context.bulk.run(
                    _sort_bucket, *arguments, Callback(target.allocate_table)
                )
            except CorruptDataError:
                # The retry bypasses the wire codecs, so that a defect in them costs only time.
                self._is_compressed = False
                context.store.report_corruption(local_ids)
                raise
        target.allocation.table.entries[:] = block_entries
        return entries

    def _get_stream_plan(self) -> StreamPlan:
        return (self.source_link if self._link.path.rate is None else self._link).plan

    def _record_report(self, report: Report) -> None:
        update_link(self._link, report, self._link.plan.build_options())
        self._context.traffic.record_received(self._context.config.cluster, report.byte_count)


def _order_nodes(staged_nodes: Mapping[int, int], bucket: int) -> dict[int, tuple[int, ...]]:
    """Return each node's stripes. Buckets begin with different nodes, which evens out the load."""
    nodes = sorted(set(staged_nodes.values()))
    first = bucket % len(nodes)
    starts = {node: list[int]() for node in nodes[first:] + nodes[:first]}
    for start, node in staged_nodes.items():
        starts[node].append(start)
    return {node: tuple(each) for node, each in starts.items()}
