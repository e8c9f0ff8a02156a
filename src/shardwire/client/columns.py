"""Converts one column of Python or NumPy values, where `pyarrow.array` would change some."""

from collections.abc import Iterable, Iterator, Mapping
from datetime import date, datetime, time, timedelta
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.client.streams import consume_stream
from shardwire.errors import InvalidRequestError

CONVERSION_ERRORS = (pa.ArrowException, TypeError, ValueError, OverflowError)

# Arrow has no unit between seconds and days, and none above days.
_ARROW_UNITS = {"m": "s", "h": "s", "W": "D", "M": "D", "Y": "D"}


def convert_column(name: str, values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, str | bytes | Mapping):
        # Arrow would make one row of each character, byte or key.
        raise InvalidRequestError(
            f"column {name!r} must be an array or a list, not {type(values).__name__}"
        )
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if isinstance(values, Iterator):
        values = list(consume_stream(values))
    try:
        return _convert_values(values)
    except CONVERSION_ERRORS as error:
        raise InvalidRequestError(f"column {name!r} has no Arrow type: {error}") from error


def _convert_values(values: Any) -> pa.Array | pa.ChunkedArray:
    dtype = getattr(values, "dtype", None)
    if isinstance(dtype, np.dtype) and (dtype.kind in "SU" or isinstance(values, np.ndarray)):
        values = _normalize_array(np.asanyarray(values))
        if values.ndim == 2:
            return _convert_matrix(values)
    try:
        column = pa.array(values)
    except OverflowError:
        if not all(isinstance(value, int | np.integer | None) for value in values):
            raise
        return pa.array(values, pa.uint64())
    has_objects = dtype is None or dtype == np.object_
    return _convert_times(values, column) if has_objects and is_time_column(column) else column


def is_time_column(column: pa.Array | pa.ChunkedArray) -> bool:
    return bool(pa.types.is_temporal(column.type) and column.null_count < len(column))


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


def _convert_times(values: Iterable[Any], column: pa.Array) -> pa.Array:
    """Arrow converts every object to the type of the first one, and drops what does not fit."""
    is_valid = column.is_valid().to_pylist()
    times = [value if valid else None for value, valid in zip(values, is_valid, strict=True)]
    kinds = {_describe_time(value) for value in times if value is not None}
    if len(kinds) > 1:
        raise ValueError(f"its values mix the types {' and '.join(sorted(kinds))}")
    if kinds == {"time with a time zone"}:
        raise ValueError("a time of day cannot have a time zone")
    if kinds <= {"datetime64", "timedelta64"}:
        null = (np.datetime64 if kinds == {"datetime64"} else np.timedelta64)("NaT")
        return pa.array(_convert_time_unit(np.array([null if t is None else t for t in times])))
    if any(getattr(t, "nanosecond", 0) or getattr(t, "nanoseconds", 0) for t in times):
        is_duration = pa.types.is_duration(column.type)
        data_type = pa.duration("ns") if is_duration else pa.timestamp("ns", column.type.tz)
        return pa.array(times, data_type)
    return column


def _describe_time(value: object) -> str:
    base = next((t for t in (datetime, date, time, timedelta) if isinstance(value, t)), type(value))
    return base.__name__ + (" with a time zone" if getattr(value, "tzinfo", None) else "")


def _convert_matrix(matrix: NDArray[Any]) -> pa.Array:
    """Return one vector per row. The masked elements of a masked array are null."""
    elements = pa.array(np.ravel(matrix))
    vector_type = pa.list_(elements.type, matrix.shape[1])
    return pa.Array.from_buffers(vector_type, len(matrix), [None], children=[elements])
