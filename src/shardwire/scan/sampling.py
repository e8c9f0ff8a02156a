"""Samples some columns of a shard's selected rows, for a pull that partitions or sorts.

The sample has one row from each stratum of `stride` slice ranks. Which one depends on the ranks
alone, so it is the same on every holder and for every division into extents. Only the blocks of
the sampled columns are read. Of the others, the headers show how much reordering can enlarge them,
and the offsets of strings which keys have large rows. Computed strings are evaluated for that.
"""

from collections.abc import Callable, Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from numpy.typing import NDArray

from shardwire.encoding import (
    ALL_ROWS,
    Block,
    BlockTable,
    Selections,
    borrow_table,
    decode_column,
    encode_column,
    gather_extent,
    get_logical_bytes,
    list_blocks,
    list_set_bits,
)
from shardwire.encoding.bitmaps import build_bitmap, count_bitmap_words
from shardwire.encoding.jit import Words
from shardwire.encoding.layout import KIND, STRING, TEXT_BYTES, read_header
from shardwire.encoding.pieces import resolve_ranges
from shardwire.encoding.summaries import add_text_sizes
from shardwire.errors import InvalidRequestError
from shardwire.limits import check_limit
from shardwire.reordering import ColumnSummary, join_summaries, merge_summaries, summarize_columns
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.count import ShardCounter
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import ScanEngine, ShardScan
from shardwire.scan.leases import ExtentLease
from shardwire.scan.messages import BatchReport, ExtentBatch, SignedShard
from shardwire.scan.projection import compile_projection
from shardwire.scan.selection import Selection

MAX_SAMPLE_ROW_COUNT = 1 << 18
SAMPLE_PAGE_BYTES = 512 << 10
_MAX_SAMPLE_BYTES = 56 << 20
# No boundary is longer. A sample only balances the buckets, so a truncated key changes no result.
_MAX_KEY_BYTES = 1 << 16


class SampleRequest(Struct, frozen=True):
    ticket: bytes
    shard: SignedShard
    # The slice ranks of the shard's selected rows. A limit may exclude the last of those rows.
    start: int
    stop: int
    stride: int
    # Positions in ScanTicket.columns.
    column_indices: tuple[int, ...]
    suspects: tuple[int, ...] = ()
    # The bytes of the encoded sample that the caller has.
    offset: int = 0


class SamplePart(Struct, frozen=True, array_like=True):
    # An int64 for each row: its rank, and the stored bytes of its strings.
    ranks: bytes
    text_sizes: bytes
    blocks: tuple[bytes, ...]
    # The logical size of the keys before their truncation.
    key_bytes: int


class ShardSample(Struct, frozen=True):
    parts: tuple[SamplePart, ...]
    # Omits the columns of `computed_indices` that have a fixed width.
    summary: ColumnSummary
    computed_indices: tuple[int, ...]


class SampleResponse(Struct, frozen=True):
    """A page of an encoded ShardSample, so that a retry keeps the earlier pages."""

    is_progressing: bool
    # These describe all pages, and are 0 until the sample is complete.
    byte_count: int = 0
    checksum: int = 0
    page: bytes = b""

    @property
    def is_complete(self) -> bool:
        return self.byte_count > 0


class SampleExtentsRequest(Struct, frozen=True):
    shard_request: SampleRequest
    batch: ExtentBatch
    # For each extent, the slice ranks of its selected rows.
    bounds: list[tuple[int, int]]


class SampleExtentsResponse(Struct, frozen=True):
    report: BatchReport
    parts: list[SamplePart]
    summary: ColumnSummary


SAMPLE_SHARD = Endpoint("sample_shard", SampleRequest, SampleResponse, Access.NODE | Access.PEER)
SAMPLE_EXTENTS = Endpoint(
    "sample_extents", SampleExtentsRequest, SampleExtentsResponse, Access.NODE
)


def list_sample_ranks(start: int, stop: int, stride: int) -> Words:
    """Return the sample's ranks in [start, stop). Their jitter hides any period of the keys."""
    strata = np.arange(start // stride, -(-stop // stride), dtype=np.uint64)
    mixed = (strata + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    jitter = (mixed >> np.uint64(16)) % np.uint64(stride)
    ranks: Words = (strata * np.uint64(stride) + jitter).astype(np.int64)
    return ranks[(ranks >= start) & (ranks < stop)]


def check_sample_request(selection: Selection, request: SampleRequest) -> None:
    indices, column_count = request.column_indices, len(selection.ticket.columns)
    has_columns = indices and len(set(indices)) == len(indices) and min(indices) >= 0
    if not has_columns or max(indices) >= column_count:
        raise InvalidRequestError(f"column_indices must be distinct, and below {column_count=}")
    if not (0 <= request.start <= request.stop < 1 << 62 and 0 < request.stride < 1 << 62):
        raise InvalidRequestError("a sample needs 0 <= start <= stop and a positive stride")
    if request.offset < 0:
        raise InvalidRequestError(f"offset={request.offset} must not be negative")
    row_count = (request.stop - request.start) // request.stride
    check_limit("row count of a sample", row_count, MAX_SAMPLE_ROW_COUNT)


async def sample_shard(
    engine: ScanEngine,
    selection: Selection,
    counter: ShardCounter,
    request: SampleRequest,
    earlier: ShardSample | None,
    save_sample: Callable[[ShardSample], None],
) -> ShardSample:
    """Continue `earlier`, since repeated work would count as progress. `counter` is complete."""
    columns = enumerate(selection.ticket.columns)
    computed_indices = tuple(index for index, column in columns if not isinstance(column, int))
    sample = earlier or ShardSample((), merge_summaries([]), computed_indices)
    selected = counter.selected
    offsets = np.minimum(request.start + selected.offsets, request.stop)
    ranks = list_sample_ranks(request.start, int(offsets[-1]), request.stride)
    earlier_ranks = np.frombuffer(b"".join(part.ranks for part in sample.parts), np.int64)
    ranks = np.setdiff1d(ranks, earlier_ranks, assume_unique=True)
    sampled = np.unique(offsets.searchsorted(ranks, "right") - 1)

    async def sample_batch(node: int, batch: ExtentBatch, indices: Indices) -> BatchResult:
        positions = selected.indices.searchsorted(indices)
        bounds = zip(offsets[positions].tolist(), offsets[positions + 1].tolist(), strict=True)
        message = SampleExtentsRequest(request, batch, list(bounds))
        if node == engine.context.config.node:
            response = await sample_extents(engine, selection, message)
        else:
            response = await engine.peers.call_node(node, SAMPLE_EXTENTS, message)

        async def accept_parts() -> None:
            nonlocal sample
            _add_parts(parts := list(sample.parts), response.parts)
            summary = merge_summaries([sample.summary, response.summary])
            save_sample(sample := ShardSample(tuple(parts), summary, computed_indices))

        return BatchResult(response.report, accept_parts)

    if len(sampled):
        scan, manifest = engine.get_scan(selection.job, False), await counter.load_manifest()
        arguments = (selected.indices[sampled], counter.first_row, sample_batch, request.suspects)
        await ShardScan(scan, manifest, *arguments).run(selection.ticket.array, is_resumable=True)
    return sample


async def sample_extents(
    engine: ScanEngine, selection: Selection, request: SampleExtentsRequest
) -> SampleExtentsResponse:
    bounds = dict(zip(request.batch.first_rows, request.bounds, strict=True))
    stride, indices = request.shard_request.stride, request.shard_request.column_indices
    scan, parts, summaries = engine.get_scan(selection.job, False), list[SamplePart](), []

    def sample_rows(extents: ExtentBatch) -> None:
        arguments = [bounds[row] for row in extents.first_rows], stride, indices
        with selection.lease_extents(extents) as lease:
            part, summary = scan.select_runner(extents)(_sample_lease, lease, *arguments)
        _add_parts(parts, [part])
        summaries.append(summary)

    await selection.wait_for_filter()
    report = await scan.run_batch(request.batch, sample_rows)
    return SampleExtentsResponse(report, parts, merge_summaries(summaries))


def _add_parts(parts: list[SamplePart], added: list[SamplePart]) -> None:
    parts += added
    check_limit("byte count of a sample of the keys", measure_parts(parts), _MAX_SAMPLE_BYTES)


def measure_parts(parts: Iterable[SamplePart]) -> int:
    return sum(len(block) for part in parts for block in part.blocks)


def _sample_lease(
    lease: ExtentLease, bounds: list[tuple[int, int]], stride: int, column_indices: tuple[int, ...]
) -> tuple[SamplePart, ColumnSummary]:
    ranks = [list_sample_ranks(start, stop, stride) for start, stop in bounds]
    positions = [each - start for each, (start, _) in zip(ranks, bounds, strict=True)]
    rows = _locate_rows(selected := lease.select_rows(), positions)
    bitmaps = list(map(build_bitmap, rows, selected.row_counts.tolist()))
    offsets = np.cumsum([0, *map(len, bitmaps[:-1])], dtype=np.int64)
    selections = Selections(np.concatenate(bitmaps), offsets, selected.row_counts)
    outputs = compile_projection(lease.outputs, lease.schema)
    leased_indices = outputs.input_indices

    def take_columns(indices: Iterable[int]) -> BlockTable:
        positions = {index: position for position, index in enumerate(leased_indices)}
        entries = lease.table.entries.take(np.fromiter(map(positions.get, indices), int), axis=1)
        return BlockTable(lease.table.memory, entries)

    projection = compile_projection(tuple(lease.outputs[i] for i in column_indices), lease.schema)
    table = take_columns(projection.input_indices)
    pieces = projection.project_pieces(table, selections, resolve_ranges(table, selections, None))
    keys = list_blocks(gather_extent(*pieces), 0)
    stored_indices = [output for output in lease.outputs if isinstance(output, int)]
    stored, sizes = take_columns(stored_indices), [np.zeros(len(each), np.int64) for each in rows]
    for extent, arguments in enumerate(zip(rows, sizes, strict=True)):
        add_text_sizes(stored, extent, *arguments)
    summaries = [summarize_columns(stored)] if stored_indices else []
    if outputs.computed_strings:
        projection, parts = compile_projection(outputs.computed_strings, lease.schema), []
        table = take_columns(projection.input_indices)
        for extent, (start, stop) in enumerate(bounds):
            computed = borrow_table(
                [projection.compute_piece(table, selected, extent, stop - start)]
            )
            add_text_sizes(computed, 0, positions[extent].astype(np.int32), sizes[extent])
            parts.append(summarize_columns(computed))
        summaries.append(merge_summaries(parts))
    blocks = tuple(_truncate_keys(block).tobytes() for block in keys)
    arrays = np.concatenate(ranks).tobytes(), np.concatenate(sizes).tobytes()
    return SamplePart(*arrays, blocks, sum(map(get_logical_bytes, keys))), join_summaries(summaries)


def _truncate_keys(block: Block) -> Block:
    header = read_header(block)
    if header[KIND] != STRING or header[TEXT_BYTES] <= _MAX_KEY_BYTES:
        return block
    keys = decode_column(block, pa.large_binary())
    if pc.max(pc.binary_length(keys)).as_py() <= _MAX_KEY_BYTES:
        return block
    return encode_column(pc.binary_slice(keys, 0, _MAX_KEY_BYTES))


def _locate_rows(selections: Selections, positions: list[Words]) -> list[NDArray[np.int32]]:
    """Return, of each extent's selected rows, those at its `positions`."""
    located = []
    for offset, row_count, kept in zip(
        selections.offsets.tolist(), selections.row_counts.tolist(), positions, strict=True
    ):
        rows = kept.astype(np.int32)
        if offset != ALL_ROWS:
            words = selections.words[offset : offset + count_bitmap_words(row_count)]
            rows = list_set_bits(words.view(np.uint8), row_count)[kept]
        located.append(rows)
    return located
