"""Conversions between NumPy masks, Arrow boolean arrays and row indices."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import Indices, list_set_bits


def find_true_rows(mask: pa.BooleanArray) -> Indices:
    """Return the sorted indices of the rows that are neither false nor null."""
    if mask.offset:
        mask = pa.concat_arrays([mask])
    validity, values = mask.buffers()
    byte_count = (len(mask) + 7) // 8
    bitmap = np.frombuffer(values or b"", np.uint8, byte_count)
    if mask.null_count:
        bitmap = bitmap & np.frombuffer(validity, np.uint8, byte_count)
    return list_set_bits(bitmap, len(mask))


def pack_mask(mask: NDArray[np.bool_], source: pa.Array) -> pa.BooleanArray:
    """Return `mask` as an Arrow array that is null where `source` is."""
    validity = None
    if source.null_count:
        is_valid = pa.concat_arrays([source.is_valid()]) if source.offset else None
        validity = source.buffers()[0] if is_valid is None else is_valid.buffers()[1]
    values = pa.py_buffer(np.packbits(mask, bitorder="little"))
    return pa.Array.from_buffers(pa.bool_(), len(mask), [validity, values], source.null_count)
