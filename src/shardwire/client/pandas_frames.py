"""Converts tables to pandas like Arrow, except where Arrow would change a value or fail."""

import warnings
from collections.abc import Collection
from datetime import datetime
from itertools import repeat
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from shardwire.client.pandas_objects import ExactObjectArray
from shardwire.model.leaves import NESTED_TYPES, iterate_leaves, split_lists
from shardwire.system.cyclic_gc import defer_collections

# A float64 of this magnitude can be a rounded integer.
MIN_INEXACT_INTEGER = 2**53
NANOSECOND_TIME = pa.time64("ns")
_NAT_BITS = -(2**63)


def convert_table(
    table: pa.Table, nullable_names: Collection[str] = (), **options: Any
) -> pd.DataFrame:
    """Take the `options` of Table.to_pandas.

    The integer, boolean, time and nested columns `nullable_names` get the dtype that holds any
    value of their type, even if they have no null and no nanoseconds.
    """
    index_names = [] if options.get("ignore_metadata") else list_index_names(table.schema)
    names = [name for name in table.schema.names if name not in index_names]
    types_mapper = options.get("types_mapper") or (lambda data_type: None)
    objects, nullable_columns = {}, {}
    for index, (field, column) in enumerate(zip(table.schema, table.columns, strict=True)):
        if isinstance(field.type, NESTED_TYPES):
            # Arrow aborts the process on a list view without chunks.
            needs_objects = not column.chunks or any(map(_needs_objects, column.chunks))
            if needs_objects and types_mapper(field.type) is None:
                map_form = options.get("maps_as_pydicts")
                with defer_collections():
                    chunks = [_convert_nested(chunk, map_form) for chunk in column.chunks]
                rows = np.concatenate([np.empty(0, object), *chunks])
                is_exact = has_nanosecond_objects(field.type) and (
                    field.name in nullable_names or _has_nanoseconds(column)
                )
                objects[field.name] = ExactObjectArray(rows) if is_exact else rows
                table = table.set_column(index, field.name, pa.nulls(len(table)))
        elif field.type == NANOSECOND_TIME or _is_numpy_time_type(field.type):
            is_required = field.name in nullable_names or any(map(_has_lost_time, column.chunks))
            if is_required and types_mapper(field.type) is None:
                objects[field.name] = pd.arrays.ArrowExtensionArray(column)
                table = table.set_column(index, field, pa.nulls(len(table), field.type))
        elif field.name in nullable_names or (column.null_count and has_inexact_integers(column)):
            nullable_columns[field.name] = column
    frame = table.to_pandas(**options)
    for name, column in nullable_columns.items():
        # The user's options, or the pandas metadata, may have chosen a dtype with nulls.
        if name in index_names:
            dtype = frame.index.get_level_values(index_names.index(name)).dtype
        else:
            dtype = frame.dtypes.iloc[names.index(name)]
        if isinstance(dtype, np.dtype) and (dtype.kind == "f" or name in nullable_names):
            objects[name] = _convert_nullable(column)
    for name, values in objects.items():
        if name in index_names:
            frame.index = _replace_level(frame.index, index_names.index(name), values)
        else:
            series = pd.Series(values, frame.index, values.dtype, copy=False)
            frame.isetitem(names.index(name), series)
    return frame


def list_index_names(schema: pa.Schema) -> list[str]:
    # pandas metadata has a dict for a range, and a name for a stored index.
    levels = (schema.pandas_metadata or {}).get("index_columns", [])
    return [level for level in levels if level in schema.names]


def has_nanosecond_objects(data_type: pa.DataType, is_field: bool = False) -> bool:
    """Return whether a nested type has nanoseconds that become a Timestamp or a Timedelta."""
    if isinstance(data_type, NESTED_TYPES):
        children = (data_type.field(index).type for index in range(data_type.num_fields))
        return any(has_nanosecond_objects(each, pa.types.is_struct(data_type)) for each in children)
    return _is_nanosecond_type(data_type) and (is_field or bool(getattr(data_type, "tz", None)))


def _is_nanosecond_type(data_type: pa.DataType) -> bool:
    return _is_numpy_time_type(data_type) and data_type.unit == "ns"


def _is_numpy_time_type(data_type: pa.DataType) -> bool:
    return isinstance(data_type, pa.TimestampType | pa.DurationType)


def _has_lost_time(array: pa.Array) -> bool:
    """Return whether a time has nanoseconds, or a timestamp or a duration has the bits of NaT."""
    if array.type == NANOSECOND_TIME:
        return bool(_find_unrepresentable_times(array).any())
    return bool(pc.min(array.view(pa.int64())).as_py() == _NAT_BITS)


def _has_nanoseconds(column: pa.ChunkedArray) -> bool:
    leaves = (leaf for chunk in column.chunks for leaf in iterate_leaves(chunk))
    return any(
        (_view_integers(leaf) % 1000).any() for leaf in leaves if _is_nanosecond_type(leaf.type)
    )


def _view_integers(array: pa.Array) -> NDArray[np.int64]:
    return np.asarray(array.view(pa.int64()).fill_null(0))


def _replace_level(index: pd.Index, level: int, values: Any) -> pd.Index:
    levels = [index.get_level_values(each) for each in range(index.nlevels)]
    levels[level] = pd.Index(values, values.dtype, name=index.names[level], tupleize_cols=False)
    return pd.MultiIndex.from_arrays(levels) if len(levels) > 1 else levels[0]


def has_inexact_integers(column: pa.ChunkedArray) -> bool:
    if column.type not in (pa.int64(), pa.uint64()):
        return False
    bounds = pc.min_max(column).as_py().values()
    return any(abs(bound or 0) >= MIN_INEXACT_INTEGER for bound in bounds)


def _convert_nullable(column: pa.ChunkedArray) -> Any:
    """Arithmetic on a narrower dtype would overflow where that on pandas' float64 does not."""
    if column.type == pa.bool_():
        return pd.BooleanDtype().__from_arrow__(column)
    dtype = pd.UInt64Dtype() if column.type == pa.uint64() else pd.Int64Dtype()
    return dtype.__from_arrow__(column.cast(pa.from_numpy_dtype(dtype.numpy_dtype)))


def _needs_objects(array: pa.Array, is_field: bool = False) -> bool:
    """Return whether Arrow fails on a nested value, or converts it to another one."""
    data_type, types = array.type, pa.types
    if isinstance(array, pa.StructArray):
        return any(_needs_objects(array.field(i), True) for i in range(data_type.num_fields))
    if isinstance(data_type, NESTED_TYPES):
        # Arrow reads the validity of a sliced list view at a wrong offset.
        is_view = isinstance(data_type, pa.ListViewType | pa.LargeListViewType)
        return (is_view and array.null_count > 0) or _needs_objects(array.values)
    if types.is_integer(data_type) or (types.is_floating(data_type) and not is_field):
        return bool(array.null_count)
    if data_type == NANOSECOND_TIME:
        return _has_lost_time(array)
    if _is_numpy_time_type(data_type):
        # Arrow drops the zone of an element, and makes an integer of a field's nanoseconds.
        is_changed = getattr(data_type, "tz", None) or (is_field and data_type.unit == "ns")
        return bool(is_changed) or _has_lost_time(array)
    if types.is_decimal(data_type):
        return bool(data_type.bit_width < 128)
    is_view = data_type in (pa.string_view(), pa.binary_view())
    return is_view or isinstance(
        data_type, pa.DictionaryType | pa.FixedSizeBinaryType | pa.UuidType
    )


def _find_unrepresentable_times(array: pa.Array) -> NDArray[np.bool_]:
    """Return a mask of the times that no Python or pandas object can hold."""
    values = _view_integers(array)
    if array.type == NANOSECOND_TIME:
        return np.asarray(values % 1000 != 0)
    if pa.types.is_duration(array.type):
        return np.asarray(values == _NAT_BITS)
    if array.type.unit == "ns":
        # pandas' NaT, and the values whose local time may overflow.
        limit = 2**63 - 86_400 * 10**9
        return np.asarray((values < -limit) | (values > limit))
    times = values.view(f"datetime64[{array.type.unit}]")
    margin = np.timedelta64(int(array.type.tz not in (None, "UTC")), "D")
    first, last = np.datetime64("0001-01-01") + margin, np.datetime64("10000-01-01") - margin
    return np.asarray(~((first <= times) & (times < last)))


def _convert_nested(array: pa.Array, map_form: str | None) -> NDArray[np.object_]:
    """Return Arrow's containers: a NumPy array, a dict, or for a map a list of tuples."""
    rows: Any
    if isinstance(array, pa.StructArray):
        # Filling copies takes half the time of building each dict.
        rows = list(map(dict.copy, repeat(dict.fromkeys(array.type.names), len(array))))
        for name, field in zip(array.type.names, array.flatten(), strict=True):
            for row, value in zip(rows, _convert_objects(field, map_form).tolist(), strict=True):
                row[name] = value
    else:
        lengths, values = split_lists(array)
        if is_map := isinstance(array, pa.MapArray):
            keys, items = (_convert_objects(each, map_form) for each in values.flatten())
            elements: Any = list(zip(keys, items, strict=True))
        else:
            elements = _convert_elements(values, map_form)
        lengths = lengths.fill_null(0).to_numpy()
        stops = lengths.cumsum(dtype=np.int64)
        rows = map(elements.__getitem__, map(slice, (stops - lengths).tolist(), stops.tolist()))
        rows = (_build_dict(row, map_form) for row in rows) if is_map and map_form else rows
    result = np.fromiter(rows, object, len(array))
    result[np.asarray(array.is_null())] = None
    return result


def _build_dict(entries: list[tuple[Any, Any]], map_form: str) -> dict[Any, Any]:
    """`map_form` is the option `maps_as_pydicts`, which raises or warns like Arrow."""
    if len(result := dict(entries)) < len(entries):
        message = f"a map has a duplicate key, which maps_as_pydicts={map_form!r} cannot keep"
        if map_form == "strict":
            raise pa.ArrowInvalid(message)
        warnings.warn(message, stacklevel=1)
    return result


def _convert_elements(array: pa.Array, map_form: str | None) -> NDArray[Any]:
    if _is_nanosecond_type(array.type) and not has_nanosecond_objects(array.type):
        times = np.asarray(array.to_numpy(zero_copy_only=False, writable=True))
        if indices := np.flatnonzero(_view_integers(array) == _NAT_BITS).tolist():
            times = np.fromiter(times, object)
            for index in indices:
                times[index] = array[index]
        return times
    is_float = pa.types.is_floating(array.type)
    if not (is_float or (pa.types.is_integer(array.type) and not array.null_count)):
        return _convert_objects(array, map_form)
    result = np.asarray(array.to_numpy(zero_copy_only=False, writable=True))
    if array.null_count:
        # NumPy's scalars keep the width of narrower floats.
        result = result.astype(object) if result.itemsize == 8 else np.fromiter(result, object)
        result[np.asarray(array.is_null())] = None
    return result


def _convert_datetimes(array: pa.TimestampArray) -> NDArray[np.object_]:
    """This takes less than half the time of pandas' `to_pydatetime`."""
    zone = pa.scalar(0, array.type).as_py().tzinfo
    offsets = _view_integers(array).view(f"timedelta64[{array.type.unit}]").tolist()
    times = map(datetime(1970, 1, 1, tzinfo=zone).__add__, offsets)
    return np.fromiter(map(zone.fromutc, times) if zone else times, object, len(array))


def _convert_objects(array: pa.Array, map_form: str | None) -> NDArray[np.object_]:
    if isinstance(array.type, NESTED_TYPES):
        return _convert_nested(array, map_form)
    if isinstance(array, pa.DictionaryArray):
        values: NDArray[np.object_] = np.append(
            _convert_objects(array.dictionary, map_form), np.array([None])
        )
        return values.take(np.asarray(array.indices.cast(pa.int64()).fill_null(-1)))
    is_timestamp, original, indices = pa.types.is_timestamp(array.type), array, list[int]()
    if _is_numpy_time_type(array.type) or array.type == NANOSECOND_TIME:
        indices = np.flatnonzero(mask := _find_unrepresentable_times(array)).tolist()
        array = pc.if_else(mask, pa.scalar(None, array.type), array) if indices else array
    if pa.types.is_integer(array.type):
        result = np.array(array.fill_null(0), object)
    elif is_timestamp and array.type.unit != "ns":
        result = _convert_datetimes(array)
    elif is_timestamp or pa.types.is_duration(array.type):
        result = array.to_pandas().to_numpy(object, copy=True)
    else:
        result = np.fromiter(array.to_pylist(), object, len(array))
    result[np.asarray(array.is_null())] = None
    for index in indices:
        result[index] = original[index]
    return result
