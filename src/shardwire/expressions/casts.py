"""Implicit and explicit type conversions. A value that does not fit is an error."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from shardwire.expressions.data_types import (
    Kind,
    OperandError,
    build_decimal_type,
    find_common_type,
    get_kind,
    get_local_zone,
    get_unit,
    get_zone,
    widen_to_decimal,
)
from shardwire.expressions.expression import (
    Expression,
    build_call,
    build_constant,
    build_null,
    require_kind,
)
from shardwire.expressions.literals import parse_binary, parse_time

_TEMPORAL_UNIT_NAMES = {"s": "second", "ms": "millisecond", "us": "microsecond"}


def build_cast(operand: Expression, target: pa.DataType) -> Expression:
    if operand.type == target:
        return operand
    if operand.is_null or operand.type == pa.null():
        return build_null(target)
    operand = interpret_string_literal(operand, get_kind(target))
    kinds = {get_kind(operand.type), get_kind(target)}
    is_convertible = Kind.STRING in kinds or kinds == {Kind.BOOLEAN, Kind.NUMBER}
    if len(kinds) > 1 and (not is_convertible or Kind.INTERVAL in kinds):
        raise OperandError(f"type mismatch: cannot convert {operand.type} to {target}")
    return build_call(lambda values: convert_array(values, target), target, operand)


def coerce_operand(operand: Expression, target: pa.DataType) -> Expression:
    """Convert implicitly, which is only possible within one kind."""
    operand = interpret_string_literal(operand, get_kind(target))
    require_kind(operand, get_kind(target))
    return build_cast(operand, target)


def check_time_zones(operands: Sequence[Expression], zone: str | None = None) -> None:
    """Refuse a time without an offset next to a column in a local zone, or assigned to `zone`.

    It could mean UTC or local time, and a wrong guess would delete the wrong rows.
    """
    zones = (get_local_zone(operand.type) for operand in operands if operand.constant is None)
    if not (zone := zone or next(filter(None, zones), None)):
        return
    for operand in operands:
        has_offset = get_zone(operand.type) and not operand.assumes_utc
        if get_kind(operand.type) is Kind.TIME and not has_offset and not operand.is_null:
            example = "expression"
            if operand.constant is not None:
                text = operand.constant.cast(pa.string()).as_py()
                example = repr(text.removesuffix("Z").removesuffix(".000000"))
            raise OperandError(
                f"a time without an offset is ambiguous next to a column in the time zone {zone}: "
                f"write {example} AT TIME ZONE '{zone}' (or 'UTC'), or a literal with an offset "
                "such as '2026-01-01 00:00+09:00'"
            )


def interpret_string_literal(operand: Expression, kind: Kind) -> Expression:
    """Read a string constant as a time or as bytes if the context has that kind."""
    if operand.constant is None or operand.is_null or not pa.types.is_string(operand.type):
        return operand
    if kind is Kind.TIME:
        return build_constant(parse_time(operand.constant.as_py()))
    if kind is Kind.BINARY:
        return build_constant(parse_binary(operand.constant.as_py()))
    return operand


def unify_operands(operands: Sequence[Expression]) -> list[Expression]:
    """Convert all operands to their common type."""
    for kind in dict.fromkeys(get_kind(operand.type) for operand in operands):
        operands = [interpret_string_literal(operand, kind) for operand in operands]
    common_type = find_common_type([operand.type for operand in operands])
    return [build_cast(operand, common_type) for operand in operands]


def convert_array(values: pa.Array, target: pa.DataType) -> pa.Array:
    """Convert `values`. Numbers round to the nearest target value and times round down."""
    source = values.type
    if pa.types.is_floating(target):
        # Arrow's direct conversion from decimal can be off by one unit in the last place.
        values = values.cast(pa.string()) if pa.types.is_decimal(source) else values
        result = values.cast(target, safe=False)
        if source == pa.float64() and not pc.is_inf(result).equals(pc.is_inf(values)):
            raise pa.ArrowInvalid(f"a value is out of range for {target}")
        return result
    if pa.types.is_decimal(source) and get_kind(target) is Kind.NUMBER:
        values = round_decimals(values, target.scale if pa.types.is_decimal(target) else 0)
    elif pa.types.is_floating(source) and pa.types.is_integer(target):
        values = pc.round(values)
    elif pa.types.is_floating(source) and pa.types.is_decimal(target):
        values = pc.round(values.cast(pa.float64()), target.scale, "half_towards_infinity")
    elif pa.types.is_integer(source) and pa.types.is_decimal(target):
        values = values.cast(widen_to_decimal(source))
    elif pa.types.is_timestamp(source) and get_kind(target) is Kind.TIME:
        values = values.cast(pa.timestamp(source.unit))
        if pa.types.is_timestamp(target) and get_unit(target) > get_unit(source):
            values = pc.floor_temporal(values, unit=_TEMPORAL_UNIT_NAMES[target.unit])
    elif pa.types.is_date(source) and pa.types.is_timestamp(target):
        # Only conversions between timestamps check for overflow.
        values = values.cast(pa.timestamp("ms"))
    return values.cast(target)


def round_decimals(values: pa.Array, scale: int, mode: str = "half_towards_infinity") -> pa.Array:
    """Round to `scale` fraction digits. The result has one more integer digit for the carry."""
    if scale >= values.type.scale:
        return values
    widened = values.cast(build_decimal_type(values.type.precision + 1, values.type.scale))
    return pc.round(widened, scale, round_mode=mode)
