"""Tests whether numbers are in any of several ranges.

Ranges are inclusive, sorted and disjoint pairs of ordinals. An ordinal is an int64 that sorts like
the value: see `convert_ordinal`. Those of NaN are outside the infinities, and those of decimals
beyond 64 bits saturate.
"""

from shardwire.encoding.bitmaps import count_bitmap_bits
from shardwire.encoding.bits import (
    INT64_MAX,
    INT64_MIN,
    allocate_words,
    make_mask,
    signed,
    subtract_wrapping,
    unsigned,
)
from shardwire.encoding.filtering.bitmaps import (
    get_tile_bitmap,
    keep_bounded_pairs,
    keep_bounded_values,
)
from shardwire.encoding.floats import unscale_floats
from shardwire.encoding.jit import Words, cached_subroutine, subroutine
from shardwire.encoding.layout import (
    EXCEPTION_BASE,
    FLAGS,
    FLOAT,
    HAS_NAN,
    HAS_RANGE,
    KIND,
    MAXIMUM,
    MINIMUM,
    NULL_COUNT,
    ROW_COUNT,
    SCALED_FLOAT,
    SIGNED,
    UNSIGNED,
    VALUE_BITS,
    VALUES,
    count_limbs,
    get_stream,
)
from shardwire.encoding.numbers import read_exceptions
from shardwire.encoding.packing import TILE_SIZE, count_interleaved, unpack_pairs
from shardwire.encoding.streams import BASE, COUNT, STEP, STREAM_HEADER_WORDS, WIDTH, read_tiles

_MAX_SCALED_MAGNITUDE = 1 << 53


@subroutine
def convert_ordinal(word: int, kind: int, value_bits: int) -> int:
    """Convert a value's sign-extended bit pattern to its ordinal, or back."""
    if kind == SIGNED:
        return word
    if kind == UNSIGNED:
        return word ^ INT64_MIN
    return word ^ ((word >> 63) & make_mask(value_bits - 1))


@subroutine
def _skip_lower_ranges(ranges: Words, ordinal: int) -> Words:
    """Return the ranges that end at or after ordinal."""
    low, high = 0, len(ranges) >> 1
    while low < high:
        middle = (low + high) >> 1
        if ranges[2 * middle + 1] < ordinal:
            low = middle + 1
        else:
            high = middle
    return ranges[2 * low :]


@subroutine
def _get_bounds(block: Words) -> tuple[int, int]:
    if not block[FLAGS] & HAS_RANGE:
        return INT64_MIN, INT64_MAX
    return (
        convert_ordinal(block[MINIMUM], block[KIND], block[VALUE_BITS]),
        convert_ordinal(block[MAXIMUM], block[KIND], block[VALUE_BITS]),
    )


@subroutine
def may_overlap(block: Words, ranges: Words) -> bool:
    """Return False if the header proves that no value is in ranges. Any header is safe to pass."""
    minimum, maximum = _get_bounds(block)
    ranges = _skip_lower_ranges(ranges, minimum)
    return bool(block[NULL_COUNT] < block[ROW_COUNT] and len(ranges) > 0 and ranges[0] <= maximum)


@subroutine
def _find_scaled_bound(block: Words, ordinal: int, limit: int, scratch: Words) -> int:
    """Return the least scaled value whose ordinal is at least ordinal, or limit."""
    low, high = -_MAX_SCALED_MAGNITUDE, limit
    while low < high:
        scratch[0] = middle = (low + high) >> 1
        unscale_floats(block, scratch[:1], scratch[:0])
        if convert_ordinal(scratch[0], FLOAT, block[VALUE_BITS]) < ordinal:
            low = middle + 1
        else:
            high = middle
    return low


@subroutine
def _saturate_limbs(block: Words, start: int, tile: Words) -> None:
    """Replace the first limbs in tile with the ordinals of their values."""
    limbs, ordinals = allocate_words(TILE_SIZE), tile.copy()
    for limb in range(1, count_limbs(block[VALUE_BITS])):
        for index in range(len(read_tiles(get_stream(block, VALUES + limb), start, limbs))):
            if limbs[index] or ordinals[index] in (INT64_MIN, INT64_MAX):
                ordinals[index] = INT64_MIN if (limbs[index] ^ tile[index]) < 0 else INT64_MAX
    for index in range(TILE_SIZE):
        tile[index] = ordinals[index]


@subroutine
def _clip_interval(low: int, high: int, base: int, max_field: int) -> tuple[int, int]:
    """Return the fields of the values in a wrapping interval, or (1, 0) unless they form one."""
    first, last = unsigned(subtract_wrapping(low, base)), unsigned(subtract_wrapping(high, base))
    if (first > last) != (first > unsigned(max_field)):
        return 1, 0
    return 0 if first > last else signed(first), signed(min(last, unsigned(max_field)))


@cached_subroutine
def keep_values_in_ranges(block: Words, ranges: Words, bitmap: Words, tile: Words) -> None:
    minimum, maximum = _get_bounds(block)
    ranges, kind, value_bits = _skip_lower_ranges(ranges, minimum), block[KIND], block[VALUE_BITS]
    if len(ranges) and ranges[0] <= minimum and maximum <= ranges[1] and not block[FLAGS] & HAS_NAN:
        return
    exceptions = read_exceptions(block)
    for index in range(len(exceptions)):
        ordinal = convert_ordinal(exceptions[index], FLOAT, value_bits)
        remaining = _skip_lower_ranges(ranges, ordinal)
        if len(remaining) and remaining[0] <= ordinal:
            # Exceptions are not stored in order, so the bit patterns have to be compared.
            kind = FLOAT
            break

    # The bounds move to the stored domain, so that the values need no conversion.
    bounds, count = allocate_words(len(ranges) + 2), 0
    for index in range(0, len(ranges), 2):
        low, high = ranges[index], ranges[index + 1]
        if low > maximum:
            break
        if kind == SCALED_FLOAT:
            limit = block[EXCEPTION_BASE] if len(exceptions) else _MAX_SCALED_MAGNITUDE
            low = _find_scaled_bound(block, low, limit, tile)
            high = _find_scaled_bound(block, high + 1, limit, tile) - 1
        elif kind == FLOAT and low < 0:
            bounds[count] = convert_ordinal(min(high, -1), kind, value_bits)
            bounds[count + 1] = convert_ordinal(low, kind, value_bits)
            low, count = 0, count + 2
        if low <= high:
            flip = INT64_MIN if kind == UNSIGNED else 0
            bounds[count], bounds[count + 1] = low ^ flip, high ^ flip
            count += 2

    stream, marks = get_stream(block, VALUES), allocate_words(1)
    if stream[WIDTH] == 1 and stream[STEP] == 0 and kind <= UNSIGNED and block[FLAGS] & HAS_RANGE:
        # The fields are a bitmap already, so only the two possible values need a test.
        tile[0], tile[1] = stream[BASE], stream[BASE] + 1
        marks[0] = 3
        keep_bounded_values(tile, bounds[:count], marks)
        fields, if_clear, if_set = (
            stream[STREAM_HEADER_WORDS:],
            -(marks[0] & 1),
            -(marks[0] >> 1 & 1),
        )
        for index in range(len(bitmap)):
            bitmap[index] &= fields[index] & if_set | ~fields[index] & if_clear
        return
    # One interval of narrow fields is tested on two fields at a time.
    width, paired_count, low, high = stream[WIDTH], 0, 0, 0
    is_stored = kind == block[KIND] and (value_bits <= 64 or block[FLAGS] & HAS_RANGE)
    if count == 2 and is_stored and width < 32 and stream[STEP] == 0:
        low, high = _clip_interval(bounds[0], bounds[1], stream[BASE], make_mask(width))
        paired_count = count_interleaved(stream[COUNT], width) if low <= high else 0
    for start in range(0, stream[COUNT], TILE_SIZE):
        words = get_tile_bitmap(bitmap, start)
        if not count_bitmap_bits(words):
            continue
        if start < paired_count:
            unpack_pairs(stream[STREAM_HEADER_WORDS + (start * width >> 6) :], width, tile)
            keep_bounded_pairs(tile, low, high, words)
            continue
        values = read_tiles(stream, start, tile)
        if kind != block[KIND]:
            unscale_floats(block, values, exceptions)
        elif value_bits > 64 and not block[FLAGS] & HAS_RANGE:
            _saturate_limbs(block, start, tile)
        keep_bounded_values(tile, bounds[:count], words)
