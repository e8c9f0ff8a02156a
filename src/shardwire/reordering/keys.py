"""Normalized keys, and their stable sort.

A key has only the bits in which the given rows differ, so keys of separate calls do not compare.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import sort_keys as kernels
from shardwire.encoding.bits import PADDING_BYTES
from shardwire.encoding.jit import Bytes, Indices, Words
from shardwire.expressions.data_types import view_physical_values
from shardwire.limits import check_limit
from shardwire.model.schema import has_string_blocks

# A column's chunks. Those of strings are large_binary, or dictionaries of it without null entries.
Column = Sequence[pa.Array]
_Mask = NDArray[np.bool_]

# If a string is longer than this, all are replaced by their ranks.
_MAX_STRING_BYTES = 24
# So are dictionaries with this many rows for each entry.
_MIN_ROWS_PER_RANKED_ENTRY = 8
# A word then holds a group, a byte and an index.
_MAX_RANKED_COUNT = 1 << 27


class Keys(NamedTuple):
    words: Words
    bit_count: int
    row_count: int


class _Field(NamedTuple):
    """The arguments of append_key_bits."""

    values: Words
    base: int
    shift: int
    width: int
    flip: int = 0


def normalize_array(array: pa.Array) -> pa.Array:
    """Return a chunk of a Column, given an array of any type that can be sorted."""
    if not has_string_blocks(array.type):
        return array
    if isinstance(array, pa.DictionaryArray):
        return array.dictionary.cast(pa.large_binary()).take(array.indices)
    storage = array.storage if isinstance(array, pa.ExtensionArray) else array
    return storage.cast(pa.large_binary())


def build_keys(columns: Iterable[tuple[Column, bool]], row_count: int) -> Keys:
    """Each column comes with whether it is descending."""
    return _pack_fields([f for column in columns for f in _list_fields(*column)], row_count)


def sort_keys(keys: Keys) -> Indices:
    """Return the rows in the stable order of their keys.

    NumPy's vectorized sort gets words that have as many key bits as fit beside an index. Only the
    rows that are then still tied take part in another round, which starts with their group.
    """
    rows = np.arange(keys.row_count, dtype=np.int32)
    if not keys.bit_count:
        return rows
    slots, order, ties = rows.copy(), np.empty_like(rows), np.empty_like(rows)
    packed, position = np.zeros(len(rows), np.int64), 0
    while len(rows) and position < keys.bit_count:
        index_bits = (len(rows) - 1).bit_length()
        width = min(64 - index_bits - int(packed[-1]).bit_length(), keys.bit_count - position)
        kernels.pack_key_bits(keys.words, keys.row_count, position, width, rows, index_bits, packed)
        packed.view(np.uint64).sort()
        count = kernels.record_sorted_rows(packed, index_bits, rows, slots, order, ties)
        rows, ties, packed, position = ties[:count], rows, packed[:count], position + width
    return order


def _pack_fields(fields: Sequence[_Field], row_count: int) -> Keys:
    bit_count = sum(field.width for field in fields)
    words, position = np.zeros(max(-(-bit_count // 64), 1) * row_count, np.int64), 0
    for field in fields:
        kernels.append_key_bits(words, position, *field)
        position += field.width
    return Keys(words, bit_count, row_count)


def _list_fields(column: Column, is_descending: bool) -> Iterator[_Field]:
    chunks = [chunk for chunk in column if len(chunk)]
    null_count = sum(chunk.null_count for chunk in chunks)
    if null_count == sum(map(len, chunks)):
        return
    # Rows without an ordered value take that of another row, so that they tie and add no bits.
    is_missing = None
    if null_count:
        is_missing = _concatenate([np.asarray(chunk.is_null()) for chunk in chunks])
        yield _Field(is_missing.astype(np.int64), 0, 0, 1)
    data_type = chunks[0].type
    if has_string_blocks(data_type):
        fields = _list_string_fields(chunks, is_missing)
    elif pa.types.is_floating(data_type):
        values = _concatenate(list(map(view_physical_values, chunks)))
        is_nan = np.isnan(values) if is_missing is None else np.isnan(values) & ~is_missing
        if is_nan.any():
            yield _Field(is_nan.astype(np.int64), 0, 0, 1)
            is_missing = is_nan if is_missing is None else is_missing | is_nan
        bits = values.view(f"i{values.itemsize}")
        magnitudes, signs = bits & np.iinfo(bits.dtype).max, bits >> 8 * bits.itemsize - 1
        fields = _list_range_fields((magnitudes ^ signs) - signs, is_missing)
    elif pa.types.is_decimal(data_type) and data_type.byte_width > 8:
        fields = _list_decimal_fields(chunks, is_missing)
    else:
        if pa.types.is_boolean(data_type):
            chunks = [chunk.cast(pa.int8()) for chunk in chunks]
        values = _concatenate(list(map(view_physical_values, chunks)))
        fields = _list_range_fields(values, is_missing)
    yield from (field._replace(flip=-is_descending) for field in fields)


def _concatenate(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    return arrays[0] if len(arrays) == 1 else np.concatenate(arrays)


def _fill_missing(values: NDArray[Any], is_missing: _Mask | None) -> NDArray[Any]:
    if is_missing is None:
        return values
    return np.where(is_missing, values[is_missing.argmin()], values)


def _list_range_fields(values: NDArray[Any], is_missing: _Mask | None) -> list[_Field]:
    """Return the field of integers, unless they are all equal."""
    values = _fill_missing(values, is_missing)
    low, high = int(values.min()), int(values.max())
    if low == high:
        return []
    words = values.view(np.int64) if values.itemsize == 8 else values.astype(np.int64)
    base = low - (low >> 63 > 0) * 2**64
    return [_Field(np.ascontiguousarray(words), base, 0, (high - low).bit_length())]


def _list_decimal_fields(chunks: Column, is_missing: _Mask | None) -> list[_Field]:
    limb_count = chunks[0].type.byte_width // 8
    arrays = [
        np.frombuffer(chunk.buffers()[1], np.int64, (chunk.offset + len(chunk)) * limb_count)
        for chunk in chunks
    ]
    rows = _concatenate(
        [each[-len(chunk) * limb_count :] for each, chunk in zip(arrays, chunks, strict=True)]
    )
    limbs = [_fill_missing(limb, is_missing) for limb in rows.reshape(-1, limb_count).T]
    while len(limbs) > 1 and (limbs[-1] == limbs[-2] >> 63).all():
        limbs.pop()
    ordered = [limbs[-1], *(limb.view(np.uint64) for limb in reversed(limbs[:-1]))]
    return [field for limb in ordered for field in _list_range_fields(limb, None)]


def _list_string_fields(chunks: Column, is_missing: _Mask | None) -> list[_Field]:
    """The fields are computed for dictionary entries where there are any, and then repeated."""
    parts = [getattr(chunk, "dictionary", chunk) for chunk in chunks]
    (offsets, text), codes = _join_strings(parts), None
    if any(isinstance(chunk, pa.DictionaryArray) for chunk in chunks):
        starts = np.cumsum([0, *map(len, parts[:-1])])
        codes = _concatenate(
            [
                start + (np.arange(len(part)) if part is chunk else _view_codes(chunk))
                for start, part, chunk in zip(starts, parts, chunks, strict=True)
            ]
        )
        codes = _fill_missing(codes, is_missing)

    def select_rows(values: NDArray[Any]) -> NDArray[Any]:
        return _fill_missing(values, is_missing) if codes is None else values[codes]

    lengths, fields = np.diff(offsets), []
    has_few_entries = codes is not None and len(codes) >= _MIN_ROWS_PER_RANKED_ENTRY * len(lengths)
    if has_few_entries or (max_length := int(lengths.max())) > _MAX_STRING_BYTES:
        return _list_range_fields(select_rows(_rank_strings(offsets, text)), None)
    for start in range(0, max_length, 8):
        kernels.read_string_words(text, offsets, start, words := np.empty(len(lengths), np.int64))
        words = select_rows(words)
        varying = int(np.bitwise_or.reduce(words) ^ np.bitwise_and.reduce(words)) % 2**64
        while varying:
            stop = varying.bit_length()
            shift = (varying ^ (1 << stop) - 1).bit_length()
            fields.append(_Field(words, 0, shift, stop - shift))
            varying &= (1 << shift) - 1
    return fields + _list_range_fields(select_rows(lengths), None)


def _view_codes(array: pa.DictionaryArray) -> NDArray[Any]:
    return view_physical_values(array.indices)


def _join_strings(parts: Sequence[pa.Array]) -> tuple[Words, Bytes]:
    """Return the offsets and the padded text."""
    joined = pa.concat_arrays([*parts, pa.array([bytes(PADDING_BYTES)], pa.large_binary())])
    _, offsets, text = joined.buffers()
    return np.frombuffer(offsets, np.int64, len(joined)), np.frombuffer(text, np.uint8)


def _rank_strings(offsets: Words, text: Bytes) -> Indices:
    """Return dense ranks. Like sort_keys, but each round skips what a group has in common."""
    rows = np.arange(len(offsets) - 1, dtype=np.int32)
    check_limit("count of the strings to sort at once", len(rows), _MAX_RANKED_COUNT)
    slots, order, ties = rows.copy(), rows.copy(), np.empty_like(rows)
    packed, depths = np.zeros((2, len(rows)), np.int64)
    is_distinct = np.ones(len(rows), np.uint8)
    while len(rows):
        index_bits = (len(rows) - 1).bit_length()
        arguments = (depths, rows, slots, index_bits, packed, is_distinct)
        packed = packed[: kernels.pack_string_bytes(text, offsets, *arguments)]
        packed.view(np.uint64).sort()
        count = kernels.record_sorted_rows(packed, index_bits, rows, slots, order, ties)
        rows, ties, packed = ties[:count], rows, packed[:count]
    ranks = np.empty_like(order)
    ranks[order] = is_distinct.cumsum(dtype=np.int32)
    return ranks
