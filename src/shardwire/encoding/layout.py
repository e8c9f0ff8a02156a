"""The layout of a block: a header of int64 words, then streams. See docs/block-format.md."""

import struct
from typing import Any, NamedTuple

from shardwire.encoding.bits import fill_elements
from shardwire.encoding.jit import Bytes, Words, inline_subroutine, subroutine
from shardwire.encoding.streams import COUNT, STREAM_HEADER_WORDS, WIDTH, count_stream_words
from shardwire.errors import CorruptDataError, VersionMismatchError

Block = Bytes

FORMAT_VERSION = 2
MAX_ROW_COUNT = 1 << 24
MAX_LIMB_COUNT = 4

# Header fields.
VERSION, KIND, VALUE_BITS, ROW_COUNT, NULL_COUNT, TEXT_BYTES = range(6)
FLAGS, MINIMUM, MAXIMUM, EXPONENT, EXCEPTION_BASE = range(6, 11)
HEADER_WORDS = 11
_HEADER = struct.Struct(f"<{HEADER_WORDS}q")

# Values of KIND. A boolean is UNSIGNED with one value bit.
SIGNED, UNSIGNED, FLOAT, SCALED_FLOAT, STRING = range(5)
# A string's VALUE_BITS is its Arrow offset, which counts toward logical bytes.
STRING_VALUE_BITS = 32

# Bits of FLAGS. KEEPS_DICTIONARY marks the writer's own dictionary, unused entries included.
HAS_RANGE, HAS_NAN, KEEPS_DICTIONARY = 1, 2, 4

# Stream indices. Only VALIDITY has entries for null rows. A text stream follows its offsets.
VALIDITY, VALUES, EXCEPTIONS = range(3)
PREFIX_OFFSETS, PREFIX_TEXT, SUFFIX_OFFSETS, SUFFIX_TEXT = range(2, 6)


class Statistics(NamedTuple):
    """Bounds on the physical values that are neither null nor NaN. None means unknown."""

    row_count: int
    null_count: int
    minimum: int | float | None
    maximum: int | float | None
    has_nan: bool


@subroutine
def write_header(block: Words, kind: int, value_bits: int, row_count: int, null_count: int) -> None:
    fill_elements(block[:HEADER_WORDS], 0)
    block[VERSION], block[KIND], block[VALUE_BITS] = FORMAT_VERSION, kind, value_bits
    block[ROW_COUNT], block[NULL_COUNT] = row_count, null_count


@subroutine
def count_limbs(value_bits: int) -> int:
    """Return the number of 64-bit parts of a value. Each has its own stream."""
    return min((value_bits + 63) >> 6, MAX_LIMB_COUNT)


@subroutine
def count_streams(block: Words) -> int:
    if block[KIND] == STRING:
        return SUFFIX_TEXT + 1
    if block[KIND] == SCALED_FLOAT:
        return EXCEPTIONS + 1
    return VALUES + count_limbs(block[VALUE_BITS])


@subroutine
def is_text_stream(block: Words, stream_index: int) -> bool:
    return bool(block[KIND] == STRING) and (
        (stream_index == PREFIX_TEXT) | (stream_index == SUFFIX_TEXT)
    )


@inline_subroutine
def get_stream(block: Words, stream_index: int) -> Words:
    """Return an empty view at the start of a corrupt block that has no such stream."""
    start = stop = HEADER_WORDS
    for _ in range(stream_index + 1):
        start = stop
        if not 0 <= start <= len(block) - STREAM_HEADER_WORDS:
            start = stop = 0
            break
        stop += count_stream_words(block[start + COUNT], block[start + WIDTH])
    return block[start:stop]


@subroutine
def count_fixed_bytes(header: Any, row_count: int) -> int:
    """Return the Arrow bytes of row_count rows of a block, apart from string contents."""
    validity_bytes = (row_count + 7) >> 3 if header[NULL_COUNT] else 0
    return validity_bytes + (int(row_count * header[VALUE_BITS] + 7) >> 3)


def read_header(block: Block) -> tuple[int, ...]:
    if len(block) < _HEADER.size:
        raise CorruptDataError(f"block has {len(block)} bytes; its header needs {_HEADER.size}")
    header = _HEADER.unpack_from(block.data)
    if header[VERSION] != FORMAT_VERSION:
        raise VersionMismatchError(
            f"block has format version {header[VERSION]}; this release reads {FORMAT_VERSION}"
        )
    return header


def get_row_count(block: Block) -> int:
    return read_header(block)[ROW_COUNT]


def get_logical_bytes(block: Block) -> int:
    """Return the size of the rows as compact Arrow buffers, with plain 32-bit-offset strings."""
    header = read_header(block)
    return count_fixed_bytes(header, header[ROW_COUNT]) + header[TEXT_BYTES]


def _convert_bound(header: tuple[int, ...], field: int) -> int | float | None:
    if not header[FLAGS] & HAS_RANGE:
        return None
    if header[KIND] == SIGNED:
        return header[field]
    code = "<Q" if header[KIND] == UNSIGNED else "<f" if header[VALUE_BITS] == 32 else "<d"
    bound: int | float = struct.unpack_from(code, struct.pack("<q", header[field]))[0]
    return bound


def get_statistics(block: Block) -> Statistics:
    header = read_header(block)
    return Statistics(
        header[ROW_COUNT],
        header[NULL_COUNT],
        _convert_bound(header, MINIMUM),
        _convert_bound(header, MAXIMUM),
        bool(header[FLAGS] & HAS_NAN),
    )
