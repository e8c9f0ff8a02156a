"""A piece is a range of ranks among the selected rows of one extent."""

import numpy as np

from shardwire.encoding.bitmaps import count_bitmap_bits, count_bitmap_words
from shardwire.encoding.bits import (
    copy_elements,
    count_trailing_zeros,
    fill_elements,
    make_mask,
    subtract_wrapping,
)
from shardwire.encoding.jit import Words, Words2D, subroutine
from shardwire.encoding.tables import (
    ALL_ROWS,
    BlockTable,
    Selections,
    count_selected,
    count_selected_rows,
    get_bitmap,
)
from shardwire.errors import InvalidRequestError

_SKIPPED_WORDS = 64


def resolve_ranges(table: BlockTable, selections: Selections, ranges: Words2D | None) -> Words2D:
    """Return each extent's start and stop rank, after checking them. None means all ranks."""
    counts = count_selected_rows(selections)
    if ranges is None:
        ranges = np.zeros((len(counts), 2), np.int64)
        ranges[:, 1] = counts
    elif not (
        (ranges[:, 0] >= 0) & (ranges[:, 0] <= ranges[:, 1]) & (ranges[:, 1] <= counts)
    ).all():
        raise InvalidRequestError("a range is outside the selected rows of its extent")
    if not len(table.entries) == len(ranges) == len(counts):
        raise ValueError(f"expected {len(counts)} extents in table and in ranges")
    return ranges


@subroutine
def find_row(selections: Selections, extent: int, rank: int) -> int:
    """Return the selected row that has the given rank, which must exist."""
    if selections.offsets[extent] == ALL_ROWS:
        return rank
    bitmap, index = get_bitmap(selections, extent), 0
    for word_count in (_SKIPPED_WORDS, 1):
        count = count_bitmap_bits(bitmap[index : index + word_count])
        while count <= rank:
            rank -= count
            index += word_count
            count = count_bitmap_bits(bitmap[index : index + word_count])
    word = bitmap[index]
    for _ in range(rank):
        word &= subtract_wrapping(word, 1)
    return 64 * index + count_trailing_zeros(word)


@subroutine
def measure_stride(selections: Selections, extent: int) -> float:
    """Return the mean distance between an extent's selected rows, which its pieces share."""
    gap_count = count_selected(selections, extent) - 1
    if gap_count < 1:
        return 1.0
    return (find_row(selections, extent, gap_count) - find_row(selections, extent, 0)) / gap_count


@subroutine
def scale_step(step: int, stride: float) -> int:
    """Return the step of a stream's values after a selection with the given stride."""
    return step + int(np.rint(max(min(step * (stride - 1), 2.0**62), -(2.0**62))))


@subroutine
def copy_selection(
    selections: Selections, extent: int, first: int, last: int, target: Words
) -> Words:
    """Return a bitmap in target of the selected rows from row first to row last."""
    bitmap = target[: count_bitmap_words(last + 1)]
    if selections.offsets[extent] == ALL_ROWS:
        fill_elements(bitmap, -1)
    copy_elements(get_bitmap(selections, extent)[: len(bitmap)], bitmap)
    fill_elements(bitmap[: first >> 6], 0)
    bitmap[first >> 6] &= ~make_mask(first & 63)
    bitmap[last >> 6] &= make_mask((last & 63) + 1)
    return bitmap
