"""The first byte of a stream's record, which says how the rest of it is coded."""

from shardwire.encoding.jit import subroutine

# The packed data as stored.
RAW = 0
# No further bytes: the data is next in the zstd frames, with fields widened by get_frame_width.
FRAME = 1
# The packed data as entropy-coded bytes.
BYTES = 2
# Text as entropy-coded planes, by position in the strings of the preceding offsets stream.
PLANES = 3
# Text as a vocabulary and references to it, for the strings of the preceding offsets stream.
TOKENS = 4
# In the modes below, a factor and a remainder that all values share precede the sequences.
# The values as one binned sequence.
BINNED = 5
# The distinct values, then references to them.
REPEATS = 6
# The index of a key column, the first value of each of its groups, then the residuals.
KEYED = 7
# A RAW or BYTES record for each position modulo STRIDE_BYTES, which separates the bytes of the
# elements of vectors. There is no factor or remainder.
STRIDED = 8
STRIDE_BYTES = 8

# Longer text is RAW or a FRAME, which bounds the coders' temporary memory.
MAX_CODED_TEXT_BYTES = 32 << 20
# Bytes are coded in segments with their own tables, so that the passes stay in the cache.
SEGMENT_BYTES = 96 << 10


@subroutine
def get_frame_width(width: int) -> int:
    """Return the field width in a zstd frame, which finds only byte-aligned matches."""
    return width if width == 1 else (width + 7) & -8
