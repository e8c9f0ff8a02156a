"""The table of scalar functions, and the functions on numbers and times."""

from collections.abc import Callable
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from shardwire.expressions import strings
from shardwire.expressions.arithmetic import promote_number
from shardwire.expressions.casts import build_cast, coerce_operand, round_decimals
from shardwire.expressions.comparisons import build_comparison
from shardwire.expressions.data_types import OperandError, build_decimal_type, widen_to_decimal
from shardwire.expressions.expression import Expression, build_call, build_null, reuse_operand
from shardwire.expressions.logic import build_case, build_coalesce

_TIME_UNITS = ("year", "quarter", "month", "week", "day", "hour", "minute", "second")


def build_time_part(unit: str, operand: Expression) -> Expression:
    function = pc.iso_week if _check_time_unit(unit) == "week" else getattr(pc, unit.lower())
    return build_call(function, pa.int64(), _convert_to_utc(operand))


def build_time_truncation(unit: str, operand: Expression) -> Expression:
    time = _convert_to_utc(operand)
    result = build_call(partial(pc.floor_temporal, unit=_check_time_unit(unit)), time.type, time)
    return build_cast(result, operand.type) if pa.types.is_timestamp(operand.type) else result


def _check_time_unit(unit: str) -> str:
    if unit.lower() not in _TIME_UNITS:
        raise OperandError(f"time unit {unit!r} is not supported; use {', '.join(_TIME_UNITS)}")
    return unit.lower()


def _convert_to_utc(operand: Expression) -> Expression:
    unit = operand.type.unit if pa.types.is_timestamp(operand.type) else "us"
    return coerce_operand(operand, pa.timestamp(unit))


def _build_abs(operand: Expression) -> Expression:
    operand = promote_number(operand)
    return build_call(pc.abs_checked, operand.type, operand)


def _build_rounding(mode: str, operand: Expression, digits: Expression | None = None) -> Expression:
    operand = promote_number(operand)
    scale = 0 if digits is None else strings.get_integer_constant(digits, -18, 38)
    if not pa.types.is_decimal(operand.type):
        return build_call(partial(pc.round, ndigits=scale, round_mode=mode), operand.type, operand)
    source = widen_to_decimal(operand.type)
    source = build_decimal_type(max(source.precision, source.scale - scale), source.scale)
    result_type = build_decimal_type(source.precision + 1, min(max(scale, 0), source.scale))
    return build_call(
        lambda values: round_decimals(values, scale, mode).cast(result_type),
        result_type,
        build_cast(operand, source),
    )


def _build_float_call(
    function: Callable[..., pa.Array], result_type: pa.DataType, *operands: Expression
) -> Expression:
    floats = [coerce_operand(operand, pa.float64()) for operand in operands]
    return build_call(function, result_type, *floats)


@reuse_operand
def _build_nullif(operand: Expression, other: Expression) -> Expression:
    is_equal = build_comparison("equal", operand, other)
    return build_case([is_equal], [build_null(operand.type), operand])


_UNARY = ("this",)
_BINARY = ("this", "expression")

# Each function's builder, and the syntax tree arguments that are its operands.
FUNCTIONS: dict[type[exp.Expr], tuple[Callable[..., Expression], tuple[str, ...]]] = {
    exp.Abs: (_build_abs, _UNARY),
    exp.Round: (partial(_build_rounding, "half_towards_infinity"), ("this", "decimals")),
    exp.Floor: (partial(_build_rounding, "down"), _UNARY),
    exp.Ceil: (partial(_build_rounding, "up"), _UNARY),
    exp.Sqrt: (partial(_build_float_call, pc.sqrt, pa.float64()), _UNARY),
    exp.Ln: (partial(_build_float_call, pc.ln, pa.float64()), _UNARY),
    exp.Exp: (partial(_build_float_call, pc.exp, pa.float64()), _UNARY),
    exp.Pow: (partial(_build_float_call, pc.power, pa.float64()), _BINARY),
    exp.IsNan: (partial(_build_float_call, pc.is_nan, pa.bool_()), _UNARY),
    exp.IsInf: (partial(_build_float_call, pc.is_inf, pa.bool_()), _UNARY),
    exp.Coalesce: (build_coalesce, ("this", "expressions")),
    exp.Nullif: (_build_nullif, _BINARY),
    exp.Lower: (partial(strings.build_string_transform, pc.utf8_lower), _UNARY),
    exp.Upper: (partial(strings.build_string_transform, pc.utf8_upper), _UNARY),
    exp.Trim: (
        partial(strings.build_string_transform, partial(pc.utf8_trim, characters=" ")),
        _UNARY,
    ),
    exp.Length: (strings.build_length, _UNARY),
    exp.Substring: (strings.build_substring, ("this", "start", "length")),
    exp.StartsWith: (partial(strings.build_string_search, pc.starts_with), _BINARY),
    exp.EndsWith: (partial(strings.build_string_search, pc.ends_with), _BINARY),
    exp.Contains: (partial(strings.build_string_search, pc.match_substring), _BINARY),
}
