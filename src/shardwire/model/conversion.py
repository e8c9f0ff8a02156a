"""The one rule by which appended, upserted, loaded and widened values and keys get another type.

A value is converted only to an equal one of its own kind, at any depth:

- Numbers are equal by exact arithmetic. A decimal equals the float64 whose shortest representation
  it is.
- Times with a zone are equal as instants. A date equals midnight without a zone.
- Lists and vectors match by position, structs by field name, and maps as lists of their entries.
  An entry may be a list of two elements, as pandas saves it.
- A null has every type. Text, bytes, booleans and numbers never become one another.
"""

from contextlib import suppress
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.errors import InvalidRequestError
from shardwire.model.leaves import NESTED_TYPES, list_leaf_types, map_leaves, split_lists
from shardwire.model.number_conversion import Mask, convert_numbers, view_numbers
from shardwire.model.schema import get_element_null_size, get_null_size

_TEXT_TYPES = (pa.string(), pa.large_string(), pa.string_view())
_BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())
_VIEW_TYPES = (pa.string_view(), pa.binary_view())
_MAX_VALUE_TEXT_LENGTH = 100


class _ChangedValueError(Exception):
    """The message describes a value that the target type cannot hold."""


def convert_exactly(values: pa.Array, field: pa.Field) -> pa.Array:
    """Return `values` with the type of `field`, or raise InvalidRequestError with a value."""
    try:
        return _convert_values(values, field.type)
    except _ChangedValueError as error:
        cause = f"which cannot hold {error}"
    except (pa.ArrowInvalid, pa.ArrowCapacityError) as error:
        cause = f"which cannot hold its values: {error}"
    raise InvalidRequestError(
        f"column {field.name!r} has type {values.type}, expected {field.type}, {cause}"
    )


def convert_or_null(values: pa.Array, target: pa.DataType) -> pa.Array:
    """Convert numbers, or times, with null for each one that equals no value of `target`."""
    if values.type == target:
        return values
    if values.null_count == len(values):
        return pa.nulls(len(values), target)
    numbers, is_valid = convert_numbers(values, target)
    if values.null_count:
        is_valid &= _get_validity(values)
    buffers = [_build_bitmap(is_valid), pa.py_buffer(numbers.view(np.uint8))]
    return pa.Array.from_buffers(target, len(values), buffers)


def measure_converted_nulls(values: pa.Array, target: pa.DataType) -> int:
    """Return the bytes that the nulls of `values`, at every depth, would take as `target`."""
    size = int(values.null_count) * get_null_size(target)
    if values.null_count == len(values) or not _has_same_kind(values.type, target):
        return size
    if isinstance(target, pa.StructType):
        given = dict(zip(values.type.names, values.flatten(), strict=True))
        absent = pa.nulls(len(values))
        return sum(measure_converted_nulls(given.get(f.name, absent), f.type) for f in target)
    if get_element_null_size(target):
        elements = split_lists(_remove_views(values))[1]
        size += measure_converted_nulls(elements, target.field(0).type)
    return size


def can_convert(source: pa.DataType, target: pa.DataType) -> bool:
    """Return whether the types are of one kind at every depth, so that only values can differ."""
    if source == target or pa.types.is_null(source):
        return True
    if not _has_same_kind(source, target):
        return False
    if isinstance(source, pa.StructType):
        return all(can_convert(field.type, target[field.name].type) for field in source)
    if _has_pairs(source, target):
        item_type = source.field(0).type.field(0).type
        return all(can_convert(item_type, field.type) for field in target.field(0).type)
    return not source.num_fields or can_convert(source.field(0).type, target.field(0).type)


def _has_pairs(source: pa.DataType, target: pa.DataType) -> bool:
    return isinstance(target, pa.MapType) and _get_kind(source.field(0).type) == "list"


def _has_same_kind(source: pa.DataType, target: pa.DataType) -> bool:
    if isinstance(source, pa.StructType) and isinstance(target, pa.StructType):
        names = set(source.names)
        return len(names) == source.num_fields and names <= set(target.names)
    kind = _get_kind(source)
    return kind is not None and kind == _get_kind(target)


def _get_kind(data_type: pa.DataType) -> str | None:
    types = pa.types
    if types.is_dictionary(data_type):
        return _get_kind(data_type.value_type)
    if types.is_integer(data_type) or types.is_floating(data_type) or types.is_decimal(data_type):
        return "number"
    if types.is_timestamp(data_type) or types.is_date(data_type):
        return "instant" if getattr(data_type, "tz", None) else "local time"
    if data_type in _TEXT_TYPES or isinstance(data_type, pa.JsonType):
        return "text"
    if data_type in _BINARY_TYPES or _has_fixed_size(data_type):
        return "bytes"
    if isinstance(data_type, NESTED_TYPES) and not types.is_struct(data_type):
        return "list"
    tests = {"time": types.is_time, "duration": types.is_duration, "boolean": types.is_boolean}
    return next((kind for kind, is_kind in tests.items() if is_kind(data_type)), None)


def _has_fixed_size(data_type: pa.DataType) -> bool:
    return pa.types.is_fixed_size_binary(data_type) or isinstance(data_type, pa.UuidType)


def _convert_values(values: pa.Array, target: pa.DataType) -> pa.Array:
    if values.type == target:
        return values
    if values.null_count == len(values):
        return pa.nulls(len(values), target)
    if isinstance(values, pa.DictionaryArray):
        return _convert_dictionary(values, target)
    if not _has_same_kind(values.type, target):
        raise _build_value_error(values, _get_validity(values))
    if isinstance(target, pa.StructType):
        return _convert_structs(values, target)
    if target.num_fields:
        return _convert_lists(values, target)
    if _get_kind(target) in ("text", "bytes"):
        return _convert_strings(values, target)
    converted = convert_or_null(values, target)
    if converted.null_count > values.null_count:
        raise _build_value_error(values, _get_validity(values) & ~_get_validity(converted))
    return converted


def _convert_dictionary(values: pa.DictionaryArray, target: pa.DataType) -> pa.Array:
    """Unused values need not fit a plain `target`."""
    dictionary = values.dictionary
    if isinstance(target, pa.DictionaryType):
        return pa.DictionaryArray.from_arrays(
            values.indices.cast(target.index_type),
            _convert_values(dictionary, target.value_type),
            ordered=target.ordered,
        )
    # The large form has room for the repeated values.
    dictionary = _convert_values(dictionary, _get_large_form(dictionary.type))
    return _convert_values(dictionary.take(values.indices), target)


def _get_large_form(data_type: pa.DataType) -> pa.DataType:
    forms = {"text": pa.large_string(), "bytes": pa.large_binary()}
    return forms.get(_get_kind(data_type) or "", data_type)


def _convert_strings(values: pa.Array, target: pa.DataType) -> pa.Array:
    if isinstance(target, pa.DictionaryType):
        plain = _convert_strings(values, _get_large_form(target))
        return _convert_dictionary(plain.dictionary_encode(), target)
    values = values.storage if isinstance(values, pa.ExtensionArray) else values
    if not _has_fixed_size(target):
        return values.cast(target)
    values = values.cast(pa.large_binary())
    is_wrong = _get_validity(values) & (_measure_lengths(values) != target.byte_width)
    if is_wrong.any():
        raise _build_value_error(values, is_wrong)
    return values.cast(pa.binary(target.byte_width)).view(target)


def _convert_structs(values: pa.StructArray, target: pa.StructType) -> pa.Array:
    given = dict(zip(values.type.names, values.flatten(), strict=True))
    children = [
        _convert_child(given.get(field.name, pa.nulls(len(values))), field, values.null_count)
        for field in target
    ]
    buffers = [_build_bitmap(_get_validity(values))]
    return pa.Array.from_buffers(target, len(values), buffers, children=children)


def _convert_child(values: pa.Array, field: pa.Field, parent_null_count: int) -> pa.Array:
    converted = _convert_values(values, field.type)
    if not field.nullable and converted.null_count > parent_null_count:
        raise _ChangedValueError(f"a null in the field {field.name!r}, which is not nullable")
    return converted


def _convert_lists(values: pa.Array, target: pa.DataType) -> pa.Array:
    is_valid, (counts, elements) = _get_validity(values), split_lists(_remove_views(values))
    lengths = np.where(is_valid, view_numbers(counts), 0)
    is_fixed = isinstance(target, pa.FixedSizeListType)
    if is_fixed and (is_wrong := is_valid & (lengths != target.list_size)).any():
        raise _build_value_error(values, is_wrong)
    if _has_pairs(values.type, target):
        elements = _build_entries(elements, target.field(0).type.names)
    padding_count = 0
    if is_fixed and values.null_count:
        # A null has elements too. It repeats those of a neighbor, unless they can be large.
        starts = np.maximum(np.cumsum(is_valid) - 1, 0) * target.list_size
        indices = np.add.outer(starts, range(target.list_size)).ravel()
        if not pa.types.is_primitive(elements.type):
            indices = pa.array(indices, mask=np.repeat(~is_valid, target.list_size))
            padding_count = indices.null_count
        elements = elements.take(indices)
    buffers = [
        _build_bitmap(is_valid),
        *(() if is_fixed else _build_offset_buffers(lengths, target)),
    ]
    children = [_convert_child(elements, target.field(0), padding_count)]
    return pa.Array.from_buffers(target, len(values), buffers, children=children)


def _build_entries(pairs: pa.Array, names: list[str]) -> pa.Array:
    counts, items = split_lists(pairs)
    if (is_wrong := ~_get_validity(pairs) | (view_numbers(counts) != 2)).any():
        raise _build_value_error(pairs, is_wrong)
    columns = [items.take(np.arange(start, len(items), 2)) for start in (0, 1)]
    return pa.StructArray.from_arrays(columns, names)


def _remove_views(values: pa.Array) -> pa.Array:
    """Arrow cannot take rows of string views."""
    if not any(each in _VIEW_TYPES for each in list_leaf_types(values.type)):
        return values
    return map_leaves(
        lambda v: v.cast(_get_large_form(v.type)) if v.type in _VIEW_TYPES else v, values
    )


def _build_offset_buffers(lengths: NDArray[Any], target: pa.DataType) -> list[pa.Buffer]:
    dtype = np.int64 if isinstance(target, pa.LargeListType | pa.LargeListViewType) else np.int32
    offsets = np.append(0, np.cumsum(lengths, dtype=np.int64))
    if offsets[-1] > np.iinfo(dtype).max:
        raise _ChangedValueError(f"{offsets[-1]:,} elements in one batch")
    is_view = isinstance(target, pa.ListViewType | pa.LargeListViewType)
    return [
        pa.py_buffer(each.astype(dtype))
        for each in ((offsets[:-1], lengths) if is_view else (offsets,))
    ]


def _measure_lengths(strings: pa.Array) -> NDArray[Any]:
    import pyarrow.compute as pc

    return view_numbers(pc.binary_length(strings))


def _get_validity(values: pa.Array) -> Mask:
    if not values.null_count:
        return np.ones(len(values), np.bool_)
    bitmap = np.frombuffer(values.buffers()[0], np.uint8, offset=values.offset // 8)
    bits = np.unpackbits(bitmap, count=values.offset % 8 + len(values), bitorder="little")
    return bits[values.offset % 8 :].view(np.bool_)


def _build_bitmap(is_valid: Mask) -> pa.Buffer | None:
    return None if is_valid.all() else pa.py_buffer(np.packbits(is_valid, bitorder="little"))


def _build_value_error(values: pa.Array, is_changed: Mask) -> _ChangedValueError:
    text = _format_value(values.slice(int(is_changed.argmax()), 1))
    suffix = "..." * (len(text) > _MAX_VALUE_TEXT_LENGTH)
    return _ChangedValueError(f"the value {text[:_MAX_VALUE_TEXT_LENGTH]}{suffix}")


def _format_value(value: pa.Array) -> str:
    """`value` has one row. Python's types lack nanoseconds, and Arrow cannot print every scale."""
    if pa.types.is_decimal(value.type):
        digits = int.from_bytes(view_numbers(value).tobytes(), "little", signed=True)
        return str(Decimal(f"{digits}e{-value.type.scale}"))
    with suppress(pa.ArrowException, ValueError, OverflowError):
        is_time = pa.types.is_temporal(value.type)
        return str(value.cast(pa.string())[0]) if is_time else repr(value[0].as_py())
    return " ".join(value.to_string().split())[1:-1].strip()
