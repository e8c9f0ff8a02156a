"""Converts one column of Python or NumPy values, where `pyarrow.array` would change some."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from copy import deepcopy
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from itertools import chain
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.client.streams import consume_stream
from shardwire.errors import InvalidRequestError
from shardwire.limits import MAX_COLUMN_COUNT
from shardwire.model.conversion import convert_exactly

CONVERSION_ERRORS = (pa.ArrowException, TypeError, ValueError, OverflowError, RecursionError)

# Arrow has no unit between seconds and days, and none above days.
_ARROW_UNITS = {"m": "s", "h": "s", "W": "D", "M": "D", "Y": "D"}
# The first match applies: a bool is an int, a timedelta64 an integer, and a datetime a date.
_OBJECT_KINDS: dict[str, Any] = {
    "bool": bool | np.bool_,
    "timedelta64": np.timedelta64,
    "datetime64": np.datetime64,
    "int": int | np.integer,
    "float": float | np.float32 | np.float16,
    "Decimal": Decimal,
    "str": str,
    "bytes": bytes | bytearray | memoryview,
    "UUID": UUID,
    "datetime": datetime,
    "date": date,
    "time": time,
    "timedelta": timedelta,
    "ndarray": np.ndarray,
    "Arrow scalar": pa.Scalar,
    "list": list | tuple,
    "dict": dict,
}
_TIME_KINDS = {"datetime", "date", "time", "timedelta"}
_NUMPY_TIME_KINDS = {"datetime64", "timedelta64"}
_MUTABLE_TYPES = (np.ndarray, bytearray, list, dict)
_NULL_TYPE_NAMES = {"NoneType", "NAType", "NaTType", "MaskedConstant"}
# Polars exports objects as their addresses, and 128-bit integers in a private format.
_NON_ARROW_POLARS_TYPES = {"Object", "Int128", "UInt128"}
_NO_HINT = pa.null()


def get_package(data_type: type) -> str:
    return data_type.__module__.partition(".")[0].lstrip("_")


def has_base_class(data: Any, package: str, *names: str) -> bool:
    """Like isinstance, without importing `package`."""
    bases = type(data).__mro__
    return any(base.__name__ in names and get_package(base) == package for base in bases)


def has_arrow_form(polars_type: Any) -> bool:
    return type(polars_type).__name__ not in _NON_ARROW_POLARS_TYPES


def collect_values(values: Any) -> Any:
    """Return the items of an iterator as a list, and any other column as it is."""
    if not isinstance(values, Iterator):
        return values
    # The producer may refill one container.
    return [deepcopy(v) if isinstance(v, _MUTABLE_TYPES) else v for v in consume_stream(values)]


def convert_column(
    name: str, values: Any, hint: pa.DataType = _NO_HINT
) -> pa.Array | pa.ChunkedArray:
    """The type `hint` decides only which Python containers are lists, structs and maps."""
    if isinstance(values, str | bytes | bytearray | Mapping):
        # Arrow would make one row of each character, byte or key.
        raise InvalidRequestError(
            f"column {name!r} must be an array or a list, not {type(values).__name__}"
        )
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    values = collect_values(values)
    try:
        return _convert_values(values, hint)
    except CONVERSION_ERRORS as error:
        raise InvalidRequestError(f"column {name!r} has no Arrow type: {error}") from error


def _convert_values(values: Any, hint: pa.DataType) -> pa.Array | pa.ChunkedArray:
    dtype: Any = getattr(values, "dtype", None)
    if has_base_class(values, "polars", "Series") and not has_arrow_form(dtype):
        return _convert_objects(values.to_list(), hint)
    if has_base_class(values, "pandas", "Series", "Index", "ExtensionArray"):
        return _convert_pandas_values(values, hint)
    if isinstance(values, np.ndarray):
        return _convert_array(values, hint)
    if hasattr(values, "__arrow_c_stream__"):
        return pa.chunked_array(values)
    is_typed = hasattr(values, "__arrow_c_array__") or hasattr(values, "__arrow_array__")
    if is_typed or isinstance(values, range):
        return pa.array(values)
    return _convert_objects(values, hint)


def _convert_pandas_values(values: Any, hint: pa.DataType) -> pa.Array | pa.ChunkedArray:
    dtype = values.dtype
    if has_base_class(dtype, "pandas", "NumpyEADtype"):
        dtype = dtype.numpy_dtype
    elif has_base_class(dtype, "shardwire", "ExactObjectDtype"):
        dtype = np.dtype(object)
    if isinstance(dtype, np.dtype) and dtype.kind == "O":
        return _convert_objects(values.tolist(), hint, is_nan_null=True)
    if isinstance(dtype, np.dtype) and dtype.kind in "SU":
        return _convert_array(np.asarray(values))
    column = pa.array(values)
    if dtype.name == "category" and dtype.categories.dtype == np.object_:
        # This refuses a mix of text and bytes, which Arrow has made binary.
        _convert_objects(dtype.categories)
    return column


def _convert_array(
    values: NDArray[Any], hint: pa.DataType = _NO_HINT
) -> pa.Array | pa.ChunkedArray:
    values = _normalize_array(values)
    if values.ndim == 2:
        return _convert_matrix(values)
    has_objects = values.dtype == np.object_ and values.ndim == 1
    return _convert_objects(values.tolist(), hint) if has_objects else pa.array(values)


def _convert_objects(
    values: Any, hint: pa.DataType = _NO_HINT, is_nan_null: bool = False
) -> pa.Array | pa.ChunkedArray:
    """Arrow coerces objects to the type that it infers, so allow only exact combinations."""
    values = values if isinstance(values, list) else list(values)
    types = set(map(type, values))
    nan_types = tuple(each for each in types if issubclass(each, float | np.floating | Decimal))
    if is_nan_null and nan_types:
        values = [None if isinstance(v, nan_types) and v != v else v for v in values]
        types = set(map(type, values))
    null_types = {each for each in types if each.__name__ in _NULL_TYPE_NAMES}
    if null_types - {type(None)}:
        values = [None if type(value) in null_types else value for value in values]
    types -= null_types
    kinds = set(map(_get_object_kind, types))
    if "ndarray" in kinds and kinds <= {"ndarray", "list"} and not _has_vectors(values):
        return _convert_lists(values, hint)
    if kinds == {"ndarray", "list"}:
        dtype = next(value.dtype for value in values if isinstance(value, np.ndarray))
        return _convert_vectors([_convert_list_vector(value, dtype) for value in values])
    if len(kinds) == 2 and "Arrow scalar" in kinds and kinds & {*_TIME_KINDS, *_NUMPY_TIME_KINDS}:
        return _convert_mixed_times(values)
    if len(kinds) > 1 and kinds not in ({"int", "float"}, {"int", "Decimal"}):
        raise ValueError(f"its values mix the types {' and '.join(sorted(kinds))}")
    if kinds & _NUMPY_TIME_KINDS:
        null = (np.datetime64 if kinds == {"datetime64"} else np.timedelta64)("NaT")
        if len(units := {v.dtype for v in values if v is not None} - {null.dtype}) > 1:
            raise ValueError(f"its values mix the types {' and '.join(sorted(map(str, units)))}")
        return pa.array(_convert_time_unit(np.array([null if v is None else v for v in values])))
    if kinds & _TIME_KINDS:
        return _convert_times(values, pa.array(values))
    if kinds == {"int", "Decimal"}:
        values = [v if isinstance(v, Decimal | None) else Decimal(int(v)) for v in values]
    if kinds in ({"list"}, {"dict"}):
        return (_convert_lists if kinds == {"list"} else _convert_dicts)(values, hint)
    if kinds == {"ndarray"}:
        return _convert_vectors(values)
    return _convert_numbers(values, types) if kinds <= {"int", "float"} else pa.array(values)


def _get_object_kind(object_type: type) -> str:
    for kind, base in _OBJECT_KINDS.items():
        if issubclass(object_type, base):
            return kind
    raise TypeError(f"values of type {object_type.__name__} are not supported")


def _convert_numbers(values: list[Any], types: set[type]) -> pa.Array:
    if len(types) > 1 and types != {int, float}:
        numbers = [value.item() if isinstance(value, np.generic) else value for value in values]
        # The type that Arrow infers for mixed NumPy scalars may not hold them.
        with suppress(*CONVERSION_ERRORS):
            column = pa.array(values)
            pairs = zip(column.to_pylist(), numbers, strict=True)
            if all(stored == given or stored != stored for stored, given in pairs):
                return column
        values = numbers
    try:
        return pa.array(values)
    except OverflowError:
        if not all(isinstance(value, int | None) for value in values):
            raise
        return pa.array(values, pa.uint64())


def _combine_chunks(values: pa.Array | pa.ChunkedArray) -> pa.Array:
    return values.combine_chunks() if isinstance(values, pa.ChunkedArray) else values


def _locate_containers(values: list[Any]) -> tuple[pa.Array, pa.Array]:
    """Return the offsets of the items of `values`, and which of `values` are None."""
    offsets = np.cumsum([0, *(0 if value is None else len(value) for value in values)])
    return pa.array(offsets, pa.int32()), pa.array([value is None for value in values], pa.bool_())


def _convert_lists(values: list[Any], hint: pa.DataType) -> pa.Array:
    (offsets, is_null), parts = _locate_containers(values), [v for v in values if v is not None]
    arrays = [part for part in parts if type(part) is np.ndarray and part.ndim == 1]
    element_hint = hint.field(0).type if hint.num_fields else _NO_HINT
    if len(arrays) == len(parts) and len({array.dtype for array in arrays}) == 1:
        elements = _convert_array(np.concatenate(arrays), element_hint)
    elif (items := list(chain.from_iterable(parts))) and all(_is_map_entry(i, hint) for i in items):
        return _build_maps(offsets, items, is_null, hint)
    else:
        try:
            elements = _convert_objects(items, element_hint)
        except ValueError:
            # Pairs whose two values have no common type can only be the entries of maps.
            if hint is not _NO_HINT or not all(type(i) is tuple and len(i) == 2 for i in items):
                raise
            return _build_maps(offsets, items, is_null, hint)
    return pa.ListArray.from_arrays(offsets, _combine_chunks(elements), mask=is_null)


def _is_map_entry(item: object, hint: pa.DataType) -> bool:
    """pandas and `to_pylist` give a map as a list of pairs."""
    if type(item) is not tuple or len(item) != 2:
        return False
    return isinstance(item[0], str | bytes) if hint is _NO_HINT else isinstance(hint, pa.MapType)


def _build_maps(
    offsets: pa.Array, entries: list[Any], is_null: pa.Array, hint: pa.DataType
) -> pa.Array:
    hints = (hint.key_type, hint.item_type) if isinstance(hint, pa.MapType) else (_NO_HINT,) * 2
    keys, items = (_convert_objects([e[i] for e in entries], hints[i]) for i in (0, 1))
    return pa.MapArray.from_arrays(offsets, *map(_combine_chunks, (keys, items)), mask=is_null)


def _convert_dicts(values: list[Any], hint: pa.DataType) -> pa.Array:
    """Return structs if all keys are text, with null for a missing key, and otherwise maps."""
    (offsets, is_null), dicts = _locate_containers(values), [value or {} for value in values]
    hints = {field.name: field.type for field in hint} if isinstance(hint, pa.StructType) else {}
    names = list(dict.fromkeys(chain(hints, chain.from_iterable(dicts))))
    if isinstance(hint, pa.MapType) or not names or not all(isinstance(n, str) for n in names):
        return _build_maps(
            offsets, [entry for each in dicts for entry in each.items()], is_null, hint
        )
    if len(names) > MAX_COLUMN_COUNT:
        raise ValueError(f"its dicts have {len(names):,} different keys: pass an Arrow map array")
    fields = [_convert_objects([d.get(n) for d in dicts], hints.get(n, _NO_HINT)) for n in names]
    return pa.StructArray.from_arrays(list(map(_combine_chunks, fields)), names, mask=is_null)


def _has_vectors(values: list[Any]) -> bool:
    """pandas holds a vector column, like a list column, as one NumPy array per row."""
    arrays = [value for value in values if isinstance(value, np.ndarray)]
    if any(array.ndim != 1 for array in arrays):
        raise ValueError("the NumPy arrays in its rows must be 1-D")
    lengths = {len(value) for value in values if value is not None}
    # The rows near a null element are arrays of objects.
    has_numbers = arrays[0].dtype.kind in "iuf" and all(a.dtype.kind != "O" for a in arrays)
    return len(lengths) == 1 and 0 not in lengths and has_numbers


def _convert_list_vector(value: Any, dtype: np.dtype[Any]) -> NDArray[Any] | None:
    if value is None or isinstance(value, np.ndarray):
        return value
    if isinstance(value, list | tuple) and dtype.kind in "iuf":
        numbers = _convert_objects(value).to_pylist()
        if set(map(type, numbers)) <= {int, float}:
            with np.errstate(over="ignore"):
                vector = np.array(numbers, dtype)
            pairs = zip(vector.tolist(), numbers, strict=True)
            if all(stored == given or stored != stored for stored, given in pairs):
                return vector
    raise ValueError(f"its values mix {dtype} arrays and a {type(value).__name__} of other values")


def _convert_vectors(values: list[Any]) -> pa.Array:
    vectors = [value for value in values if value is not None]
    forms = {(vector.dtype, vector.shape) for vector in vectors}
    if len(forms) > 1:
        found = " and ".join(sorted(f"{dtype}{list(shape)}" for dtype, shape in forms)[:2])
        raise ValueError(f"vectors must be 1-D arrays of one type and length, got {found}")
    has_masks = any(isinstance(vector, np.ma.MaskedArray) for vector in vectors)
    column = _convert_array((np.ma.stack if has_masks else np.stack)(vectors))
    is_null = np.array([value is None for value in values])
    return column.take(pa.array(np.cumsum(~is_null) - 1, mask=is_null)) if is_null.any() else column


def _normalize_array(values: NDArray[Any]) -> NDArray[Any]:
    if not values.dtype.isnative:
        values = values.astype(values.dtype.newbyteorder("="))
    if values.dtype.kind in "SU" and _has_interior_zero(np.ascontiguousarray(values)):
        # Arrow would end each value at its first zero.
        return values.astype(object)
    return _convert_time_unit(values) if values.dtype.kind in "Mm" else values


def _has_interior_zero(values: NDArray[Any]) -> bool:
    characters = values.view(np.uint8 if values.dtype.kind == "S" else np.uint32)
    return bool(np.count_nonzero(characters) != np.strings.str_len(values).sum())


def _convert_time_unit(values: NDArray[Any]) -> NDArray[Any]:
    """Arrow ignores the 10 of `datetime64[10s]`, and lets days wrap around at 32 bits."""
    values = np.ma.filled(values, np.array("NaT", values.dtype).flat[0])
    unit, _ = np.datetime_data(values.dtype)
    unit = _ARROW_UNITS.get(unit, unit)
    if values.dtype.kind == "m" and unit == "D":
        unit = "s"
    converted = values.astype(f"{values.dtype.kind}8[{unit}]", casting="same_kind", copy=False)
    if converted is values and unit != "D":
        return values
    is_exact = converted.astype(values.dtype) == values
    if unit == "D":
        is_exact &= converted.view(np.int64) == converted.view(np.int64).astype(np.int32)
    if not (is_exact | np.isnat(values)).all():
        raise ValueError(f"a value of type {values.dtype} is out of range")
    return converted


def _convert_times(values: list[Any], column: pa.Array) -> pa.Array:
    """Arrow converts every object to the type of the first one, and drops what does not fit."""
    is_valid = column.is_valid().to_pylist()
    times = [value if valid else None for value, valid in zip(values, is_valid, strict=True)]
    kinds = {_describe_time(value) for value in times if value is not None}
    if len(kinds) > 1:
        raise ValueError(f"its values mix the types {' and '.join(sorted(kinds))}")
    if kinds == {"time with a time zone"}:
        raise ValueError("a time of day cannot have a time zone")
    # Arrow reads a pandas scalar as its base class, which has a smaller range.
    for value in values:
        if getattr(value, "unit", "ns") != "ns" and not _is_in_python_range(value):
            raise ValueError(f"the value {value.asm8} is out of range")
    if any(getattr(t, "nanosecond", 0) or getattr(t, "nanoseconds", 0) for t in times):
        is_duration = pa.types.is_duration(column.type)
        data_type = pa.duration("ns") if is_duration else pa.timestamp("ns", column.type.tz)
        return pa.array(times, data_type)
    return column


def _convert_mixed_times(values: list[Any]) -> pa.Array:
    """`read_pandas` gives a nested time as an Arrow scalar if no Python object can hold it."""
    is_scalar = [isinstance(value, pa.Scalar) for value in values]
    scalars = pa.array([v if flag else None for v, flag in zip(values, is_scalar, strict=True)])
    others = _convert_objects([None if isinstance(v, pa.Scalar) else v for v in values])
    converted = convert_exactly(_combine_chunks(others), pa.field("times", scalars.type))
    indices = np.arange(len(values)) + len(values) * np.array(is_scalar)
    return pa.concat_arrays([converted, scalars]).take(indices)


def _is_in_python_range(value: Any) -> bool:
    base: Any = datetime if isinstance(value, datetime) else timedelta
    name = "year" if base is datetime else "days"
    return bool(getattr(base, name).__get__(value) == getattr(value, name))


def _describe_time(value: object) -> str:
    base = next((t for t in (datetime, date, time, timedelta) if isinstance(value, t)), type(value))
    return base.__name__ + (" with a time zone" if getattr(value, "tzinfo", None) else "")


def _convert_matrix(matrix: NDArray[Any]) -> pa.Array:
    """Return one vector per row. The masked elements of a masked array are null."""
    elements = _convert_array(np.ravel(matrix))
    vector_type = pa.list_(elements.type, matrix.shape[1])
    return pa.Array.from_buffers(vector_type, len(matrix), [None], children=[elements])
