"""Counts and digests of the selected rows in intervals of an extent."""

from collections.abc import Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardwire.encoding.bitmaps import compact_bitmap, count_bitmap_bits, count_bitmap_words
from shardwire.encoding.bits import count_set_bits, make_mask, shift_right
from shardwire.encoding.jit import Words, Words2D, kernel, short_kernel
from shardwire.encoding.parity import PARITY_UNIT_BYTES, TABLE_COUNT, add_parity
from shardwire.encoding.tables import ALL_ROWS, Selections, count_selected_rows

HASH_BYTES = 16

# The extent's index in a Selections, and rows [start, stop) of the extent.
Interval = tuple[int, int, int]
# The number of selected rows before the interval and in it, and the digest of its bitmap.
IntervalDigest = tuple[int, int, bytes]


@kernel
def _compact_bitmaps(selections: Selections, masks: Selections, target: Words) -> None:
    for extent in range(len(selections.offsets)):
        offset, size = selections.offsets[extent], count_bitmap_words(masks.row_counts[extent])
        if offset >= 0 and masks.offsets[extent] >= 0:
            mask = masks.words[masks.offsets[extent] :]
            bitmap = compact_bitmap(selections.words[offset : offset + size], mask)
            for index in range(size):
                target[offset + index] = bitmap[index]


def compact_selections(selections: Selections, masks: Selections) -> Selections:
    """Remove the rows that `masks` does not select."""
    if (masks.offsets == ALL_ROWS).all():
        return selections
    words = selections.words.copy()
    _compact_bitmaps(selections, masks, words)
    return Selections(words, selections.offsets, count_selected_rows(masks))


@short_kernel
def find_ranked_rows(selections: Selections, ranks: Words) -> Words:
    """Return the index of each extent's selected row that has the given rank. It must exist."""
    rows = ranks.copy()
    for extent in range(len(ranks)):
        if selections.offsets[extent] >= 0:
            words, rank, row = selections.words[selections.offsets[extent] :], ranks[extent], 0
            while rank >= count_set_bits(words[row >> 6]):
                rank -= count_set_bits(words[row >> 6])
                row += 64
            while rank >= 0:
                rank -= words[row >> 6] >> (row & 63) & 1
                row += 1
            rows[extent] = row - 1
    return rows


@short_kernel
def _copy_intervals(
    selections: Selections, intervals: Words2D, target: Words, results: Words2D
) -> None:
    """Write each interval's bitmap from a word boundary, and its rank, count and last word."""
    size = 0
    for index in range(len(intervals)):
        extent, start, stop = intervals[index, 0], intervals[index, 1], intervals[index, 2]
        offset, shift = selections.offsets[extent], start & 63
        if offset == ALL_ROWS:
            results[index, 0], results[index, 1] = start, stop - start
        elif offset >= 0:
            words = selections.words[offset + (start >> 6) : offset + count_bitmap_words(stop)]
            bitmap = target[size : size + count_bitmap_words(stop - start)]
            for position in range(len(bitmap)):
                bitmap[position] = shift_right(words[position], shift)
            for position in range(len(words) - 1):
                bitmap[position] |= words[position + 1] << 1 << (63 - shift)
            bitmap[len(bitmap) - 1] &= shift_right(-1, (start - stop) & 63)
            rank = count_bitmap_bits(selections.words[offset : offset + (start >> 6)])
            results[index, 0] = rank + count_set_bits(words[0] & make_mask(shift))
            results[index, 1] = count_bitmap_bits(bitmap)
            size += len(bitmap)
        results[index, 2] = size


def digest_intervals(
    selections: Selections, intervals: Sequence[Interval], parity_sizes: Sequence[int] = ()
) -> list[IntervalDigest]:
    """A digest does not depend on the interval's start. It is empty if all rows are selected.

    `parity_sizes` has the argument of digest_bitmap for each interval.
    """
    table = np.array(intervals, np.int64).reshape(-1, 3)
    extents, starts, stops = table.T
    if not ((starts >= 0) & (starts < stops) & (stops <= selections.row_counts[extents])).all():
        raise ValueError("an interval is empty or outside its extent")
    word_counts = (stops - starts + 63)[selections.offsets[extents] >= 0] >> 6
    words, results = np.empty(word_counts.sum(), np.int64), np.zeros_like(table)
    _copy_intervals(selections, table, words, results)
    digests, first, sizes = [], 0, iter(parity_sizes)
    for (_, start, stop), (rank, count, last) in zip(intervals, results.tolist(), strict=True):
        size = next(sizes, 0)
        digest = b"" if count == stop - start else digest_bitmap(words[first:last], size)
        digests.append((rank, count, digest))
        first = last
    return digests


def digest_bitmap(bitmap: Words, parity_bytes: int) -> bytes:
    """Return a hash of HASH_BYTES, and then at most `parity_bytes` of parity."""
    digest = xxhash.xxh3_128_digest(bitmap.data)
    if parity_bytes < PARITY_UNIT_BYTES:
        return digest
    parity = np.zeros(parity_bytes // PARITY_UNIT_BYTES * TABLE_COUNT, np.int64)
    add_parity(bitmap, parity)
    return digest + parity.tobytes()


def unpack_interval(selections: Selections, interval: Interval) -> NDArray[np.bool_]:
    extent, start, stop = interval
    if (offset := selections.offsets[extent]) < 0:
        return np.full(stop - start, offset == ALL_ROWS)
    data = selections.words[offset:].view(np.uint8)[start >> 3 :]
    bits = np.unpackbits(data, count=stop - (start & ~7), bitorder="little")
    return bits[start & 7 :].view(np.bool_)
