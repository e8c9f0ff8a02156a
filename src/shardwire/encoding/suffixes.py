"""Reads the large suffix text of a stored block once, through a window that stays in the cache.

A block's head is everything before that text. It is copied first, and can be verified only after
the text, so whatever uses it until then must check its bounds.
"""

import numpy as np

from shardwire.encoding.bitmaps import count_bitmap_words
from shardwire.encoding.bits import (
    LINE_WORDS,
    PADDING_BYTES,
    align_words,
    allocate_words,
    borrow_unaligned,
    copy_span,
    unsigned,
)
from shardwire.encoding.hashing import ROUND_WORDS, advance_hash, finish_hash
from shardwire.encoding.jit import (
    Indices,
    Words,
    borrow_as,
    cached_subroutine,
    expanded_subroutine,
    subroutine,
)
from shardwire.encoding.layout import (
    HEADER_WORDS,
    KIND,
    NULL_COUNT,
    ROW_COUNT,
    STRING,
    STRING_VALUE_BITS,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    VALUE_BITS,
    get_stream,
)
from shardwire.encoding.nulls import get_validity
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.selected_fields import count_below
from shardwire.encoding.streams import BASE, STEP, STREAM_HEADER_WORDS, WIDTH, read_bounds
from shardwire.encoding.strings import copy_spans

_WINDOW_WORDS = 16 * ROUND_WORDS
_BATCH_SIZE = 4096
_MIN_TEXT_WORDS = 8 * _WINDOW_WORDS


@cached_subroutine
def take_spans(block: Words, indices: Indices, starts: Words, offsets: Words, tile: Words) -> None:
    """Write where the suffixes at indices start, and their new offsets after the given first one.

    tile has more than TILE_SIZE words.
    """
    stream, position, stops = get_stream(block, SUFFIX_OFFSETS), offsets[0], offsets[1:]
    base, step, done = stream[BASE], stream[STEP], 0
    if stream[WIDTH] == 0:
        for slot in range(len(indices)):
            position += step
            starts[slot], stops[slot] = base + step * indices[slot], position
        return
    while done < len(indices):
        first, batch = indices[done] & -TILE_SIZE, indices[done : done + TILE_SIZE]
        read_bounds(stream, first, tile)
        batch_starts, batch_stops, ends = starts[done:], stops[done:], tile[1:]
        count = count_below(batch, first + TILE_SIZE)
        for slot in range(count):
            index = unsigned(batch[slot] & (TILE_SIZE - 1))
            start = tile[index]
            position += ends[index] - start
            batch_starts[slot], batch_stops[slot] = start, position
        done += count


@subroutine
def _find_text(block: Words) -> int:
    """Return the index of the first word of the suffix text, or 0 if block has none."""
    if len(block) < HEADER_WORDS or block[KIND] != STRING:
        return 0
    start = HEADER_WORDS
    for stream_index in range(SUFFIX_TEXT):
        size = len(get_stream(block, stream_index))
        if not size:
            return 0
        start += size
    return start + STREAM_HEADER_WORDS


@subroutine
def measure_head(block: Words) -> int:
    """Return the words to copy, in whole rounds of the hash, or 0 unless block has large text."""
    start = _find_text(block)
    is_large = start > 0 and len(block) - start >= _MIN_TEXT_WORDS
    return (start + ROUND_WORDS - 1) & -ROUND_WORDS if is_large else 0


@expanded_subroutine
def is_safe_head(head: Words, row_count: int) -> bool:
    """Return whether a gather stays in bounds while it takes codes and spans from head."""
    return bool(
        0 < _find_text(head) <= len(head)
        and (head[VALUE_BITS], head[ROW_COUNT]) == (STRING_VALUE_BITS, row_count)
        and 0 <= head[NULL_COUNT] < row_count
        and (head[NULL_COUNT] == 0 or len(get_validity(head)) >= count_bitmap_words(row_count))
    )


@expanded_subroutine
def are_spans_ordered(starts: Words, offsets: Words, max_bytes: int) -> bool:
    """Return whether the spans of copy_spans ascend, and do not overlap or exceed max_bytes."""
    is_valid, previous_stop = True, 0
    for index in range(len(starts)):
        start, length = starts[index], offsets[index + 1] - offsets[index]
        is_valid &= (previous_stop <= start) & (start <= max_bytes)
        is_valid &= unsigned(length) <= unsigned(max_bytes)
        previous_stop = start + length
    return is_valid and previous_stop <= max_bytes


@cached_subroutine
def stream_suffixes(
    block: Words, head: Words, state: Words, starts: Words, offsets: Words, output: Words
) -> int:
    """Like copy_spans, from the text of block. Changes starts. Returns the block's digest.

    state has hashed head, which is a copy with PADDING_BYTES after it. The spans must be ordered.
    """
    buffer = align_words(allocate_words(2 * _WINDOW_WORDS + PADDING_BYTES // 8 + LINE_WORDS))
    target, text_start = borrow_unaligned(output), 8 * _find_text(head)
    output_bytes = borrow_as(output, np.uint8)
    # The window has words [first, stop) of the block.
    window, first, stop = head, 0, len(head)
    index = digest = 0
    while True:
        low, high = 8 * first - text_start, 8 * stop - text_start
        while index < len(starts) and starts[index] < high:
            start, position = starts[index], offsets[index]
            span_stop = start + offsets[index + 1] - position
            if low <= start and span_stop <= high:
                # Only the last span that starts in the window can exceed it.
                end = index + max(count_below(starts[index : index + _BATCH_SIZE], high) - 1, 1)
                batch = starts[index:end]
                for slot in range(len(batch)):
                    batch[slot] -= low
                copy_spans(borrow_as(window, np.uint8), batch, offsets[index:], output_bytes)
                index = end
                continue
            skipped = max(low - start, 0)
            copied = min(span_stop, high) - start - skipped
            source = borrow_unaligned(window)
            copy_span(source, start + skipped - low, target, position + skipped, copied)
            if span_stop > high:
                break
            index += 1
        if stop == len(block):
            return digest
        window, first = buffer, stop
        if len(block) - first > 2 * _WINDOW_WORDS:
            stop = first + _WINDOW_WORDS
            advance_hash(state, block[first:stop], buffer)
        else:
            stop = len(block)
            digest = finish_hash(
                state, borrow_as(block[first:], np.uint8), borrow_as(buffer, np.uint8)
            )
