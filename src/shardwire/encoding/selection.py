"""Operations on selected rows of blocks. indices strictly increase; None selects every row."""

from collections.abc import Sequence
from itertools import accumulate, chain, pairwise

import numpy as np
import pyarrow as pa

from shardwire.encoding.arrow import TypeOverflowError, decode_blocks, encode_column, has_dictionary
from shardwire.encoding.bits import (
    borrow_words,
    copy_padded,
    count_set_bits,
    count_trailing_zeros,
    make_mask,
    subtract_wrapping,
    unsigned,
    view_words,
)
from shardwire.encoding.gather import gather_columns
from shardwire.encoding.jit import (
    BufferList,
    Bytes,
    Indices,
    Words,
    build_buffer_list,
    kernel,
    short_kernel,
)
from shardwire.encoding.layout import (
    MAX_ROW_COUNT,
    ROW_COUNT,
    VALUE_BITS,
    Block,
    get_logical_bytes,
    get_row_count,
    read_header,
)
from shardwire.encoding.measure import measure_columns

Piece = tuple[Sequence[Block], Indices | None]


@short_kernel
def _is_valid_selection(blocks: BufferList, rows: Indices, bounds: Words) -> bool:
    """Return whether each piece's rows strictly increase and exist in all its blocks."""
    piece_count = len(bounds) - 1
    error_count = 0
    for piece in range(piece_count):
        selected = rows[bounds[piece] : bounds[piece + 1]]
        for index in range(len(selected) - 1):
            error_count += selected[index] >= selected[index + 1]
        for index in range(piece, len(blocks) if len(selected) else 0, piece_count):
            error_count += selected[0] < 0 or selected[-1] >= borrow_words(blocks, index)[ROW_COUNT]
    return error_count == 0


def _flatten_pieces(pieces: Sequence[Piece]) -> tuple[BufferList, Indices, Words]:
    """Return the blocks by column and piece, all selected rows, and each piece's bounds in them."""
    selections = [
        np.arange(get_row_count(blocks[0]), dtype=np.int32)
        if indices is None
        else np.ascontiguousarray(indices, np.int32).ravel()
        for blocks, indices in pieces
    ]
    rows = selections[0] if len(pieces) == 1 else np.concatenate(selections)
    bounds = np.array([0, *accumulate(map(len, selections))], np.int64)
    columns = zip(*(blocks for blocks, _ in pieces), strict=True)
    block_list = build_buffer_list(chain.from_iterable(columns))
    if len(rows) > MAX_ROW_COUNT or not _is_valid_selection(block_list, rows, bounds):
        raise ValueError(
            f"indices must be at most {MAX_ROW_COUNT} strictly increasing rows of their blocks"
        )
    return block_list, rows, bounds


def gather_blocks(pieces: Sequence[Piece]) -> list[Block]:
    """Return one block per column with the selected rows of all pieces, concatenated.

    New blocks are usually adjacent in one buffer.
    """
    first_blocks, first_indices = pieces[0]
    if not first_blocks or (len(pieces) == 1 and first_indices is None):
        return list(first_blocks)
    output, offsets = gather_columns(*_flatten_pieces(pieces))
    return [
        output[start:stop] if start < stop else _gather_mixed_floats(pieces, column)
        for column, (start, stop) in enumerate(pairwise(offsets.tolist()))
    ]


def _gather_mixed_floats(pieces: Sequence[Piece], column: int) -> Block:
    """Encode a float column again, because its pieces chose different exponents."""
    value_bits = read_header(pieces[0][0][column])[VALUE_BITS]
    data_type = pa.float32() if value_bits == 32 else pa.float64()
    arrays = [decode_column(blocks[column], data_type, indices) for blocks, indices in pieces]
    return encode_column(pa.concat_arrays(arrays))


def measure_selection(blocks: Sequence[Block], indices: Indices | None) -> tuple[int, int]:
    """Return the logical bytes and the stored bytes of the selected rows.

    Stored bytes are an estimate, and so are the string bytes of a large selection.
    """
    if indices is None:
        return sum(map(get_logical_bytes, blocks)), sum(map(len, blocks))
    block_list, rows, _ = _flatten_pieces([(blocks, indices)])
    return measure_columns(block_list, rows)


@kernel
def list_set_bits(bitmap: Bytes, row_count: int) -> Indices:
    """Return the positions below row_count of the set bits of a contiguous Arrow bitmap."""
    row_count = max(min(row_count, 8 * len(bitmap)), 0)
    words = view_words(copy_padded(bitmap))[: (row_count >> 6) + 1]
    words[-1] &= make_mask(row_count & 63)
    count = 0
    for index in range(len(words)):
        count += count_set_bits(words[index])
    rows = np.empty(count + 8, np.int32)
    stop = 0
    for index in range(len(words)):
        word, position = words[index], stop
        stop += count_set_bits(word)
        # Writing eight rows regardless of the bit count makes the branch predictable.
        while position < stop:
            for _ in range(8):
                rows[unsigned(position)] = 64 * index + count_trailing_zeros(word)
                word &= subtract_wrapping(word, 1)
                position += 1
    return rows[:count]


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
