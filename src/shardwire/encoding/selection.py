"""Operations on selected rows of blocks. indices strictly increase; None selects every row."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from shardwire.encoding.arrow import decode_blocks, has_dictionary
from shardwire.encoding.bitmaps import build_bitmap, count_bitmap_bits, write_set_bits
from shardwire.encoding.bits import (
    allocate_words,
    copy_padded,
    make_mask,
    view_words,
)
from shardwire.encoding.errors import TypeOverflowError
from shardwire.encoding.gather import gather_extent
from shardwire.encoding.jit import (
    Bytes,
    Indices,
    kernel,
)
from shardwire.encoding.layout import (
    Block,
    get_row_count,
)
from shardwire.encoding.packing import SCRATCH_WORDS
from shardwire.encoding.tables import ALL_ROWS, Selections, borrow_table, list_blocks

Piece = tuple[Sequence[Block], Indices | None]


def _build_selections(pieces: Sequence[Piece]) -> Selections:
    bitmaps, offsets, size = [np.empty(0, np.int64)], [], 0
    row_counts = [get_row_count(blocks[0]) for blocks, _ in pieces]
    for (_, indices), row_count in zip(pieces, row_counts, strict=True):
        offsets.append(ALL_ROWS if indices is None else size)
        if indices is not None:
            rows = np.ascontiguousarray(indices, np.int32).ravel()
            if len(rows) and (
                rows[0] < 0 or rows[-1] >= row_count or (rows[1:] <= rows[:-1]).any()
            ):
                raise ValueError("indices must be strictly increasing rows of their blocks")
            bitmaps.append(build_bitmap(rows, row_count))
            size += len(bitmaps[-1])
    return Selections(np.concatenate(bitmaps), np.array(offsets), np.array(row_counts))


def gather_blocks(pieces: Sequence[Piece]) -> list[Block]:
    """Like gather_extent, for blocks that have no checksums. New blocks are adjacent."""
    first_blocks, first_indices = pieces[0]
    if not first_blocks or (len(pieces) == 1 and first_indices is None):
        return list(first_blocks)
    table = borrow_table([blocks for blocks, _ in pieces])
    return list_blocks(gather_extent(table, _build_selections(pieces), verifies=False), 0)


@kernel
def list_set_bits(bitmap: Bytes, row_count: int) -> Indices:
    """Return the positions below row_count of the set bits of a contiguous Arrow bitmap."""
    row_count = max(min(row_count, 8 * len(bitmap)), 0)
    words = view_words(copy_padded(bitmap))[: (row_count >> 6) + 1]
    words[-1] &= make_mask(row_count & 63)
    rows = np.empty(count_bitmap_bits(words), np.int32)
    write_set_bits(words, rows, allocate_words(SCRATCH_WORDS))
    return rows


def decode_dictionary(
    block: Block, type: pa.DataType, indices: Indices | None = None
) -> pa.DictionaryArray | None:
    """Return int32 codes into values of type, or None unless block is dictionary-encoded."""
    if not has_dictionary(block):
        return None
    value_type = type.value_type if pa.types.is_dictionary(type) else type
    return decode_column(block, pa.dictionary(pa.int32(), value_type), indices)


def decode_column(block: Block, type: pa.DataType, indices: Indices | None = None) -> pa.Array:
    """Return the selected rows as an array that never aliases block."""
    return decode_blocks(gather_blocks([([block], indices)]), [type])[0]


def decode_batch(
    blocks: Sequence[Block], schema: pa.Schema, indices: Indices | None = None
) -> pa.RecordBatch:
    columns = decode_blocks(gather_blocks([(blocks, indices)]), schema.types)
    return pa.RecordBatch.from_arrays(columns, schema=schema)


def decode_batches(
    blocks: Sequence[Block], schema: pa.Schema, indices: Indices | None = None
) -> list[pa.RecordBatch]:
    """Like decode_batch, but split rows that overflow a column's offset or index type."""
    try:
        return [decode_batch(blocks, schema, indices)]
    except TypeOverflowError:
        if indices is None:
            indices = np.arange(get_row_count(blocks[0]), dtype=np.int32)
        if len(indices) == 1:
            raise
        halves = np.array_split(indices, 2)
        return [batch for half in halves for batch in decode_batches(blocks, schema, half)]
