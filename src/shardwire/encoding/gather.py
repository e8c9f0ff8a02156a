"""The kernel that verifies blocks and concatenates their selected rows without decoding them.

A group is a run of pieces that become one extent. A block is appended to the first size words of
output, which is replaced by a longer copy if it is too short. Each stored block is read once, into
a private copy that is verified and then stays in the cache.
"""

import math
from typing import NamedTuple

import numpy as np

from shardwire.encoding.bitmaps import compact_bits, count_bitmap_words, write_set_bits
from shardwire.encoding.bits import (
    INT64_MAX,
    LINE_WORDS,
    PADDING_BYTES,
    align_words,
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
from shardwire.encoding.hashing import advance_hash, hash_bytes, start_hash
from shardwire.encoding.jit import (
    Bytes,
    Indices,
    Words,
    Words2D,
    borrow_array,
    borrow_as,
    cached_subroutine,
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
    PREFIX_TEXT,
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
    MAX_MERGED_BYTES,
    MAX_MERGED_ROWS,
    STORED_BYTES,
    measure_selections,
)
from shardwire.encoding.nulls import get_validity, locate_values
from shardwire.encoding.numbers import build_number_block, read_exceptions
from shardwire.encoding.packing import SCRATCH_WORDS, unpack_values
from shardwire.encoding.pieces import (
    copy_selection,
    find_row,
    measure_stride,
    resolve_ranges,
    scale_step,
)
from shardwire.encoding.selected_fields import plan_tiles
from shardwire.encoding.streams import (
    BASE,
    COUNT,
    STEP,
    STREAM_HEADER_WORDS,
    WIDTH,
    clear_padding,
    count_stream_words,
    get_data,
    take_dense_values,
    take_values,
)
from shardwire.encoding.strings import build_string_block, copy_spans
from shardwire.encoding.suffixes import (
    are_spans_ordered,
    is_safe_head,
    measure_head,
    stream_suffixes,
    take_spans,
)
from shardwire.encoding.tables import (
    CHECKSUM,
    ENTRY_WORDS,
    OFFSET,
    SIZE,
    BlockTable,
    Selections,
    borrow_argument,
    check_block_index,
    count_block_words,
    get_block,
    load_block,
)

_CACHE_BYTES = 512 << 10
# Below one selected row in this many, locating each row is faster than compacting bitmaps.
_MAX_COMPACTED_STRIDE = 10
# take_spans needs one more word than a tile.
_SCRATCH_WORDS = SCRATCH_WORDS + LINE_WORDS
_NO_LIMITS = np.empty(0, np.int64)


class _Group(NamedTuple):
    first_extent: int
    # Piece p selects rows[row_bounds[p] : row_bounds[p + 1]] of its extent.
    rows: Indices
    # The output of plan_tiles for each piece's rows, at the same positions.
    plans: Indices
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
    plan: Indices
    row_bitmap: Words
    value_bitmap: Words
    words: Words


@subroutine
def _get_spans(column: _Column, piece: int) -> tuple[Words, Words]:
    """Return where a piece's suffixes start in its text, and their offsets in the new text."""
    run_size, bounds = len(column.values) // MAX_LIMB_COUNT, column.value_bounds
    starts, offsets = column.values[run_size:], column.values[2 * run_size :]
    return starts[bounds[piece] : bounds[piece + 1]], offsets[bounds[piece] : bounds[piece + 1] + 1]


@subroutine
def _copy_suffixes(block: Words, column: _Column, piece: int, target: Words) -> None:
    starts, offsets = _get_spans(column, piece)
    if offsets[0] < offsets[-1]:
        copy_spans(
            get_data(get_stream(block, SUFFIX_TEXT)), starts, offsets, borrow_as(target, np.uint8)
        )


@cached_subroutine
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
    plan, bitmap, spare = group.plans[row_start:], scratch.row_bitmap[:0], scratch.value_bitmap
    is_boolean = block[VALUE_BITS] == 1
    is_dense = len(rows) > 0 and rows[-1] < _MAX_COMPACTED_STRIDE * len(rows)
    if is_dense & (block[NULL_COUNT] < block[ROW_COUNT]) & (block[NULL_COUNT] + is_boolean > 0):
        extent = group.first_extent + piece
        bitmap = copy_selection(selections, extent, rows[0], rows[-1], scratch.row_bitmap)
    if block[NULL_COUNT] and len(rows):
        if len(bitmap):
            validity = get_validity(block)[: len(bitmap)]
            end = compact_bits(validity, bitmap, column.validity, row_start, scratch.words)
            column.validity[end >> 6] |= -1 << (end & 63)
            end = compact_bits(bitmap, validity, spare, 0, scratch.words)
            bitmap, spare = spare[: count_bitmap_words(end)], scratch.row_bitmap
            count = write_set_bits(bitmap, scratch.indices, scratch.words)
        else:
            count = locate_values(
                block, rows, column.validity, row_start, scratch.indices, scratch.row_bitmap
            )
        indices, plan = scratch.indices[:count], scratch.plan
        plan_tiles(indices, plan)
    column.value_bounds[piece + 1] = start + len(indices)
    run_size = len(group.rows) + 1
    for limb in range(count_limbs(block[VALUE_BITS])):
        stream, values = get_stream(block, VALUES + limb), column.values[limb * run_size + start :]
        if is_boolean & (len(bitmap) > 0) & (stream[WIDTH] == 1) & (stream[STEP] == 0):
            compact_bits(stream[STREAM_HEADER_WORDS:], bitmap, spare, 0, scratch.words)
            unpack_values(borrow_as(spare, np.uint8), 1, stream[BASE], 0, values[: len(indices)])
        else:
            done = take_dense_values(stream, indices, plan, values, scratch.words)
            take_values(stream, indices[done:], values[done:], scratch.words)
        column.steps[limb] = scale_step(stream[STEP], group.stride) if group.stride else 0
    if block[KIND] == STRING:
        starts, offsets = _get_spans(column, piece)
        if offsets[0] | get_stream(block, SUFFIX_TEXT)[COUNT]:
            take_spans(block, indices, starts, offsets, scratch.words)
        else:
            offsets[-1] = 0
        if offsets[0] == 0 < offsets[-1]:
            # Earlier pieces have set only their last offset, since most columns have no suffixes.
            fill_elements(column.values[2 * run_size : 2 * run_size + start], 0)
        column.steps[1] = get_stream(block, SUFFIX_OFFSETS)[STEP]


@cached_subroutine
def _merge_floats(copies: BlockTable, group: _Group, index: int, column: _Column) -> Words:
    """Give the pieces' values one exponent, and return their common list of exceptions."""
    header, bounds, is_common = column.header, column.value_bounds, True
    for piece in range(len(bounds) - 1):
        block = get_block(copies, piece, index)
        if bounds[piece] == 0:
            header[KIND], header[EXPONENT] = block[KIND], block[EXPONENT]
        elif bounds[piece] < bounds[piece + 1]:
            is_common &= header[KIND] == block[KIND] and header[EXPONENT] == block[EXPONENT]
    exceptions, count = column.values[len(group.rows) :], 0
    for piece in range(len(bounds) - 1):
        block = get_block(copies, piece, index)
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


@cached_subroutine
def _write_strings(
    copies: BlockTable,
    group: _Group,
    index: int,
    column: _Column,
    text: Words,
    copied_count: int,
    output: Words,
    size: int,
) -> tuple[Words, int]:
    """text has the suffixes of the first copied_count pieces: all, or all but the last."""
    header, bounds, last = column.header, column.value_bounds, len(column.value_bounds) - 2
    codes, offsets = column.values[: bounds[-1]], column.values[2 * (len(group.rows) + 1) :]
    copied_bytes, position = offsets[bounds[copied_count]], offsets[len(codes)]
    offsets = offsets[: len(codes) + 1 if position else 1]
    prefix_offsets, prefix_text, header[FLAGS], prefix_bytes = merge_dictionaries(
        copies, index, bounds, codes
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
    if copied_count == last:
        _copy_suffixes(get_block(copies, last, index), column, last, stream[STREAM_HEADER_WORDS:])
    clear_padding(stream)
    return grown, end


@subroutine
def _load_small_blocks(
    table: BlockTable, group: _Group, first_column: int, copies: BlockTable
) -> tuple[int, int]:
    """Copy the next columns that fit in the cache, in the order of their addresses.

    Returns the first other column, and the index of a corrupt block or -1.
    """
    first, piece_count = group.first_extent, len(copies.entries)
    column_count, stop_column, size = table.entries.shape[1], first_column, 0
    while stop_column < column_count:
        for piece in range(piece_count):
            copies.entries[piece, stop_column, OFFSET] = 8 * size
            size += count_block_words(table, first + piece, stop_column)
        if 8 * size > _CACHE_BYTES:
            break
        stop_column += 1
    words = borrow_as(copies.memory, np.int64)
    for piece in range(piece_count):
        for column in range(first_column, stop_column):
            target = words[copies.entries[piece, column, OFFSET] >> 3 :]
            if not load_block(table, first + piece, column, target):
                return stop_column, (first + piece) * column_count + column
    return stop_column, -1


@subroutine
def _discard_rows(block: Words) -> int:
    """Keep only the header and any dictionary or exceptions. Return the new size."""
    start = stop = size = HEADER_WORDS
    if block[KIND] == STRING or block[KIND] == SCALED_FLOAT:
        for stream_index in range((PREFIX_TEXT if block[KIND] == STRING else EXCEPTIONS) + 1):
            stop += len(get_stream(block, stream_index))
            start = stop if stream_index == VALUES else start
        size += (VALUES + 1) * count_stream_words(0, 0)
        fill_elements(block[HEADER_WORDS:size], 0)
        copy_elements(block[start:stop], block[size:])
    return size + stop - start


@expanded_subroutine
def _gather_group(
    table: BlockTable,
    selections: Selections,
    first_extent: int,
    ranges: Words2D,
    verifies: bool,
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
    row_count = 0
    for piece in range(piece_count):
        row_count += ranges[piece, 1] - ranges[piece, 0]
    words, buffer = split_words(align_words(buffer), _SCRATCH_WORDS)
    values, buffer = split_words(buffer, MAX_LIMB_COUNT * (row_count + 1))
    row_bounds, buffer = split_words(buffer, piece_count + 1)
    value_bounds, buffer = split_words(buffer, piece_count + 1)
    row_bounds[0] = value_bounds[0] = 0
    for piece in range(piece_count):
        row_bounds[piece + 1] = row_bounds[piece] + ranges[piece, 1] - ranges[piece, 0]
    header, buffer = split_words(buffer, HEADER_WORDS)
    steps, buffer = split_words(buffer, MAX_LIMB_COUNT)
    index_words, buffer = split_words(buffer, 2 * row_count)
    validity, buffer = split_words(buffer, count_bitmap_words(row_count + 1))
    row_bitmap, value_bitmap = split_words(buffer, len(buffer) // 2)
    indices, plans = split_words(borrow_as(index_words, np.int32), 2 * row_count)
    for piece in range(piece_count):
        extent, start, stop = first_extent + piece, ranges[piece, 0], ranges[piece, 1]
        if start < stop:
            first, last = (
                find_row(selections, extent, start),
                find_row(selections, extent, stop - 1),
            )
            bitmap = copy_selection(selections, extent, first, last, row_bitmap)
            rows = indices[row_bounds[piece] : row_bounds[piece + 1]]
            write_set_bits(bitmap, rows, words)
            plan_tiles(rows, plans[row_bounds[piece] :])
    stride = measure_stride(selections, first_extent) if piece_count == 1 else 0.0
    group = _Group(first_extent, indices[:row_count], plans, row_bounds, stride)
    column = _Column(header, validity, value_bounds, values, steps)
    scratch = _Scratch(indices[row_count:], plans[row_count:], row_bitmap, value_bitmap, words)

    text = allocate_words(max_size - size if max_size < INT64_MAX else 0)
    copy_words = allocate_words(_CACHE_BYTES >> 3 if verifies else 0)
    locations = table.entries[first_extent : first_extent + piece_count].copy()[::1]
    copies = BlockTable(view_bytes(copy_words) if verifies else table.memory, locations)
    loaded_count = 0 if verifies else len(entries)
    for index in range(len(entries)):
        if index == loaded_count:
            loaded_count, corrupt_index = _load_small_blocks(table, group, index, copies)
            if corrupt_index >= 0:
                return output, size, corrupt_index
        is_large, copied_size, copied_count = index == loaded_count, 0, 0
        loaded_count += is_large
        values[2 * (row_count + 1)] = 0
        fill_elements(validity, -1)
        fill_elements(steps, 0)
        for piece in range(piece_count):
            extent, head_size, state = first_extent + piece, 0, values[:0]
            stored, corrupt_index = get_block(table, extent, index), extent * len(entries) + index
            if is_large:
                head_size = measure_head(stored)
                word_count = head_size or count_block_words(table, extent, index)
                copy_words = reserve_words(copy_words, copied_size, word_count + PADDING_BYTES // 8)
                copies, copy = (
                    BlockTable(view_bytes(copy_words), locations),
                    copy_words[copied_size:],
                )
                locations[piece, index, OFFSET] = 8 * copied_size
                locations[piece, index, SIZE] = 8 * word_count
                if head_size:
                    state = start_hash()
                    advance_hash(state, stored[:head_size], copy)
                    if not is_safe_head(copy[:head_size], selections.row_counts[extent]):
                        return output, size, corrupt_index
                elif not load_block(table, extent, index, copy):
                    return output, size, corrupt_index
            block = get_block(copies, piece, index)
            if len(block) < HEADER_WORDS:
                return output, size, corrupt_index
            kind = FLOAT if block[KIND] == SCALED_FLOAT else block[KIND]
            if piece == 0:
                write_header(header, kind, block[VALUE_BITS], row_count, 0)
            if (kind, block[VALUE_BITS], block[ROW_COUNT]) != (
                header[KIND],
                header[VALUE_BITS],
                selections.row_counts[extent],
            ):
                return output, size, corrupt_index
            _take_piece(block, selections, group, piece, column, scratch)
            if head_size or (kind == STRING and piece < piece_count - 1):
                # The block's text will be gone when its position in output is known.
                starts, offsets = _get_spans(column, piece)
                if head_size and not are_spans_ordered(starts, offsets, 8 * len(stored)):
                    return output, size, corrupt_index
                added_words = (offsets[-1] - offsets[0] + 7 + PADDING_BYTES) >> 3
                text, copied_count = (
                    reserve_words(text, (offsets[0] + 7) >> 3, added_words),
                    piece + 1,
                )
                if not head_size:
                    _copy_suffixes(block, column, piece, text)
                elif (
                    stream_suffixes(stored, block, state, starts, offsets, text)
                    != table.entries[extent, index, CHECKSUM]
                ):
                    return output, size, corrupt_index
            if is_large and piece < piece_count - 1:
                copied_size += _discard_rows(block)
        header[NULL_COUNT], start = row_count - value_bounds[-1], size
        if header[KIND] == STRING:
            output, size = _write_strings(
                copies, group, index, column, text, copied_count, output, size
            )
        else:
            exceptions = values[:0]
            if header[KIND] == FLOAT:
                exceptions = _merge_floats(copies, group, index, column)
            output, size = build_number_block(
                output, size, header, validity, values, row_count + 1, steps, exceptions
            )
        if size > max_size:
            break
        entries[index, OFFSET], entries[index, SIZE] = 8 * start, 8 * (size - start)
        entries[index, CHECKSUM] = hash_bytes(view_bytes(output[start:size])) if verifies else 0
    return output, size, -1


@expanded_subroutine
def _copy_extent(
    table: BlockTable, extent: int, output: Words, size: int, entries: Words2D
) -> tuple[Words, int, int]:
    """Like _gather_group, for all rows of one extent."""
    grown, end = output, size
    for index in range(len(entries)):
        word_count = count_block_words(table, extent, index)
        grown = reserve_words(grown, end, word_count)
        if not load_block(table, extent, index, grown[end:]):
            return grown, end, extent * len(entries) + index
        entries[index, OFFSET], entries[index, SIZE] = 8 * end, 8 * word_count
        entries[index, CHECKSUM] = table.entries[extent, index, CHECKSUM]
        end += word_count
    return grown, end, -1


@subroutine
def _measure_share(ranges: Words2D, max_bytes: Words, piece: int) -> float:
    """Return the fraction of a full extent that a piece fills."""
    row_count: int = ranges[piece, 1] - ranges[piece, 0]
    return max(row_count / MAX_MERGED_ROWS, float(max_bytes[piece]) / MAX_MERGED_BYTES)


@expanded_subroutine
def _count_mergeable(ranges: Words2D, max_bytes: Words) -> int:
    """Return how many pieces form the first of the fewest extents, which have similar sizes."""
    total = 0.0
    for piece in range(len(ranges)):
        total += _measure_share(ranges, max_bytes, piece)
    target, total, count = total / math.ceil(total), _measure_share(ranges, max_bytes, 0), 1
    while count < len(ranges):
        share = _measure_share(ranges, max_bytes, count)
        if total + share > 1 or total + share / 2 > target:
            break
        total += share
        count += 1
    return count


@kernel
def _gather_pieces(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D,
    max_bytes: Words,
    max_piece_count: int,
    verifies: bool,
    target: BlockTable,
    row_counts: Words,
) -> tuple[Bytes, int, int]:
    """Fill target and row_counts. Without max_bytes, each group has max_piece_count pieces.

    Returns the memory of the blocks, the number of extents, and the index of a corrupt block or -1.
    """
    output, buffer = view_words(borrow_array(target.memory)), allocate_words(0)
    bitmap_words = count_bitmap_words(find_range(selections.row_counts, 0)[1]) + 2
    size = extent_count = first = 0
    while first < len(ranges):
        stop = min(first + max_piece_count, len(ranges))
        if len(max_bytes):
            stop = min(stop, first + _count_mergeable(ranges[first:], max_bytes[first:]))
        row_count, max_size = 0, size
        for piece in range(first, stop):
            row_count += ranges[piece, 1] - ranges[piece, 0]
            max_size += max_bytes[piece] >> 3 if len(max_bytes) else 0
        is_single, entries = stop == first + 1, target.entries[extent_count]
        if is_single or len(max_bytes) == 0:
            max_size = INT64_MAX
        if is_single and verifies and row_count == selections.row_counts[first]:
            output, end, corrupt_index = _copy_extent(table, first, output, size, entries)
        else:
            fixed_words = (
                _SCRATCH_WORDS + LINE_WORDS + HEADER_WORDS + 2 * (stop - first + bitmap_words)
            )
            buffer = reserve_words(buffer, 0, fixed_words + (MAX_LIMB_COUNT + 3) * (row_count + 3))
            output, end, corrupt_index = _gather_group(
                table,
                selections,
                first,
                ranges[first:stop],
                verifies,
                buffer,
                output,
                size,
                max_size,
                entries,
            )
        if corrupt_index >= 0:
            return target.memory, 0, corrupt_index
        if end > max_size:
            # Merging widened the fields by more than max_bytes allows.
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
    max_bytes: Words,
    max_piece_count: int,
    verifies: bool,
    buffer: Bytes | None,
) -> tuple[BlockTable, Words]:
    if buffer is None:
        buffer = np.empty(estimate_gathered_bytes(table, selections, ranges), np.uint8)
    extents = np.flatnonzero(ranges[:, 0] < ranges[:, 1])
    source, column_count = table, table.entries.shape[1]
    if 0 < len(extents) < len(ranges):
        source, ranges = BlockTable(table.memory, table.entries[extents]), ranges[extents]
        words, offsets, extent_rows = selections
        selections = Selections(words, offsets[extents], extent_rows[extents])
        max_bytes = max_bytes[extents[: len(max_bytes)]]
    row_counts = np.empty(len(ranges), np.int64)
    target = BlockTable(buffer, np.empty((len(ranges), column_count, ENTRY_WORDS), np.int64))
    memory, count, index = _gather_pieces(
        source, selections, ranges, max_bytes, max_piece_count, verifies, target, row_counts
    )
    if index >= 0:
        piece, column = divmod(index, column_count)
        check_block_index(table, int(extents[piece] if len(extents) else 0) * column_count + column)
    return BlockTable(memory, target.entries[:count]), row_counts[:count]


def estimate_gathered_bytes(table: BlockTable, selections: Selections, ranges: Words2D) -> int:
    """Return a buffer size that usually suffices, without reading a block."""
    shares = (ranges[:, 1] - ranges[:, 0]) / np.maximum(selections.row_counts, 1)
    return int(table.entries[..., SIZE].sum(axis=1) @ np.minimum(1.5 * shares, 1))


def gather_chunk(
    table: BlockTable,
    selections: Selections,
    ranges: Words2D | None = None,
    buffer: Bytes | None = None,
    max_bytes: Words | None = None,
    *,
    merges_pieces: bool = True,
) -> tuple[BlockTable, Words]:
    """Return extents with the rows of the pieces, and their row counts.

    The blocks have checksums and fill the result's memory, which is the start of buffer if that is
    large enough. Pieces are merged where that takes at most the sum of their max_bytes, which
    defaults to the STORED_BYTES of measure_selections. Raises CorruptBlockError.
    """
    ranges = resolve_ranges(table, selections, ranges)
    if (ranges[:, 0] == ranges[:, 1]).all():
        return BlockTable(np.empty(0, np.uint8), table.entries[:0]), np.empty(0, np.int64)
    if not merges_pieces or len(ranges) == 1:
        return _run_gather(table, selections, ranges, _NO_LIMITS, 1, True, buffer)
    if max_bytes is None:
        max_bytes = measure_selections(table, selections, ranges)[:, STORED_BYTES]
    if max_bytes.shape != (len(ranges),):
        raise ValueError(f"{max_bytes.shape=} does not match {len(ranges)} ranges")
    if buffer is None:
        buffer = np.empty(max_bytes.sum(), np.uint8)
    max_bytes = np.ascontiguousarray(max_bytes, np.int64)
    return _run_gather(table, selections, ranges, max_bytes, len(ranges), True, buffer)


def gather_extent(
    table: BlockTable, selections: Selections, ranges: Words2D | None = None, verifies: bool = True
) -> BlockTable:
    """Like gather_chunk, but return one extent whatever its size.

    Unless verifies, checksums are neither read nor written, and the blocks must be private.
    """
    ranges = resolve_ranges(table, selections, ranges)
    row_count = (ranges[:, 1] - ranges[:, 0]).sum()
    if not len(ranges) or row_count > MAX_ROW_COUNT:
        raise ValueError(f"expected at least one extent and at most {MAX_ROW_COUNT} selected rows")
    if not row_count:
        # An extent without rows still needs a block of each column for its type.
        table, ranges = BlockTable(table.memory, table.entries[:1]), ranges[:1]
        selections = Selections(selections.words, selections.offsets[:1], selections.row_counts[:1])
    return _run_gather(table, selections, ranges, _NO_LIMITS, len(ranges), verifies, None)[0]
