"""The structure of a boolean expression, as far as the filter kernels can evaluate it."""

from __future__ import annotations

from dataclasses import dataclass

import pyarrow as pa

# Inclusive bounds on physical values.
ValueRange = tuple[float, float]


@dataclass(frozen=True, slots=True, eq=False)
class ColumnTest:
    """A test that is NULL where its column is."""

    column: int


@dataclass(frozen=True, slots=True, eq=False)
class InRanges(ColumnTest):
    # Sorted and disjoint.
    ranges: tuple[ValueRange, ...]


@dataclass(frozen=True, slots=True, eq=False)
class InStrings(ColumnTest):
    values: tuple[bytes, ...]


@dataclass(frozen=True, slots=True, eq=False)
class SortsBefore(ColumnTest):
    bound: bytes


@dataclass(frozen=True, slots=True, eq=False)
class MatchesPattern(ColumnTest):
    # The text between `%` wildcards, with None for each `_` wildcard.
    segments: tuple[tuple[bytes | None, ...], ...]
    # The kernel folds only ASCII, and leaves other strings to Arrow.
    ignores_case: bool = False


@dataclass(frozen=True, slots=True, eq=False)
class IsNotNull:
    column: int


@dataclass(frozen=True, slots=True, eq=False)
class HasKey:
    """Whether a row equals a row of `keys`, which have the columns' types and no null or NaN."""

    columns: tuple[int, ...]
    keys: tuple[pa.Array, ...]


@dataclass(frozen=True, slots=True, eq=False)
class InRows:
    rows: range


@dataclass(frozen=True, slots=True, eq=False)
class InSample:
    fraction: float
    seed: int


@dataclass(frozen=True, slots=True, eq=False)
class Not:
    operand: Condition


@dataclass(frozen=True, slots=True, eq=False)
class IsTrue:
    operand: Condition


@dataclass(frozen=True, slots=True, eq=False)
class And:
    operands: tuple[Condition, ...]


@dataclass(frozen=True, slots=True, eq=False)
class Or:
    operands: tuple[Condition, ...]


class Null:
    """The constant NULL."""


class Opaque:
    """An expression that only Arrow can evaluate."""


Condition = (
    ColumnTest | IsNotNull | HasKey | InRows | InSample | Not | IsTrue | And | Or | Null | Opaque
)
TRUE, FALSE, NULL, OPAQUE = And(()), Or(()), Null(), Opaque()
