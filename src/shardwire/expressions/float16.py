"""Tests on float16 columns, whose blocks and statistics hold the bit patterns as uint16."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from shardwire.expressions.conditions import ValueRange

_SIGN_BIT = 0x8000
# The values from zero to infinity, by bit pattern.
_MAGNITUDES = np.arange(0x7C01, dtype=np.uint16).view(np.float16).astype(np.float64)


def get_kernel_type(stored_type: pa.DataType) -> pa.DataType:
    """Return the type in which the filter kernel sees a column."""
    return pa.uint16() if pa.types.is_float16(stored_type) else stored_type


def iterate_bit_ranges(ranges: Sequence[ValueRange]) -> Iterator[ValueRange]:
    """Yield the ranges of the bit patterns whose values are in `ranges`."""
    for low, high in ranges:
        for sign, least, greatest in ((0, low, high), (_SIGN_BIT, -high, -low)):
            start, stop = bisect_left(_MAGNITUDES, least), bisect_right(_MAGNITUDES, greatest)
            if start < stop:
                yield sign + start, sign + stop - 1


def convert_keys_to_bits(keys: pa.RecordBatch) -> pa.RecordBatch:
    """Replace float16 keys with their bit patterns. A key with a zero is repeated for each sign."""
    for index, field in enumerate(keys.schema):
        if pa.types.is_float16(field.type):
            values = keys[index].to_numpy()
            bits, is_zero = values.view(np.uint16), values == 0
            mirrored = keys.filter(is_zero).set_column(
                index, field.name, pa.array(bits[is_zero] ^ _SIGN_BIT)
            )
            keys = pa.concat_batches([keys.set_column(index, field.name, pa.array(bits)), mirrored])
    return keys
