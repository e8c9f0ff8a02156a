"""Applies the source's patches to the blocks of a base extent."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shardwire.encoding import (
    ALL_ROWS,
    Block,
    BlockTable,
    Selections,
    borrow_table,
    build_table,
    gather_extent,
    get_row_count,
    list_blocks,
    validate_chunk,
)
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.errors import CorruptDataError
from shardwire.manifest.history import RunBounds, decode_runs, list_run_rows
from shardwire.manifest.lineage import Ancestry, get_ancestry, insert_runs, record_delete
from shardwire.model.metadata import Extent
from shardwire.model.planning import intersect_range
from shardwire.scan.locating_messages import Patch, decode_patch


class SpanPatch(NamedTuple):
    # The span's rows in the extent, before and after all of the extent's patches.
    old_rows: tuple[int, int]
    new_rows: tuple[int, int]
    patch: Patch


class PatchedRows(NamedTuple):
    blocks: list[Block]
    # The rows that came from the patches.
    inserted_row_count: int


def apply_patches(blocks: list[Block], patches: Sequence[SpanPatch], rows: range) -> PatchedRows:
    """Return `rows` of the patched extent, or raise CorruptDataError for an invalid patch."""
    is_kept = np.ones(get_row_count(blocks[0]), np.bool_)
    # The result alternates between kept and inserted rows. Source 0 is the extent.
    sources, pieces, offsets, kept_count = [blocks], list[tuple[int, int]](), [0], 0
    for dropped, inserted, new_blocks in map(_decode_patch, patches):
        is_kept[list_run_rows(dropped)] = False
        inserted_count = 0
        for start, stop in inserted.reshape(-1, 2).tolist():
            pieces += [(0, kept_count), (len(sources), inserted_count)]
            kept_count += start - offsets[-1]
            inserted_count += stop - start
            offsets += [start, stop]
        if inserted_count:
            sources.append(_validate_blocks(new_blocks, inserted_count, len(blocks)))
    pieces.append((0, kept_count))
    offsets.append(offsets[-1] + int(np.count_nonzero(is_kept)) - kept_count)
    indices, starts, stops = np.array(
        [
            (pieces[index][0], *(pieces[index][1] + row - offsets[index] for row in bounds))
            for index, *bounds in intersect_range(offsets, rows.start, rows.stop)
        ]
    ).T
    table = borrow_table(sources)
    selections = Selections(
        build_bitmap(np.flatnonzero(is_kept).astype(np.int32), len(is_kept)),
        np.where((indices > 0) | is_kept.all(), ALL_ROWS, 0),
        np.array([get_row_count(each[0]) for each in sources])[indices],
    )
    table, ranges = (
        BlockTable(table.memory, table.entries[indices]),
        np.column_stack([starts, stops]),
    )
    gathered = gather_extent(table, selections, ranges, verifies=False)
    return PatchedRows(list_blocks(gathered, 0), int((stops - starts)[indices > 0].sum()))


def derive_ancestry(base: Extent, patches: Sequence[SpanPatch]) -> Ancestry:
    """Return that of the patched extent, so that slices which were pulled from it stay reusable."""
    if not patches:
        return get_ancestry(base)
    dropped, inserted = zip(*(_decode_patch(each)[:2] for each in patches), strict=True)
    ranks = list_run_rows(np.concatenate(dropped))
    ancestry = record_delete(base, ranks) if len(ranks) else get_ancestry(base)
    return insert_runs(ancestry, np.concatenate(inserted))


def _decode_patch(span_patch: SpanPatch) -> tuple[RunBounds, RunBounds, list[bytes]]:
    """Return the dropped and inserted rows, counted from the extent's start, and the blocks."""
    old_rows, new_rows, patch = (
        span_patch.old_rows,
        span_patch.new_rows,
        decode_patch(span_patch.patch),
    )
    runs, kept_counts = [], set()
    for data, (start, stop) in ((patch.dropped, old_rows), (patch.inserted, new_rows)):
        runs.append(decode_runs(data) + start)
        lengths = np.diff(runs[-1].astype(np.int64), prepend=start, append=stop)
        if (lengths < 0).any():
            raise CorruptDataError(f"the patch of rows {old_rows} has runs outside those rows")
        kept_counts.add(int(lengths[::2].sum()))
    if len(kept_counts) > 1:
        raise CorruptDataError(f"the patch of rows {old_rows} does not give rows {new_rows}")
    return runs[0], runs[1], patch.blocks


def _validate_blocks(blocks: Sequence[bytes], row_count: int, column_count: int) -> list[Block]:
    if len(blocks) != column_count:
        raise CorruptDataError(f"a patch has {len(blocks)} blocks; {column_count=}")
    table = build_table([[np.frombuffer(block, np.uint8) for block in blocks]])
    validate_chunk(table, [row_count])
    return list_blocks(table, 0)
