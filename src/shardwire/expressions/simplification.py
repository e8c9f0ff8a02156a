"""Rewrites a three-valued condition as a two-valued one with as few tests as possible.

In the result, a test is false on null rows, and `Not` is the complement.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import reduce
from operator import itemgetter
from typing import Any

import pyarrow as pa

from shardwire.expressions.conditions import (
    FALSE,
    TRUE,
    And,
    ColumnTest,
    Condition,
    HasKey,
    InRanges,
    InStrings,
    IsNotNull,
    IsTrue,
    MatchesPattern,
    Not,
    Null,
    Opaque,
    Or,
    ValueRange,
)
from shardwire.expressions.data_types import get_compute_type
from shardwire.expressions.float16 import get_kernel_type, iterate_bit_ranges
from shardwire.expressions.literals import build_physical_array

# Up to this many vectorized comparisons are cheaper than one lookup per row.
MAX_UNROLLED_KEY_COUNT = 8


def is_exact(condition: Condition) -> bool:
    """Return whether the kernels alone can evaluate `condition`."""
    match condition:
        case Not(operand) | IsTrue(operand):
            return is_exact(operand)
        case And(operands) | Or(operands):
            return all(map(is_exact, operands))
        case Opaque() | MatchesPattern(ignores_case=True):
            return False
    return True


class Simplifier:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema

    def select_outcome(self, condition: Condition, outcome: bool, is_superset: bool) -> Condition:
        """Return a test for the rows on which `condition` has `outcome`.

        If `condition` is not exact, the test passes a superset or else a subset of those rows.
        """
        if isinstance(condition, InRanges) and pa.types.is_float16(
            self._schema.field(condition.column).type
        ):
            bit_ranges = unite_ranges(iterate_bit_ranges(condition.ranges))
            condition = InRanges(condition.column, bit_ranges)
        match condition:
            case Null():
                return FALSE
            case Not(operand):
                return self.select_outcome(operand, not outcome, is_superset)
            case IsTrue(operand):
                test = self.select_outcome(operand, True, is_superset == outcome)
                return test if outcome else Not(test)
            case And(operands) | Or(operands):
                terms = _flatten_tests(operands, type(condition))
                tests = [self.select_outcome(each, outcome, is_superset) for each in terms]
                is_intersection = isinstance(condition, And) == outcome
                return intersect_tests(tests) if is_intersection else self._unite_tests(tests)
            case MatchesPattern(ignores_case=True) if is_superset != outcome:
                return TRUE if is_superset else FALSE
            case Opaque():
                return TRUE if is_superset else FALSE
            case ColumnTest(column) if not outcome:
                return And((IsNotNull(column), Not(condition)))
        return condition if outcome else Not(condition)

    def build_key_test(self, columns: Sequence[int], rows: Iterable[Sequence[Any]]) -> HasKey:
        """`rows` have physical values."""
        keys = []
        for column, values in zip(columns, zip(*rows, strict=True), strict=True):
            data_type = get_compute_type(get_kernel_type(self._schema.field(column).type))
            is_boolean = pa.types.is_boolean(data_type)
            keys.append(build_physical_array(list(values), pa.uint8() if is_boolean else data_type))
        return HasKey(tuple(columns), tuple(keys))

    def _unite_tests(self, tests: Sequence[Condition]) -> Condition:
        """Merge the tests of each column, and turn many conjunctions of equalities into keys."""
        ranges: dict[int, list[ValueRange]] = defaultdict(list)
        strings: dict[int, list[bytes]] = defaultdict(list)
        keys: dict[tuple[int, ...], dict[tuple[Any, ...], Condition]] = defaultdict(dict)
        others: list[Condition] = []
        for test in _flatten_tests(tests, Or):
            if isinstance(test, InRanges):
                ranges[test.column] += test.ranges
            elif isinstance(test, InStrings):
                strings[test.column] += test.values
            elif isinstance(test, And) and not test.operands:
                return TRUE
            elif isinstance(test, And) and (key := _extract_key(test)):
                keys[tuple(key)][tuple(key.values())] = test
            else:
                others.append(test)
        others += [InRanges(column, unite_ranges(each)) for column, each in ranges.items()]
        others += [InStrings(column, tuple(each)) for column, each in strings.items()]
        for columns, rows in keys.items():
            is_unrolled = len(rows) <= MAX_UNROLLED_KEY_COUNT
            others += rows.values() if is_unrolled else [self.build_key_test(columns, rows)]
        return others[0] if len(others) == 1 else Or(tuple(others))


def intersect_tests(tests: Sequence[Condition]) -> Condition:
    ranges: dict[int, list[tuple[ValueRange, ...]]] = defaultdict(list)
    others: list[Condition] = []
    for test in _flatten_tests(tests, And):
        if isinstance(test, InRanges):
            ranges[test.column].append(test.ranges)
        else:
            others.append(test)
    others += [InRanges(column, reduce(_intersect_ranges, each)) for column, each in ranges.items()]
    return others[0] if len(others) == 1 else And(tuple(others))


def _flatten_tests(tests: Sequence[Condition], connective: type[And | Or]) -> list[Condition]:
    return [
        operand
        for test in tests
        for operand in (test.operands if isinstance(test, connective) else [test])
    ]


def _extract_key(conjunction: And) -> dict[int, Any] | None:
    """Return the values by sorted column, if the operands are equalities on distinct columns."""
    key: dict[int, Any] = {}
    for operand in conjunction.operands:
        match operand:
            case InRanges(column, ((low, high),)) if low == high:
                key[column] = low
            case InStrings(column, (value,)):
                key[column] = value
    return dict(sorted(key.items())) if len(key) == len(conjunction.operands) else None


def unite_ranges(ranges: Iterable[ValueRange]) -> tuple[ValueRange, ...]:
    union: list[ValueRange] = []
    for low, high in sorted(ranges):
        if union and low <= union[-1][1]:
            union[-1] = union[-1][0], max(union[-1][1], high)
        else:
            union.append((low, high))
    return tuple(union)


def _intersect_ranges(
    left: tuple[ValueRange, ...], right: tuple[ValueRange, ...]
) -> tuple[ValueRange, ...]:
    intersection = []
    for low, high in left:
        index = bisect_left(right, low, key=itemgetter(1))
        while index < len(right) and right[index][0] <= high:
            intersection.append((max(low, right[index][0]), min(high, right[index][1])))
            index += 1
    return tuple(intersection)
