"""The mergeable state of variances and standard deviations.

A state is four floats: the count, a reference value from the data, the mean's offset from that
reference, and the sum of squared deviations from the mean. Only differences between nearby values
are added up, so a large mean costs no precision.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

MOMENTS_TYPE = pa.binary(32)


def build_moments(values: pa.Array) -> pa.Array:
    """Return the state of each float64 value by itself."""
    states = np.zeros((len(values), 4))
    states[:, 0] = values.is_valid().to_numpy(zero_copy_only=False)
    states[:, 1] = values.to_numpy(zero_copy_only=False)
    return _pack_states(states)


def reduce_moments(values: pa.Array) -> pa.Array:
    """Return one state for all float64 values."""
    numbers = values.drop_null().to_numpy()
    if not len(numbers):
        return pa.nulls(1, MOMENTS_TYPE)
    with np.errstate(all="ignore"):
        offsets = numbers - numbers[0]
        offset = offsets.mean()
        offsets -= offset
        square = np.square(offsets, out=offsets).sum()
    return _pack_states(np.array([[len(numbers), numbers[0], offset, square]]))


def merge_moments(moments: pa.Array, group_rows: pa.ListArray) -> pa.Array:
    """Return one state for each list of row indices. Only a sole group may be empty."""
    if not len(moments):
        return pa.nulls(len(group_rows), MOMENTS_TYPE)
    counts, references, offsets, squares = _unpack_states(moments.take(group_rows.values)).T
    bounds = group_rows.offsets.to_numpy()
    starts, lengths = bounds[:-1], np.diff(bounds)
    with np.errstate(all="ignore"):
        count = np.add.reduceat(counts, starts)
        reference = np.maximum.reduceat(np.where(counts, references, -np.inf), starts)
        offsets = np.where(counts, references - reference.repeat(lengths) + offsets, 0)
        offset = np.add.reduceat(counts * offsets, starts) / np.maximum(count, 1)
        square = np.add.reduceat(squares + counts * (offsets - offset.repeat(lengths)) ** 2, starts)
    return _pack_states(np.stack([count, reference, offset, square], axis=1))


def compute_dispersion(moments: pa.Array, ddof: int, exponent: float) -> pa.Array:
    """Return each variance to the power of `exponent`, or NULL for at most `ddof` values."""
    counts, _, _, squares = _unpack_states(moments).T
    return pa.array((squares / np.maximum(counts - ddof, 1)) ** exponent, mask=counts <= ddof)


def _pack_states(states: NDArray[np.float64]) -> pa.Array:
    return pa.Array.from_buffers(MOMENTS_TYPE, len(states), [None, pa.py_buffer(states)])


def _unpack_states(moments: pa.Array) -> NDArray[np.float64]:
    width = MOMENTS_TYPE.byte_width
    moments = moments.fill_null(bytes(width))
    data = moments.buffers()[1] or b""
    return np.frombuffer(data, np.float64, 4 * len(moments), moments.offset * width).reshape(-1, 4)
