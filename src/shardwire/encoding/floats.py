"""Floats as scaled decimal integers, and float statistics.

Floats travel as their bit patterns, sign-extended to int64, so NaN payloads never meet the FPU.
A value that scaling would change in any bit is kept verbatim in a list of exceptions.
"""

import numpy as np

from shardwire.encoding.bits import (
    INT64_MAX,
    INT64_MIN,
    allocate_words,
    find_range,
    get_range_width,
    make_mask,
    signed,
    take_sample,
    unsigned,
)
from shardwire.encoding.jit import Words, cached_subroutine, expanded_subroutine, subroutine
from shardwire.encoding.layout import (
    EXCEPTION_BASE,
    EXPONENT,
    FLAGS,
    FLOAT,
    HAS_NAN,
    HAS_RANGE,
    KIND,
    MAXIMUM,
    MINIMUM,
    SCALED_FLOAT,
    VALUE_BITS,
)

MAX_EXPONENT = 14
# Until a block is built, exception k is represented as EXCEPTION_MARKER + k.
EXCEPTION_MARKER = 1 << 60
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(MAX_EXPONENT + 1)])
_SAMPLE_SIZE = 64
_MIN_SAVED_BITS = 8


@subroutine
def _unscale_value(scaled: int, factor: float, value_bits: int) -> int:
    if value_bits == 32:
        return int(np.float32(scaled / factor).view(np.int32))
    return int(np.float64(scaled / factor).view(np.int64))


@subroutine
def convert_bits(bits: int, value_bits: int) -> float:
    """Return the float that has the given bit pattern."""
    if value_bits == 32:
        return float(np.int32(bits).view(np.float32))
    return float(np.int64(bits).view(np.float64))


@subroutine
def _scale_value(bits: int, factor: float, value_bits: int) -> int:
    """Return the integer that _unscale_value maps to bits, or EXCEPTION_MARKER."""
    product = convert_bits(bits, value_bits) * factor
    limit = 2.0**24 if value_bits == 32 else 2.0**52
    scaled: int = signed(np.rint(product if abs(product) < limit else 0.0))
    return scaled if _unscale_value(scaled, factor, value_bits) == bits else EXCEPTION_MARKER


@subroutine
def append_exception(exceptions: Words, count: int, bits: int) -> int:
    """Make bits the last of the exceptions, and return their new count."""
    if count and exceptions[count - 1] == bits:
        return count
    exceptions[count] = bits
    return count + 1


@subroutine
def scale_floats(floats: Words, exponent: int, value_bits: int) -> tuple[Words, Words]:
    """Return floats times 10**exponent, and the exceptions."""
    factor = _POWERS_OF_TEN[exponent]
    scaled, exceptions = allocate_words(len(floats)), allocate_words(len(floats))
    for index in range(len(floats)):
        scaled[index] = _scale_value(floats[index], factor, value_bits)
    count = 0
    for index in range(len(floats)):
        if scaled[index] == EXCEPTION_MARKER:
            count = append_exception(exceptions, count, floats[index])
            scaled[index] += count - 1
    return scaled, exceptions[:count]


@subroutine
def rebase_exceptions(scaled: Words) -> int:
    """Renumber the marked exceptions to follow the largest value. Returns the first number."""
    base = INT64_MIN
    for index in range(len(scaled)):
        base = max(base, scaled[index] + 1 if scaled[index] < EXCEPTION_MARKER else INT64_MIN)
    if base == INT64_MIN:
        base = 0
    for index in range(len(scaled)):
        scaled[index] += base - EXCEPTION_MARKER if scaled[index] >= EXCEPTION_MARKER else 0
    return base


@subroutine
def _count_scaled_bits(scaled: Words, exception_count: int, value_bits: int) -> int:
    """Return the size of a result of scale_floats."""
    minimum, maximum = INT64_MAX, INT64_MIN
    for index in range(len(scaled)):
        minimum = min(minimum, scaled[index])
        maximum = max(maximum, scaled[index] if scaled[index] < EXCEPTION_MARKER else INT64_MIN)
    width = get_range_width(minimum, maximum + exception_count) if minimum <= maximum else 64
    return len(scaled) * width + exception_count * value_bits


@expanded_subroutine
def _choose_exponent(floats: Words, value_bits: int) -> int:
    """Return the exponent that makes a sample of floats smallest, or -1 if none helps."""
    sample = take_sample(floats, _SAMPLE_SIZE)
    best_exponent, best_bits = -1, len(sample) * (value_bits - _MIN_SAVED_BITS)
    for exponent in range(MAX_EXPONENT + 1):
        scaled, exceptions = scale_floats(sample, exponent, value_bits)
        rebase_exceptions(scaled)
        minimum, maximum = find_range(scaled, 0)
        bit_count = len(sample) * get_range_width(minimum, maximum) + len(exceptions) * value_bits
        if bit_count < best_bits:
            best_exponent, best_bits = exponent, bit_count
        if len(exceptions) == 0:
            break
    return best_exponent


@cached_subroutine
def choose_float_format(header: Words, floats: Words) -> tuple[Words, Words]:
    """Set the kind and the exponent in header. Returns the values to store, and the exceptions."""
    exponent = _choose_exponent(floats, header[VALUE_BITS])
    if exponent >= 0:
        scaled, exceptions = scale_floats(floats, exponent, header[VALUE_BITS])
        # A limit on the exceptions alone would let similar blocks differ in size by half.
        if 4 * len(exceptions) <= len(floats) or _count_scaled_bits(
            scaled, len(exceptions), header[VALUE_BITS]
        ) < len(floats) * (header[VALUE_BITS] - _MIN_SAVED_BITS):
            header[KIND], header[EXPONENT] = SCALED_FLOAT, exponent
            return scaled, exceptions
    header[KIND], header[EXPONENT] = FLOAT, 0
    return floats, floats[:0]


@subroutine
def unscale_floats(block: Words, values: Words, exceptions: Words) -> None:
    """Replace the scaled values of block with their bit patterns, in place."""
    factor, value_bits = _POWERS_OF_TEN[block[EXPONENT]], block[VALUE_BITS]
    base, last = block[EXCEPTION_BASE], len(exceptions) - 1
    # Most groups have no exception and take the vectorized loop.
    for start in range(0, len(values), 128):
        count = min(128, len(values) - start)
        maximum = INT64_MIN
        for offset in range(count):
            maximum = max(maximum, values[unsigned(start + offset)])
        if maximum < base or last < 0:
            for offset in range(count):
                index = unsigned(start + offset)
                values[index] = _unscale_value(values[index], factor, value_bits)
            continue
        for offset in range(count):
            index = unsigned(start + offset)
            if values[index] < base:
                values[index] = _unscale_value(values[index], factor, value_bits)
            else:
                values[index] = exceptions[min(unsigned(values[index] - base), unsigned(last))]


@subroutine
def write_float_statistics(block: Words, floats: Words) -> None:
    magnitude_mask = make_mask(block[VALUE_BITS] - 1)
    infinity = 0x7F800000 if block[VALUE_BITS] == 32 else 0x7FF0000000000000
    minimum, maximum = INT64_MAX, INT64_MIN
    for index in range(len(floats)):
        # Inverting the magnitude of negative floats gives integers with the same order.
        key = floats[index] ^ ((floats[index] >> 63) & magnitude_mask)
        minimum, maximum = min(minimum, key), max(maximum, key)
    has_nan = minimum < ~infinity or maximum > infinity
    if has_nan:
        # This loop is separate because it does not vectorize.
        minimum, maximum = INT64_MAX, INT64_MIN
        for index in range(len(floats)):
            key = floats[index] ^ ((floats[index] >> 63) & magnitude_mask)
            if ~infinity <= key <= infinity:
                minimum, maximum = min(minimum, key), max(maximum, key)
    block[FLAGS] = (HAS_NAN if has_nan else 0) | (HAS_RANGE if minimum <= maximum else 0)
    block[MINIMUM] = minimum ^ ((minimum >> 63) & magnitude_mask)
    block[MAXIMUM] = maximum ^ ((maximum >> 63) & magnitude_mask)
