"""Conversions between NumPy masks, Arrow boolean arrays and row indices."""

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import Indices

_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little")
_SET_BIT_COUNTS = _BITS.sum(axis=1, dtype=np.uint64)
# Row b starts with the positions of the set bits of the byte b.
_SET_BIT_POSITIONS = np.argsort(1 - _BITS, axis=1, kind="stable").astype(np.int32)
_BITMAP_TYPE = numba.types.Array(numba.uint8, 1, "C", readonly=True)


def _write_set_bit_indices(bitmap: NDArray[np.uint8], output: Indices) -> None:
    """Write eight indices per byte and advance by the valid ones, so no branch is mispredicted."""
    count = np.uint64(0)
    for byte_index in range(len(bitmap)):
        byte = bitmap[byte_index]
        for slot in range(8):
            output[count + np.uint64(slot)] = 8 * byte_index + _SET_BIT_POSITIONS[byte, slot]
        count += _SET_BIT_COUNTS[byte]


_index_kernel = numba.njit((_BITMAP_TYPE, numba.int32[::1]), nogil=True, cache=True)(
    _write_set_bit_indices
)


def find_true_rows(mask: pa.BooleanArray) -> Indices:
    """Return the sorted indices of the rows that are neither false nor null."""
    if mask.offset:
        mask = pa.concat_arrays([mask])
    validity, values = mask.buffers()
    byte_count = (len(mask) + 7) // 8
    bitmap = np.frombuffer(values or b"", np.uint8, byte_count)
    if mask.null_count:
        bitmap = bitmap & np.frombuffer(validity, np.uint8, byte_count)
    true_count = mask.true_count
    # The kernel also writes the last byte's padding bits, and eight indices past the end.
    output = np.empty(true_count + 16, np.int32)
    if true_count:
        _index_kernel(bitmap, output)
    return output[:true_count]


def pack_mask(mask: NDArray[np.bool_], source: pa.Array) -> pa.BooleanArray:
    """Return `mask` as an Arrow array that is null where `source` is."""
    validity = None
    if source.null_count:
        is_valid = pa.concat_arrays([source.is_valid()]) if source.offset else None
        validity = source.buffers()[0] if is_valid is None else is_valid.buffers()[1]
    values = pa.py_buffer(np.packbits(mask, bitorder="little"))
    return pa.Array.from_buffers(pa.bool_(), len(mask), [validity, values], source.null_count)
