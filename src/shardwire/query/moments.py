"""The mergeable state of variances and standard deviations.

A state is a row of floats: the count, the mean's offset from a reference, the sum of squared
deviations from the mean, and that reference, which is a value from the data. Only differences
between values are rounded, so a large mean costs no precision. A float cannot hold every integer
or decimal, so such a reference has one float for each 32 bits, the most significant first.
"""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_REFERENCE_INDEX = 3


def get_moments_type(value_type: pa.DataType) -> pa.DataType:
    """`value_type` is float64, int64, uint64, decimal128 or decimal256."""
    digit_count = 1 if value_type == pa.float64() else value_type.byte_width // 4
    return pa.binary(8 * (_REFERENCE_INDEX + digit_count))


def build_moments(values: pa.Array) -> pa.Array:
    """Return the state of each value by itself."""
    digits = _split_digits(values)
    states = np.zeros((len(values), _REFERENCE_INDEX + digits.shape[1]))
    states[:, 0] = values.is_valid().to_numpy(zero_copy_only=False)
    states[:, _REFERENCE_INDEX:] = digits
    return _pack_states(states)


def reduce_moments(values: pa.Array) -> pa.Array:
    """Return one state for all values."""
    values = values.drop_null()
    if not len(values):
        return pa.nulls(1, get_moments_type(values.type))
    reference = _split_digits(values[:1])[0]
    numbers = values.to_numpy() if pa.types.is_integer(values.type) else None
    with np.errstate(all="ignore"):
        if numbers is not None and int(numbers.max()) - int(numbers.min()) < 2**63:
            # The differences fit in int64, so one pass suffices.
            signed, offsets = numbers.view(np.int64), np.empty(len(numbers))
            np.subtract(signed, signed[0], out=offsets)
        else:
            offsets = _join_digits(np.subtract(_split_digits(values), reference, order="F"))
        offset = offsets.mean()
        offsets -= offset
        square = np.square(offsets, out=offsets).sum()
    return _pack_states(np.array([[len(values), offset, square, *reference]]))


def merge_moments(moments: pa.Array, group_rows: pa.ListArray) -> pa.Array:
    """Return one state for each list of row indices. Only a sole group may be empty."""
    if not len(moments):
        return pa.nulls(len(group_rows), moments.type)
    states = _unpack_states(moments.take(group_rows.values))
    (counts, offsets, squares), references = states.T[:3], states[:, _REFERENCE_INDEX:]
    bounds = group_rows.offsets.to_numpy()
    starts, lengths = bounds[:-1], np.diff(bounds)
    with np.errstate(all="ignore"):
        count = np.add.reduceat(counts, starts)
        reference = references[np.maximum.reduceat(np.arange(len(counts)) * (counts > 0), starts)]
        distances = _join_digits(references - reference.repeat(lengths, axis=0))
        offsets = np.where(counts, distances + offsets, 0)
        offset = np.add.reduceat(counts * offsets, starts) / np.maximum(count, 1)
        square = np.add.reduceat(squares + counts * (offsets - offset.repeat(lengths)) ** 2, starts)
    return _pack_states(np.column_stack([count, offset, square, reference]))


def compute_dispersion(moments: pa.Array, ddof: int, exponent: float, unit: float) -> pa.Array:
    """Return each variance to the power of `exponent`, or NULL for at most `ddof` values.

    `unit` is the value of the physical integer 1.
    """
    counts, _, squares = _unpack_states(moments).T[:3]
    variances = squares * unit**2 / np.maximum(counts - ddof, 1)
    return pa.array(variances**exponent, mask=counts <= ddof)


def _split_digits(values: pa.Array) -> Floats:
    """Return a row for each value. Those of nulls are arbitrary."""
    if values.type == pa.float64():
        return np.asarray(values.to_numpy(zero_copy_only=False))[:, None]
    words = _view_rows(values, np.dtype(np.uint32))[:, ::-1]
    # NumPy is several times slower if its inner loops run along a short row.
    digits = words.astype(np.float64, order="F")
    if values.type != pa.uint64():
        digits[:, 0] = words[:, 0].view(np.int32)
    return digits


def _join_digits(digits: Floats) -> Floats:
    """Overwrite `digits`. A result below 2**53 is exact, because each partial one is smaller."""
    result = digits[:, 0]
    for column in digits.T[1:]:
        result *= 2.0**32
        result += column
    return result


def _pack_states(states: Floats) -> pa.Array:
    data = pa.py_buffer(np.ascontiguousarray(states))
    return pa.Array.from_buffers(pa.binary(8 * states.shape[1]), len(states), [None, data])


def _unpack_states(moments: pa.Array) -> Floats:
    return _view_rows(moments.fill_null(bytes(moments.type.byte_width)), np.dtype(np.float64))


def _view_rows(values: pa.Array, dtype: np.dtype[Any]) -> NDArray[Any]:
    width = values.type.byte_width
    column_count, data = width // dtype.itemsize, values.buffers()[1] or b""
    flat = np.frombuffer(data, dtype, column_count * len(values), values.offset * width)
    return flat.reshape(-1, column_count)
