"""Conversion between fixed-size values (binary, UUID, vector) and the strings that store them.

Strings of one length have linear offsets, which take no space in a block. Only a vector that has a
null element is longer: the validity bitmap of its elements follows their bytes.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding.jit import Bytes
from shardwire.errors import CorruptDataError
from shardwire.model.schema import get_fixed_size, is_vector_type


def _get_validity(array: pa.Array) -> NDArray[np.bool_]:
    return np.asarray(array.is_valid())


def _view_bytes(array: pa.Array) -> Bytes:
    width = array.type.byte_width
    data = np.frombuffer(array.buffers()[1] or b"", np.uint8)
    return data[array.offset * width : (array.offset + len(array)) * width]


def _build_bitmap(is_valid: NDArray[np.bool_] | Bytes) -> pa.Buffer:
    return pa.py_buffer(np.packbits(is_valid, bitorder="little"))


def _count_bitmap_bytes(data_type: pa.DataType) -> int:
    return int(data_type.list_size + 7) // 8 if is_vector_type(data_type) else 0


def _mask_stored_bytes(has_bitmap: NDArray[np.bool_], data_type: pa.DataType) -> NDArray[np.bool_]:
    """Return which bytes are stored, of rows that all end with a bitmap."""
    size = get_fixed_size(data_type)
    is_stored = np.ones((len(has_bitmap), size + _count_bitmap_bytes(data_type)), np.bool_)
    is_stored[~has_bitmap, size:] = False
    return is_stored


def pack_fixed_size(array: pa.Array) -> pa.Array:
    """Return the rows as large_binary. The values are copied only if an element is null."""
    if array.null_count == len(array):
        return pa.nulls(len(array), pa.large_binary())
    array = array.storage if isinstance(array, pa.ExtensionArray) else array
    size, row_count, elements = get_fixed_size(array.type), len(array), array
    if is_vector_type(array.type):
        length = array.type.list_size
        elements = array.values.slice(array.offset * length, row_count * length)
    text, offsets = _view_bytes(elements), np.arange(0, (row_count + 1) * size, size)
    if elements is not array and elements.null_count:
        is_valid = _get_validity(elements).reshape(row_count, -1)
        has_bitmap = ~is_valid.all(axis=1) & _get_validity(array)
        if has_bitmap.any():
            # The bytes of a null element are arbitrary, and must not affect the block.
            values = text.view(f"u{elements.type.byte_width}").reshape(row_count, -1) * is_valid
            rows = np.hstack([values.view(np.uint8), np.packbits(is_valid, 1, bitorder="little")])
            text = rows[_mask_stored_bytes(has_bitmap, array.type)]
            offsets[1:] += has_bitmap.cumsum() * _count_bitmap_bytes(array.type)
    validity = _build_bitmap(_get_validity(array)) if array.null_count else None
    buffers = [validity, pa.py_buffer(offsets), pa.py_buffer(text)]
    return pa.Array.from_buffers(pa.large_binary(), row_count, buffers, array.null_count)


def check_text_bytes(data_type: pa.DataType, value_count: int, text_bytes: int) -> None:
    """Raise CorruptDataError unless value_count values of data_type can take text_bytes."""
    bitmap_bytes = text_bytes - value_count * get_fixed_size(data_type)
    if not 0 <= bitmap_bytes <= value_count * _count_bitmap_bytes(data_type):
        raise CorruptDataError(
            f"block with {value_count=} and {text_bytes=} cannot hold {data_type}"
        )


def unpack_fixed_size(strings: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Invert pack_fixed_size for a decoded block that has passed check_text_bytes."""
    size, row_count, null_count = get_fixed_size(data_type), len(strings), strings.null_count
    validity, offset_buffer, text = strings.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, row_count + 1)
    values, element_validity = np.frombuffer(text, np.uint8, offsets[-1]), None
    if len(values) > (row_count - null_count) * size:
        is_valid, bitmap_bytes = _get_validity(strings), _count_bitmap_bytes(data_type)
        extra_bytes = np.diff(offsets)[is_valid] - size
        if not np.isin(extra_bytes, (0, bitmap_bytes)).all():
            raise CorruptDataError(f"block has a value whose length does not fit {data_type}")
        is_stored = _mask_stored_bytes(extra_bytes > 0, data_type)
        rows = np.full(is_stored.shape, 0xFF, np.uint8)
        rows[is_stored] = values
        bits = np.ones((row_count, data_type.list_size), np.uint8)
        bits[is_valid] = np.unpackbits(rows[:, size:], 1, data_type.list_size, "little")
        values, element_validity = rows[:, :size].ravel(), _build_bitmap(bits)
    if null_count:
        padded = np.zeros(row_count * size, np.uint8)
        padded.view(f"V{size}")[_get_validity(strings)] = values.view(f"V{size}")
        values = padded
    data = pa.py_buffer(values)
    if not is_vector_type(data_type):
        return pa.Array.from_buffers(data_type, row_count, [validity, data], null_count)
    elements = pa.Array.from_buffers(
        data_type.value_type, row_count * data_type.list_size, [element_validity, data]
    )
    return pa.Array.from_buffers(data_type, row_count, [validity], null_count, children=[elements])
