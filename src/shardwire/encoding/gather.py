"""The kernel that verifies blocks and concatenates their selected rows without decoding them.

A group is a run of pieces that become one extent. A block is appended to the first size words of
output, which is replaced by a longer copy if it is too short.
"""

import math
from typing import NamedTuple

import numpy as np

from shardwire.encoding.bitmaps import compact_bits, count_bitmap_words, write_set_bits
from shardwire.encoding.bits import (
    INT64_MAX,
    PADDING_BYTES,
    allocate_words,
    copy_elements,
    fill_elements,
    find_range,
    reserve_words,
    split_words,
    unsigned,
    view_bytes,
    view_words,
)
from shardwire.encoding.dictionaries import merge_dictionaries
from shardwire.encoding.floats import (
    EXCEPTION_MARKER,
    append_exception,
    choose_float_format,
    unscale_floats,
)
from shardwire.encoding.hashing import hash_bytes
from shardwire.encoding.jit import (
    Bytes,
    Indices,
    Words,
    Words2D,
    borrow_array,
    borrow_as,
    expanded_subroutine,
    kernel,
    subroutine,
)
from shardwire.encoding.layout import (
    EXCEPTION_BASE,
    EXCEPTIONS,
    EXPONENT,
    FLAGS,
    FLOAT,
    HEADER_WORDS,
    KIND,
    MAX_LIMB_COUNT,
    MAX_ROW_COUNT,
    NULL_COUNT,
    ROW_COUNT,
    SCALED_FLOAT,
    STRING,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    TEXT_BYTES,
    VALUE_BITS,
    VALUES,
    count_limbs,
    get_stream,
    write_header,
)
from shardwire.encoding.measure import (
    FIXED_BYTES,
    SELECTED_ROWS,
    STORED_BYTES,
    TRENDING_VALUES,
    measure_selections,
)
from shardwire.encoding.nulls import get_validity, locate_values
from shardwire.encoding.numbers import build_number_block, read_exceptions
from shardwire.encoding.packing import SCRATCH_WORDS
from shardwire.encoding.pieces import (
    copy_selection,
    find_row,
    measure_stride,
    resolve_ranges,
    scale_step,
)
from shardwire.encoding.streams import (
    COUNT,
    STEP,
    STREAM_HEADER_WORDS,
    clear_padding,
    get_data,
    take_values,
)
from shardwire.encoding.strings import build_string_block, copy_spans
from shardwire.encoding.tables import (
    CHECKSUM,
    ENTRY_WORDS,
    OFFSET,
    SIZE,
    BlockTable,
    Selections,
    borrow_argument,
    check_block_index,
    get_block,
    is_intact,
)

# Larger groups would save little more, and their scratch arrays would not stay in the cache.
_MAX_MERGED_ROWS = 1 << 17
_CACHE_BYTES = 512 << 10
# Below one selected row in this many, locating each row is faster than compacting bitmaps.
_MAX_COMPACTED_STRIDE = 16
# A failed merge doubles the work, so a large piece must save this share of its bytes to try one.
_MIN_MERGE_SAVING = 0.01
_LARGE_PIECE_BYTES = 512 << 10


class _Group(NamedTuple):
    first_extent: int
    # Piece p selects rows[row_bounds[p] : row_bounds[p + 1]] of its extent.
    rows: Indices
    row_bounds: Words
    # Zero for several pieces.
    stride: float


class _Column(NamedTuple):
    """The selected rows of one column of a group, unpacked."""

    header: Words
    validity: Words
    value_bounds: Words
    # One run, as long as the group, per limb. Strings have codes, suffix starts and offsets.
    values: Words
    # The step that each limb, or the suffix offsets, had in the source, scaled to the selection.
    steps: Words


class _Scratch(NamedTuple):
    indices: Indices
    next_indices: Words
    row_bitmap: Words
    value_bitmap: Words
    words: Words


@subroutine
def _get_spans(column: _Column, piece: int) -> tuple[Words, Words]:
    """Return where a piece's suffixes start in its text, and their offsets in the new text."""
    run_size, bounds = len(column.values) // MAX_LIMB_COUNT, column.value_bounds
    starts, offsets = column.values[run_size:], column.values[2 * run_size :]
    return starts[bounds[piece] : bounds[piece + 1]], offsets[bounds[piece] : bounds[piece + 1] + 1]


@expanded_subroutine
def _take_suffixes(
    block: Words, indices: Indices, spans: tuple[Words, Words], scratch: _Scratch
) -> None:
    """Fill spans, whose first offset is set."""
    starts, offsets = spans
    stream, position = get_stream(block, SUFFIX_OFFSETS), offsets[0]
    if not get_stream(block, SUFFIX_TEXT)[COUNT]:
        fill_elements(offsets, position)
        return
    take_values(stream, indices, starts, scratch.words)
    next_indices = borrow_as(scratch.next_indices, np.int32)[: len(indices)]
    for slot in range(len(indices)):
        next_indices[slot] = indices[slot] + 1
    take_values(stream, next_indices, offsets[1:], scratch.words)
    for slot in range(len(indices)):
        position += offsets[slot + 1] - starts[slot]
        offsets[slot + 1] = position


@subroutine
def _copy_suffixes(block: Words, column: _Column, piece: int, target: Words) -> None:
    starts, offsets = _get_spans(column, piece)
    if offsets[0] < offsets[-1]:
        copy_spans(
            get_data(get_stream(block, SUFFIX_TEXT)), starts, offsets, borrow_as(target, np.uint8)
        )


@expanded_subroutine
def _take_piece(
    block: Words,
    selections: Selections,
    group: _Group,
    piece: int,
    column: _Column,
    scratch: _Scratch,
) -> None:
    """Append a piece's validity and values to column."""
    row_start, start = group.row_bounds[piece], column.value_bounds[piece]
    indices = rows = group.rows[row_start : group.row_bounds[piece + 1]]
    has_values = block[NULL_COUNT] < block[ROW_COUNT]
    if block[NULL_COUNT] and len(rows):
        if has_values and rows[-1] < _MAX_COMPACTED_STRIDE * len(rows):
            extent, validity = group.first_extent + piece, get_validity(block)
            bitmap = copy_selection(selections, extent, rows[0], rows[-1], scratch.row_bitmap)
            end = compact_bits(validity, bitmap, column.validity, row_start, scratch.words)
            column.validity[end >> 6] |= -1 << (end & 63)
            end = compact_bits(
                bitmap, validity[: len(bitmap)], scratch.value_bitmap, 0, scratch.words
            )
            bitmap = scratch.value_bitmap[: count_bitmap_words(end)]
            count = write_set_bits(bitmap, scratch.indices, scratch.words)
        else:
            count = locate_values(
                block, rows, column.validity, row_start, scratch.indices, scratch.row_bitmap
            )
        indices = scratch.indices[:count]
    column.value_bounds[piece + 1] = start + len(indices)
    run_size = len(group.rows) + 1
    for limb in range(count_limbs(block[VALUE_BITS])):
        stream = get_stream(block, VALUES + limb)
        take_values(stream, indices, column.values[limb * run_size + start :], scratch.words)
        column.steps[limb] = scale_step(stream[STEP], group.stride) if group.stride else 0
    if block[KIND] == STRING:
        _take_suffixes(block, indices, _get_spans(column, piece), scratch)
        column.steps[1] = get_stream(block, SUFFIX_OFFSETS)[STEP]


@expanded_subroutine
def _merge_floats(table: BlockTable, group: _Group, index: int, column: _Column) -> Words:
    """Give the pieces' values one exponent, and return their common list of exceptions."""
    header, bounds, is_common = column.header, column.value_bounds, True
    for piece in range(len(bounds) - 1):
        block = get_block(table, group.first_extent + piece, index)
        if bounds[piece] == 0:
            header[KIND], header[EXPONENT] = block[KIND], block[EXPONENT]
        elif bounds[piece] < bounds[piece + 1]:
            is_common &= header[KIND] == block[KIND] and header[EXPONENT] == block[EXPONENT]
    exceptions, count = column.values[len(group.rows) :], 0
    for piece in range(len(bounds) - 1):
        block = get_block(table, group.first_extent + piece, index)
        if block[KIND] != SCALED_FLOAT or (is_common and not get_stream(block, EXCEPTIONS)[COUNT]):
            continue
        values, source = column.values[bounds[piece] : bounds[piece + 1]], read_exceptions(block)
        if not is_common:
            unscale_floats(block, values, source)
            continue
        base = block[EXCEPTION_BASE]
        for slot in range(len(values)):
            if unsigned(values[slot] - base) < unsigned(len(source)):
                count = append_exception(exceptions, count, source[values[slot] - base])
                values[slot] = EXCEPTION_MARKER + count - 1
    if is_common:
        return exceptions[:count]
    values, exceptions = choose_float_format(header, column.values[: bounds[-1]])
    copy_elements(values, column.values)
    return exceptions


@expanded_subroutine
def _write_strings(
    table: BlockTable,
    group: _Group,
    index: int,
    column: _Column,
    text: Words,
    output: Words,
    size: int,
) -> tuple[Words, int]:
    """text has the suffixes of all pieces but the last."""
    header, bounds, last = column.header, column.value_bounds, len(column.value_bounds) - 2
    codes, offsets = column.values[: bounds[-1]], column.values[2 * (len(group.rows) + 1) :]
    copied_bytes, position = offsets[bounds[last]], offsets[len(codes)]
    offsets = offsets[: len(codes) + 1 if position else 1]
    prefix_offsets, prefix_text, header[FLAGS], prefix_bytes = merge_dictionaries(
        table, group.first_extent, index, bounds, codes
    )
    header[TEXT_BYTES] = prefix_bytes + position
    grown, end = build_string_block(
        output,
        size,
        header,
        column.validity,
        codes,
        prefix_offsets,
        prefix_text,
        offsets,
        column.steps[1],
    )
    stream = get_stream(grown[size:], SUFFIX_TEXT)
    copy_elements(text[: (copied_bytes + 7) >> 3], stream[STREAM_HEADER_WORDS:])
    block = get_block(table, group.first_extent + last, index)
    _copy_suffixes(block, column, last, stream[STREAM_HEADER_WORDS:])
    clear_padding(stream)
    return grown, end


@expanded_subroutine
def _verify_small_blocks(table: BlockTable, group: _Group, first_column: int) -> tuple[int, int]:
    """Verify the next columns that fit in the cache, in the order of their addresses.

    Returns the first other column, and the index of a corrupt block or -1.
    """
    first, stop = group.first_extent, group.first_extent + len(group.row_bounds) - 1
    column_count, stop_column, byte_count = table.entries.shape[1], first_column, 0
    while stop_column < column_count:
        for extent in range(first, stop):
            byte_count += table.entries[extent, stop_column, SIZE]
        if byte_count > _CACHE_BYTES:
            break
        stop_column += 1
    for extent in range(first, stop):
        for column in range(first_column, stop_column):
            if not is_intact(table, extent, column):
                return stop_column, extent * column_count + column
    return stop_column, -1


@subroutine
def _gather_group(
    table: BlockTable,
    selections: Selections,
    first_extent: int,
    ranges: Words2D,
    verification_count: int,
    buffer: Words,
    output: Words,
    size: int,
    max_size: int,
    entries: Words2D,
) -> tuple[Words, int, int]:
    """Append an extent and fill its entries, unless the size exceeds max_size.

    Returns output, the size, and the index of a corrupt block or -1.
    """
    table, buffer, piece_count = borrow_argument(table), borrow_array(buffer), len(ranges)
    words, buffer = split_words(buffer, SCRATCH_WORDS)
    row_bounds, buffer = split_words(buffer, piece_count + 1)
    value_bounds, buffer = split_words(buffer, piece_count + 1)
    row_bounds[0] = value_bounds[0] = 0
    for piece in range(piece_count):
        row_bounds[piece + 1] = row_bounds[piece] + ranges[piece, 1] - ranges[piece, 0]
    row_count = row_bounds[-1]
    header, buffer = split_words(buffer, HEADER_WORDS)
    steps, buffer = split_words(buffer, MAX_LIMB_COUNT)
    values, buffer = split_words(buffer, MAX_LIMB_COUNT * (row_count + 1))
    index_words, buffer = split_words(buffer, row_count + 1)
    validity, buffer = split_words(buffer, count_bitmap_words(row_count + 1))
    row_bitmap, value_bitmap = split_words(buffer, len(buffer) // 2)
    indices = index_words.view(np.int32)
    for piece in range(piece_count):
        extent, start, stop = first_extent + piece, ranges[piece, 0], ranges[piece, 1]
        if start < stop:
            first, last = (
                find_row(selections, extent, start),
                find_row(selections, extent, stop - 1),
            )
            bitmap = copy_selection(selections, extent, first, last, row_bitmap)
            write_set_bits(bitmap, indices[row_bounds[piece] :], words)
    stride = measure_stride(selections, first_extent) if piece_count == 1 else 0.0
    group = _Group(first_extent, indices[:row_count], row_bounds, stride)
    column = _Column(header, validity, value_bounds, values, steps)
    scratch = _Scratch(
        indices[row_count:], values[3 * (row_count + 1) :], row_bitmap, value_bitmap, words
    )

    text = allocate_words(max_size - size if max_size < INT64_MAX else 0)
    verified_count = 0 if verification_count else len(entries)
    for index in range(len(entries)):
        if index == verified_count:
            verified_count, corrupt_index = _verify_small_blocks(table, group, index)
            if corrupt_index >= 0:
                return output, size, corrupt_index
        is_pending = index == verified_count
        verified_count += is_pending
        values[2 * (row_count + 1)] = 0
        fill_elements(validity, -1)
        fill_elements(steps, 0)
        for piece in range(piece_count):
            extent = first_extent + piece
            block = get_block(table, extent, index)
            if len(block) < HEADER_WORDS or (is_pending and not is_intact(table, extent, index)):
                return output, size, extent * len(entries) + index
            kind = FLOAT if block[KIND] == SCALED_FLOAT else block[KIND]
            if piece == 0:
                write_header(header, kind, block[VALUE_BITS], row_count, 0)
            if (kind, block[VALUE_BITS], block[ROW_COUNT]) != (
                header[KIND],
                header[VALUE_BITS],
                selections.row_counts[extent],
            ):
                return output, size, extent * len(entries) + index
            _take_piece(block, selections, group, piece, column, scratch)
            if kind == STRING and piece < piece_count - 1:
                # The block will have left the cache when the position of the text is known.
                offsets = _get_spans(column, piece)[1]
                added_words = (offsets[-1] - offsets[0] + 7 + PADDING_BYTES) >> 3
                text = reserve_words(text, (offsets[0] + 7) >> 3, added_words)
                _copy_suffixes(block, column, piece, text)
        header[NULL_COUNT], start = row_count - value_bounds[-1], size
        if header[KIND] == STRING:
            output, size = _write_strings(table, group, index, column, text, output, size)
        else:
            exceptions = values[:0]
            if header[KIND] == FLOAT:
                exceptions = _merge_floats(table, group, index, column)
            output, size = build_number_block(
                output, size, header, validity, values, row_count + 1, steps, exceptions
            )
        if size > max_size:
            break
        for extent in range(first_extent, first_extent + piece_count * (verification_count > 1)):
            if not is_intact(table, extent, index):
                return output, size, extent * len(entries) + index
        entries[index, OFFSET], entries[index, SIZE] = 8 * start, 8 * (size - start)
        entries[index, CHECKSUM] = (
            hash_bytes(view_bytes(output[start:size])) if verification_count else 0
        )
    return output, size, -1


@expanded_subroutine
def _copy_extent(
    table: BlockTable, extent: int, output: Words, size: int, entries: Words2D
) -> tuple[Words, int, int]:
    """Like _gather_group, for all rows of one extent."""
    grown, end = output, size
    for index in range(len(entries)):
        block = get_block(table, extent, index)
        grown = reserve_words(grown, end, len(block))
        copy = grown[end : end + len(block)]
        copy_elements(block, copy)
        entries[index, OFFSET], entries[index, SIZE] = 8 * end, 8 * len(block)
        entries[index, CHECKSUM] = hash_bytes(view_bytes(copy))
        if entries[index, CHECKSUM] != table.entries[extent, index, CHECKSUM]:
            return grown, end, extent * len(entries) + index
        end += len(block)
    return grown, end, -1


@expanded_subroutine
def _count_mergeable(sizes: Words2D) -> int:
    """Return how many leading pieces are expected to stay within their bounds when merged."""
    best_count, row_count, trending_count, saved_bytes = 1, 0, 0, 0
    for piece in range(len(sizes)):
        stored_bytes, fixed_bytes = sizes[piece, STORED_BYTES], sizes[piece, FIXED_BYTES]
        row_count += sizes[piece, SELECTED_ROWS]
        if row_count > _MAX_MERGED_ROWS or stored_bytes > max(
            _LARGE_PIECE_BYTES, fixed_bytes / _MIN_MERGE_SAVING
        ):
            break
        trending_count += sizes[piece, TRENDING_VALUES]
        saved_bytes += fixed_bytes if piece else 0
        # Each doubling adds a bit to a trending value, and its bound has half a bit to spare.
        if trending_count * (math.log2(piece + 1) - 0.5) <= 8 * saved_bytes:
            best_count = piece + 1
    return best_count


@kernel
def _gather_pieces(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D,
    sizes: Words2D,
    max_piece_count: int,
    verification_count: int,
    target: BlockTable,
    row_counts: Words,
) -> tuple[Bytes, int, int]:
    """Fill target and row_counts. Without sizes, all pieces form one group.

    Returns the memory of the blocks, the number of extents, and the index of a corrupt block or -1.
    """
    output, buffer = view_words(borrow_array(target.memory)), allocate_words(0)
    bitmap_words = count_bitmap_words(find_range(selections.row_counts, 0)[1]) + 2
    size = extent_count = first = 0
    while first < len(ranges):
        stop = (
            first + _count_mergeable(sizes[first : first + max_piece_count])
            if len(sizes)
            else len(ranges)
        )
        row_count, max_size = 0, size
        for piece in range(first, stop):
            row_count += ranges[piece, 1] - ranges[piece, 0]
            max_size += sizes[piece, STORED_BYTES] >> 3 if len(sizes) else 0
        is_single, entries = stop == first + 1, target.entries[extent_count]
        if is_single or len(sizes) == 0:
            max_size = INT64_MAX
        if is_single and verification_count and row_count == selections.row_counts[first]:
            output, end, corrupt_index = _copy_extent(table, first, output, size, entries)
        else:
            fixed_words = SCRATCH_WORDS + HEADER_WORDS + 2 * (stop - first + bitmap_words)
            buffer = reserve_words(buffer, 0, fixed_words + (MAX_LIMB_COUNT + 2) * (row_count + 3))
            output, end, corrupt_index = _gather_group(
                table,
                selections,
                first,
                ranges[first:stop],
                verification_count,
                buffer,
                output,
                size,
                max_size,
                entries,
            )
        if corrupt_index >= 0:
            return target.memory, 0, corrupt_index
        if end > max_size:
            # Merging widened the fields by more than it saved.
            max_piece_count = max((stop - first) // 4, 1)
        else:
            row_counts[extent_count], size, first = row_count, end, stop
            extent_count += 1
    memory = view_bytes(output) if 8 * len(output) > len(target.memory) else target.memory
    return memory[: 8 * size], extent_count, -1


def _run_gather(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D,
    sizes: Words2D,
    max_piece_count: int,
    verification_count: int,
    buffer: Bytes,
) -> tuple[BlockTable, Words]:
    extents = np.flatnonzero(ranges[:, 0] < ranges[:, 1])
    source, column_count = table, table.entries.shape[1]
    if len(extents) < len(ranges):
        # An extent without rows still needs a block of each column for its type.
        extents = extents if len(extents) or len(sizes) else np.zeros(1, np.int64)
        source, ranges = BlockTable(table.memory, table.entries[extents]), ranges[extents]
        words, offsets, extent_rows = selections
        selections = Selections(words, offsets[extents], extent_rows[extents])
        sizes = sizes[extents[: len(sizes)]]
    row_counts = np.empty(max(len(sizes), 1), np.int64)
    target = BlockTable(buffer, np.empty((len(row_counts), column_count, ENTRY_WORDS), np.int64))
    memory, count, index = _gather_pieces(
        source, selections, ranges, sizes, max_piece_count, verification_count, target, row_counts
    )
    if index >= 0:
        piece, column = divmod(index, column_count)
        check_block_index(table, int(extents[piece]) * column_count + column)
    return BlockTable(memory, target.entries[:count]), row_counts[:count]


def gather_chunk(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D | None = None,
    buffer: Bytes | None = None,
    sizes: Words2D | None = None,
    *,
    merges_pieces: bool = True,
) -> tuple[BlockTable, Words]:
    """Return extents with the rows of the pieces, and their row counts.

    The blocks have checksums and fill the result's memory, which is the start of buffer if that is
    large enough. Pieces are merged where that takes at most the sum of their STORED_BYTES in sizes,
    which defaults to measure_selections. Raises CorruptBlockError.
    """
    ranges = resolve_ranges(table, selections, ranges)
    if sizes is None:
        sizes = measure_selections(table, selections, ranges)
    if sizes.shape != (len(ranges), TRENDING_VALUES + 1):
        raise ValueError(f"{sizes.shape=} is not that of measure_selections for these ranges")
    max_bytes = sizes[:, STORED_BYTES].sum()
    if buffer is None or len(buffer) < max_bytes:
        buffer = np.empty(max_bytes, np.uint8)
    max_piece_count = len(ranges) if merges_pieces else 1
    return _run_gather(table, selections, ranges, sizes, max_piece_count, 1, buffer)


def gather_extent(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D | None = None,
    verification_count: int = 2,
) -> BlockTable:
    """Like gather_chunk, but return one extent whatever its size.

    The result may replace its source, so each block is verified both before and after it is read.
    With a verification_count of 0, checksums are neither read nor written.
    """
    ranges = resolve_ranges(table, selections, ranges)
    counts = ranges[:, 1] - ranges[:, 0]
    if not len(counts) or counts.sum() > MAX_ROW_COUNT:
        raise ValueError(f"expected at least one extent and at most {MAX_ROW_COUNT} selected rows")
    source_bytes = table.entries[..., SIZE].sum(axis=1)
    estimate = source_bytes @ (counts / np.maximum(selections.row_counts, 1))
    buffer = np.empty(int(1.5 * estimate), np.uint8)
    return _run_gather(
        table, selections, ranges, ranges[:0], len(ranges), verification_count, buffer
    )[0]
