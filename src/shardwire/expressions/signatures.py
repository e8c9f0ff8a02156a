"""The functions that the grammar accepts, and the node that a call of each becomes."""

import re
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from sqlglot import exp

from shardwire.errors import InvalidRequestError

_INTERVAL_PATTERN = re.compile(r"\s*+(?P<count>[+-]?[0-9.]++)\s*+(?P<unit>[A-Za-z]++)?\s*+")


class Signature(NamedTuple):
    build_node: Callable[..., exp.Expr]
    # The keyword of build_node for each argument. "expressions" takes all that are left.
    keys: tuple[str, ...] = ("this",)
    min_count: int = 1


def build_time_part(unit: str, time: exp.Expr) -> exp.Expr:
    if unit.lower() in ("dow", "dayofweek"):
        return exp.DayOfWeek(this=time, zero_based=True)
    return exp.Extract(this=exp.Var(this=unit.upper()), expression=time)


def split_interval(text: str) -> tuple[str, str | None]:
    """Return the count, and the unit if there is one. The compiler explains any other text."""
    match = _INTERVAL_PATTERN.fullmatch(text)
    return (match["count"], match["unit"]) if match else (text, "")


def build_interval(count: str, unit: str | None) -> exp.Expr:
    unit_node = exp.var(unit.upper()) if unit else None
    return exp.Interval(this=exp.Literal.string(count), unit=unit_node)


def _require_unit(function: str, unit: exp.Expr, time: exp.Expr | None) -> exp.Expr:
    if not unit.is_string or time is None:
        raise InvalidRequestError(f"{function} needs a unit in single quotes and a time")
    return unit


def _build_date_part(this: exp.Expr, expression: exp.Expr | None = None) -> exp.Expr:
    return exp.Extract(this=_require_unit("date_part", this, expression), expression=expression)


def _build_date_trunc(this: exp.Expr, expression: exp.Expr | None = None) -> exp.Expr:
    unit = exp.Var(this=_require_unit("date_trunc", this, expression).name.upper())
    return exp.TimestampTrunc(this=expression, unit=unit)


def _build_time_bucket(width: exp.Expr, **operands: exp.Expr) -> exp.Expr:
    if width.is_string:
        width = build_interval(*split_interval(width.name))
    return exp.Anonymous(this="time_bucket", expressions=[width, *operands.values()])


def _build_list_function(name: str, **operands: exp.Expr) -> exp.Expr:
    return exp.Anonymous(this=name, expressions=list(operands.values()))


def _build_remainder(**operands: exp.Expr) -> exp.Expr:
    """The node is printed as an operator, so compound operands need parentheses."""
    return exp.Mod(
        **{
            key: exp.Paren(this=node) if isinstance(node, exp.Binary) else node
            for key, node in operands.items()
        }
    )


_BINARY = (("this", "expression"), 2)
_VARIADIC = ("this", "expressions")
SIGNATURES = {
    name: signature
    for names, signature in {
        "NOW CURRENT_TIMESTAMP": Signature(exp.CurrentTimestamp, (), 0),
        "TODAY CURRENT_DATE": Signature(exp.CurrentDate, (), 0),
        "ABS": Signature(exp.Abs),
        "ROUND": Signature(exp.Round, ("this", "decimals")),
        "FLOOR": Signature(exp.Floor),
        "CEIL CEILING": Signature(exp.Ceil),
        "SQRT": Signature(exp.Sqrt),
        "LN": Signature(exp.Ln),
        "EXP": Signature(exp.Exp),
        "POW POWER": Signature(exp.Pow, *_BINARY),
        "MOD": Signature(_build_remainder, *_BINARY),
        "ISNAN": Signature(exp.IsNan),
        "ISINF": Signature(exp.IsInf),
        "COALESCE": Signature(exp.Coalesce, _VARIADIC),
        "IFNULL": Signature(
            lambda this, expression: exp.Coalesce(this=this, expressions=[expression]), *_BINARY
        ),
        "NULLIF": Signature(exp.Nullif, *_BINARY),
        "GREATEST": Signature(partial(exp.Greatest, ignore_nulls=True), _VARIADIC),
        "LEAST": Signature(partial(exp.Least, ignore_nulls=True), _VARIADIC),
        "HASH": Signature(partial(exp.Anonymous, this="hash"), ("expressions",)),
        "LOWER": Signature(exp.Lower),
        "UPPER": Signature(exp.Upper),
        "TRIM": Signature(exp.Trim),
        "LENGTH LEN CHAR_LENGTH": Signature(exp.Length),
        "LIST_CONTAINS": Signature(partial(_build_list_function, "list_contains"), *_BINARY),
        "LIST_MIN": Signature(partial(_build_list_function, "list_min")),
        "LIST_MAX": Signature(partial(_build_list_function, "list_max")),
        "LIST_SUM": Signature(partial(_build_list_function, "list_sum")),
        "SUBSTRING SUBSTR": Signature(exp.Substring, ("this", "start", "length"), 2),
        "STARTS_WITH": Signature(exp.StartsWith, *_BINARY),
        "ENDS_WITH": Signature(exp.EndsWith, *_BINARY),
        "CONTAINS": Signature(exp.Contains, *_BINARY),
        "REGEXP_MATCHES": Signature(exp.RegexpLike, ("this", "expression", "flag"), 2),
        "YEAR": Signature(exp.Year),
        "QUARTER": Signature(exp.Quarter),
        "MONTH": Signature(exp.Month),
        "WEEK": Signature(exp.Week),
        "DAY": Signature(exp.Day),
        "HOUR": Signature(exp.Hour),
        "MINUTE": Signature(exp.Minute),
        "SECOND": Signature(exp.Second),
        "DAYOFYEAR": Signature(exp.DayOfYear),
        "DAYOFWEEK WEEKDAY": Signature(partial(exp.DayOfWeek, zero_based=True)),
        "ISODOW": Signature(exp.DayOfWeekIso),
        "EPOCH": Signature(exp.TimeToUnix),
        "DATE": Signature(exp.Date),
        "DATE_PART DATEPART": Signature(_build_date_part, ("this", "expression")),
        "DATE_TRUNC DATETRUNC": Signature(_build_date_trunc, ("this", "expression")),
        "TIME_BUCKET": Signature(_build_time_bucket, ("width", "time", "alignment"), 2),
        "COUNT": Signature(exp.Count, min_count=0),
        "COUNT_IF COUNTIF": Signature(exp.CountIf),
        "SUM": Signature(exp.Sum),
        "AVG": Signature(exp.Avg),
        "MIN": Signature(exp.Min),
        "MAX": Signature(exp.Max),
        "STDDEV": Signature(exp.Stddev),
        "STDDEV_SAMP": Signature(exp.StddevSamp),
        "STDDEV_POP": Signature(exp.StddevPop),
        "VARIANCE VAR_SAMP": Signature(exp.Variance),
        "VAR_POP": Signature(exp.VariancePop),
        "ARG_MIN ARGMIN MIN_BY": Signature(exp.ArgMin, *_BINARY),
        "ARG_MAX ARGMAX MAX_BY": Signature(exp.ArgMax, *_BINARY),
        "APPROX_COUNT_DISTINCT": Signature(exp.ApproxDistinct),
        "APPROX_QUANTILE": Signature(exp.ApproxQuantile, ("this", "quantile"), 2),
    }.items()
    for name in names.split()
}


def build_function_node(name: str, arguments: list[exp.Expr]) -> exp.Expr:
    build_node, keys, min_count = SIGNATURES[name]
    is_variadic, count = "expressions" in keys, len(arguments)
    if count < min_count or (count > len(keys) and not is_variadic):
        bound = f"at least {min_count}" if count < min_count else f"at most {len(keys)}"
        raise InvalidRequestError(
            f"function {name.lower()} is not supported with {count} arguments; it takes {bound}"
        )
    values: dict[str, object] = dict(zip(keys, arguments, strict=False))
    if is_variadic:
        values["expressions"] = arguments[len(keys) - 1 :]
    return build_node(**values)
