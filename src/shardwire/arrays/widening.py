"""The changes of a column's type that keep every value."""

from contextlib import suppress

import numpy as np
import pyarrow as pa

from shardwire.arrays.categories import has_order
from shardwire.arrays.compatibility import format_extension, get_plain_form
from shardwire.encoding.nested import convert_nested
from shardwire.errors import InvalidRequestError
from shardwire.expressions.data_types import (
    Kind,
    get_compute_type,
    get_kind,
    get_physical_range,
    get_unit,
)
from shardwire.model.leaves import cast_array
from shardwire.model.schema import (
    has_same_structure,
    is_nested_type,
    is_string_type,
    list_child_fields,
)


def check_widening(field: pa.Field, target: pa.DataType) -> None:
    """A finer unit of time has a smaller range, which only the values themselves can exceed."""
    if extension := format_extension(field):
        raise InvalidRequestError(
            f"cannot change the type of column {field.name!r}, which has the extension {extension}"
        )
    if has_order(field) and not (
        pa.types.is_dictionary(target) and target.ordered == field.type.ordered
    ):
        raise InvalidRequestError(
            f"cannot widen column {field.name!r} to {target}, which would lose its category order"
        )
    if not is_widening(field.type, target):
        raise InvalidRequestError(
            f"cannot widen column {field.name!r} from {field.type} to {target}, which cannot hold "
            "every value: add a column, and fill it with update and CAST"
        )


def has_equal_blocks(source: pa.DataType, target: pa.DataType) -> bool:
    """Return whether a column that is widened from `source` to `target` keeps its blocks."""
    if pa.types.is_decimal(source) and pa.types.is_decimal(target):
        return bool((source.bit_width, source.scale) == (target.bit_width, target.scale))
    return bool(get_plain_form(source) == get_plain_form(target))


def cast_values(values: pa.Array, target: pa.DataType) -> pa.Array:
    if is_nested_type(values.type):
        # Arrow refuses to cast most views and dictionaries, and corrupts list views.
        values = convert_nested(values, get_plain_form(values.type))
    if is_nested_type(target):
        return convert_nested(cast_array(values, get_plain_form(target)), target)
    if pa.types.is_integer(values.type) and pa.types.is_decimal(target):
        # Arrow converts integers only to a type that has the digits of their whole width.
        values = values.cast(pa.decimal128(20, 0))
    return values.cast(target)


def convert_exactly(values: pa.Array, field: pa.Field) -> pa.Array:
    """Convert between types of one kind, or raise InvalidRequestError if a value would change."""
    source, target = values.type, field.type
    if pa.types.is_null(source):
        return pa.nulls(len(values), target)
    message = f"column {field.name!r} has type {source}, expected {target}"
    is_number = {get_kind(get_compute_type(each)) for each in (source, target)} == {Kind.NUMBER}
    source = get_plain_form(source)
    is_wider = is_widening(source, get_plain_form(target))
    if not (is_number or is_wider or is_widening(get_plain_form(target), source)):
        raise InvalidRequestError(message)
    with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
        converted = cast_values(values, target)
        if is_wider or _has_equal_values(*(cast_values(a, source) for a in (converted, values))):
            return converted
    raise InvalidRequestError(f"{message}, which cannot hold all its values exactly")


def _has_equal_values(left: pa.Array, right: pa.Array) -> bool:
    if isinstance(left, pa.StructArray):
        return all(map(_has_equal_values, left.flatten(), right.flatten()))
    if isinstance(left, pa.MapArray):
        return _has_equal_values(left.values, right.values)
    if left.type.num_fields:
        return _has_equal_values(left.flatten(), right.flatten())
    if not pa.types.is_floating(left.type):
        return bool(left.equals(right))
    return np.array_equal(left.drop_null().to_numpy(), right.drop_null().to_numpy(), equal_nan=True)


def is_widening(source: pa.DataType, target: pa.DataType) -> bool:
    types = pa.types
    if types.is_null(source) or source == target:
        return True
    if is_string_type(source):
        has_indices = not types.is_dictionary(target) or (
            types.is_dictionary(source)
            and source.ordered == target.ordered
            and is_widening(source.index_type, target.index_type)
        )
        return has_indices and bool(get_plain_form(source) == get_plain_form(target))
    if source.num_fields:
        return has_same_structure(source, target) and all(
            old.nullable <= new.nullable and is_widening(old.type, new.type)
            for old, new in zip(list_child_fields(source), list_child_fields(target), strict=True)
        )
    if types.is_floating(source):
        return bool(types.is_floating(target) and source.bit_width <= target.bit_width)
    if types.is_integer(source) or types.is_decimal(source):
        return _holds_exact_numbers(source, target)
    for is_family in (types.is_date, types.is_time, types.is_duration, types.is_timestamp):
        if is_family(source) and is_family(target):
            has_equal_zone = getattr(source, "tz", None) == getattr(target, "tz", None)
            return has_equal_zone and get_unit(target) <= get_unit(source)
    return False


def _holds_exact_numbers(source: pa.DataType, target: pa.DataType) -> bool:
    low, high = get_physical_range(source)
    if pa.types.is_integer(source) and pa.types.is_floating(target):
        return high <= 2 << int(np.finfo(f"f{target.byte_width}").nmant)
    if not (pa.types.is_decimal(target) or all(map(pa.types.is_integer, (source, target)))):
        return False
    target_low, target_high = get_physical_range(target)
    factor = get_unit(source) // get_unit(target)
    return factor >= 1 and target_low <= low * factor and high * factor <= target_high
