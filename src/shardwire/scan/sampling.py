"""Samples some columns of a shard's selected rows, for a pull that partitions or sorts.

scan/sample_ranks.py chooses the rows. Only the blocks of the sampled columns are read. Of the
others, the headers show how much reordering can enlarge them, and the offsets of strings which keys
have large rows. Computed strings are evaluated for that.
"""

from collections.abc import Callable, Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import astuple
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
from shardwire.encoding.layout import KIND, STRING, TEXT_BYTES, read_header
from shardwire.encoding.pieces import resolve_ranges
from shardwire.encoding.summaries import (
    ENTRY_BYTES,
    ROWS,
    SUFFIX_BYTES,
    add_text_sizes,
    summarize_blocks,
)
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
from shardwire.scan.sample_ranks import LargeRows, list_sample_ranks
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
    large_rows: LargeRows | None = None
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
    # The first rank of each extent that the part covers. Without rows, it has no blocks.
    extent_ranks: tuple[int, ...]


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


def check_sample_request(selection: Selection, request: SampleRequest) -> None:
    indices, column_count = request.column_indices, len(selection.ticket.columns)
    has_columns = indices and len(set(indices)) == len(indices) and min(indices) >= 0
    if not has_columns or max(indices) >= column_count:
        raise InvalidRequestError(f"column_indices must be distinct, and below {column_count=}")
    if not (0 <= request.start <= request.stop < 1 << 62 and 0 < request.stride < 1 << 62):
        raise InvalidRequestError("a sample needs 0 <= start <= stop and a positive stride")
    if request.large_rows and not all(0 < size < 1 << 62 for size in astuple(request.large_rows)):
        raise InvalidRequestError(f"the sizes of {request.large_rows} must be positive")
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
    sampled = np.flatnonzero(np.diff(offsets))
    if not request.large_rows:
        ranks = list_sample_ranks(request.start, int(offsets[-1]), request.stride)
        sampled = np.unique(offsets.searchsorted(ranks, "right") - 1)
    covered_ranks = [rank for part in sample.parts for rank in part.extent_ranks]
    sampled = sampled[~np.isin(offsets[sampled], covered_ranks)]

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
    shard_request = request.shard_request
    options = shard_request.stride, shard_request.column_indices, shard_request.large_rows
    scan, parts, summaries = engine.get_scan(selection.job, False), list[SamplePart](), []

    def sample_rows(extents: ExtentBatch) -> None:
        arguments = [bounds[row] for row in extents.first_rows], *options
        with selection.lease_extents(extents) as lease:
            part, summary = scan.select_runner(extents)(_sample_lease, lease, *arguments)
        _add_parts(parts, [part])
        summaries.append(summary)

    await selection.wait_for_filter()
    report = await scan.run_batch(request.batch, sample_rows)
    return SampleExtentsResponse(report, parts, merge_summaries(summaries))


def _add_parts(parts: list[SamplePart], added: list[SamplePart]) -> None:
    parts += added
    row_count = sum(len(part.ranks) for part in parts) // 8
    check_limit("row count of a sample", row_count, 2 * MAX_SAMPLE_ROW_COUNT)
    check_limit("byte count of a sample of the keys", measure_parts(parts), _MAX_SAMPLE_BYTES)


def measure_parts(parts: Iterable[SamplePart]) -> int:
    return sum(len(block) for part in parts for block in part.blocks)


def _sample_lease(
    lease: ExtentLease,
    bounds: list[tuple[int, int]],
    stride: int,
    column_indices: tuple[int, ...],
    large_rows: LargeRows | None,
) -> tuple[SamplePart, ColumnSummary]:
    outputs, selected = compile_projection(lease.outputs, lease.schema), lease.select_rows()
    leased_positions = {index: position for position, index in enumerate(outputs.input_indices)}

    def take_columns(indices: Iterable[int]) -> BlockTable:
        positions = np.fromiter(map(leased_positions.get, indices), int)
        return BlockTable(lease.table.memory, lease.table.entries.take(positions, axis=1))

    stored_indices = [output for output in lease.outputs if isinstance(output, int)]
    stored, computed_summaries = take_columns(stored_indices), []
    sampled_ranks, sampled_sizes, bitmaps = [], [], []
    for extent, (start, stop) in enumerate(bounds):
        uniform_ranks = list_sample_ranks(start, stop, stride)
        has_text = large_rows and (outputs.computed_strings or _has_sized_text(stored, extent))
        ranks = np.arange(start, stop) if has_text else uniform_ranks
        positions, sizes = (ranks - start).astype(np.int32), np.zeros(len(ranks), np.int64)
        rows = _locate_rows(selected, extent, positions)
        add_text_sizes(stored, extent, rows, sizes)
        if outputs.computed_strings:
            projection = compile_projection(outputs.computed_strings, lease.schema)
            table = take_columns(projection.input_indices)
            blocks = projection.compute_piece(table, selected, extent, stop - start)
            add_text_sizes(computed := borrow_table([blocks]), 0, positions, sizes)
            computed_summaries.append(summarize_columns(computed))
        if large_rows and has_text:
            is_sampled = large_rows.weigh_rows(ranks, sizes) > 0
            is_sampled[uniform_ranks - start] = True
            ranks, sizes, rows = ranks[is_sampled], sizes[is_sampled], rows[is_sampled]
        sampled_ranks.append(ranks)
        sampled_sizes.append(sizes)
        bitmaps.append(build_bitmap(rows, int(selected.row_counts[extent])))
    offsets = np.cumsum([0, *map(len, bitmaps[:-1])], dtype=np.int64)
    selections = Selections(np.concatenate(bitmaps), offsets, selected.row_counts)
    projection = compile_projection(tuple(lease.outputs[i] for i in column_indices), lease.schema)
    table, keys = take_columns(projection.input_indices), []
    if any(map(len, sampled_ranks)):
        ranges = resolve_ranges(table, selections, None)
        keys = list_blocks(gather_extent(*projection.project_pieces(table, selections, ranges)), 0)
    summaries = [summarize_columns(stored)] if stored_indices else []
    summaries += [merge_summaries(computed_summaries)] if computed_summaries else []
    part = SamplePart(
        np.concatenate(sampled_ranks).tobytes(),
        np.concatenate(sampled_sizes).tobytes(),
        tuple(_truncate_keys(block).tobytes() for block in keys),
        sum(map(get_logical_bytes, keys)),
        tuple(start for start, _ in bounds),
    )
    return part, join_summaries(summaries)


def _has_sized_text(table: BlockTable, extent: int) -> bool:
    """add_text_sizes gives no bytes to the rows of a small dictionary."""
    fields = summarize_blocks(BlockTable(table.memory, table.entries[extent : extent + 1])).T
    return bool(fields[SUFFIX_BYTES].any() or (fields[ENTRY_BYTES] > fields[ROWS]).any())


def _truncate_keys(block: Block) -> Block:
    header = read_header(block)
    if header[KIND] != STRING or header[TEXT_BYTES] <= _MAX_KEY_BYTES:
        return block
    keys = decode_column(block, pa.large_binary())
    if pc.max(pc.binary_length(keys)).as_py() <= _MAX_KEY_BYTES:
        return block
    return encode_column(pc.binary_slice(keys, 0, _MAX_KEY_BYTES))


def _locate_rows(
    selections: Selections, extent: int, positions: NDArray[np.int32]
) -> NDArray[np.int32]:
    """Return, of an extent's selected rows, those at `positions`."""
    offset, row_count = int(selections.offsets[extent]), int(selections.row_counts[extent])
    if offset == ALL_ROWS:
        return positions
    words = selections.words[offset : offset + count_bitmap_words(row_count)]
    return list_set_bits(words.view(np.uint8), row_count)[positions]
