"""Describes comparisons of a bare column with physical constants as conditions."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, Concatenate, ParamSpec

import numpy as np
import pyarrow as pa

from shardwire.encoding import Value
from shardwire.encoding.bits import INT64_MAX
from shardwire.encoding.filtering.patterns import MAX_STATE_BITS, count_state_bits
from shardwire.expressions.conditions import (
    OPAQUE,
    Condition,
    InRanges,
    InStrings,
    MatchesPattern,
    Not,
    SortsBefore,
)
from shardwire.expressions.data_types import get_storage_range
from shardwire.expressions.expression import Expression

Parameters = ParamSpec("Parameters")


def attach_test(
    predicate: Expression,
    operand: Expression,
    build_test: Callable[Concatenate[int, Parameters], Condition],
    *args: Parameters.args,
    **kwargs: Parameters.kwargs,
) -> Expression:
    """Give `predicate` its condition if `operand` is a bare column."""
    if operand.column_index is None:
        return predicate
    return replace(predicate, condition=build_test(operand.column_index, *args, **kwargs))


def build_uniform_test(column: int, outcome: bool) -> Condition:
    """Return the test that has `outcome` for every number."""
    return Not(InRanges(column, ())) if outcome else InRanges(column, ())


def build_comparison_test(
    column: int, name: str, bound: Value, data_type: pa.DataType
) -> Condition:
    """`name` is that of an Arrow function, and `bound` is a value of `data_type` other than NaN."""
    assert bound is not None
    if name in ("equal", "not_equal"):
        test = build_membership_test(column, [bound], data_type)
        return test if name == "equal" else Not(test)
    is_upper_bound, is_strict = name.startswith("less"), not name.endswith("equal")
    if isinstance(bound, bytes):
        test = SortsBefore(column, bound if is_upper_bound == is_strict else bound + b"\0")
        return test if is_upper_bound else Not(test)
    if _may_saturate([bound], data_type):
        return OPAQUE
    is_float = pa.types.is_floating(data_type)
    minimum, maximum = (-math.inf, math.inf) if is_float else get_storage_range(data_type)
    if pa.types.is_boolean(data_type):
        minimum, maximum = 0, 1
    limit = minimum if is_upper_bound else maximum
    if is_strict and bound == limit:
        return build_uniform_test(column, False)
    if is_strict and is_float:
        with np.errstate(over="ignore", under="ignore"):
            bound = float(np.nextafter(*np.array([bound, limit], f"f{data_type.byte_width}")))
    elif is_strict:
        bound += -1 if is_upper_bound else 1
    return InRanges(column, ((limit, bound) if is_upper_bound else (bound, limit),))


def build_membership_test(column: int, members: Sequence[Any], data_type: pa.DataType) -> Condition:
    if members and isinstance(members[0], bytes):
        return InStrings(column, tuple(members))
    if _may_saturate(members, data_type):
        return OPAQUE
    return InRanges(column, tuple((member, member) for member in sorted(set(members))))


def build_pattern_test(
    column: int, segments: Sequence[Sequence[str | None]], ignores_case: bool = False
) -> Condition:
    """`segments` are the characters between `%` wildcards, with None for each `_` wildcard."""
    encoded = tuple(
        tuple(None if text is None else text.encode() for text in segment) for segment in segments
    )
    is_ascii = all(text.isascii() for segment in encoded for text in segment if text)
    if count_state_bits(encoded) > MAX_STATE_BITS or (ignores_case and not is_ascii):
        return OPAQUE
    return MatchesPattern(column, encoded, ignores_case)


def _may_saturate(values: Sequence[float], data_type: pa.DataType) -> bool:
    """Return whether the kernel's 64-bit ordinals cannot tell a value from its neighbours."""
    return pa.types.is_decimal(data_type) and any(abs(value) >= INT64_MAX for value in values)
