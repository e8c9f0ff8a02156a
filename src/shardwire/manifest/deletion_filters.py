"""Deletion filters, which take the place of deletion vectors that a full node cannot store.

A filter is a block of one binary value: the conditions of one or more deletes, which every reader
evaluates again until compaction. Invariants:

- A condition reads its own extent's blocks, so a change of any column first replaces the filter
  with a vector.
- A filter is stored only if its evaluation has reproduced the vector, and it has that vector's
  checksum. So a reader gets the same rows, or an error.
- Stores and backups keep filters across releases and hosts. So a condition uses only operations
  with exact definitions, and no time zone rules, Unicode tables or approximated functions. A set
  of one column's values takes the place of the others, and of keys.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray
from sqlglot import exp

from shardwire.encoding import Block, Indices, Selections, decode_column, encode_column
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.encoding.layout import KIND, STRING, read_header
from shardwire.encoding.tables import build_table
from shardwire.errors import CorruptDataError
from shardwire.expressions import Filter
from shardwire.expressions.filters import list_selected_rows
from shardwire.expressions.parsing import parse_sql
from shardwire.limits import MAX_FILTER_LENGTH
from shardwire.manifest.value_sets import ValueSet, describe_value_set
from shardwire.model.leaves import list_leaf_types
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.system.checksum import compute_checksum

# Every extent would store a longer text, and every reader compile it.
_MAX_TEXT_LENGTH = 4096
_REPRODUCIBLE_NODES = frozenset(
    [
        *(exp.Column, exp.Identifier, exp.Dot, exp.Bracket, exp.Literal, exp.Boolean, exp.Null),
        *(exp.Paren, exp.And, exp.Or, exp.Not, exp.Case, exp.If, exp.Coalesce, exp.Nullif),
        *(exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE, exp.NullSafeEQ, exp.NullSafeNEQ),
        *(exp.Between, exp.In, exp.Is, exp.IsNan, exp.IsInf, exp.Greatest, exp.Least),
        *(exp.Add, exp.Sub, exp.Mul, exp.Div, exp.IntDiv, exp.Mod, exp.Neg),
        *(exp.Abs, exp.Floor, exp.Ceil, exp.Round, exp.Sqrt),
        *(exp.Cast, exp.DataType, exp.DataTypeParam, exp.Date),
        *(exp.Year, exp.Quarter, exp.Month, exp.Week, exp.Day, exp.Hour, exp.Minute, exp.Second),
        *(exp.DayOfWeek, exp.DayOfWeekIso, exp.DayOfYear),
        *(exp.Like, exp.Escape, exp.StartsWith, exp.EndsWith, exp.Contains),
        *(exp.DPipe, exp.Length, exp.Substring, exp.Trim),
        # The functions that have no node type: `hash`, and those of lists.
        exp.Anonymous,
    ]
)


class Condition(Struct, frozen=True, array_like=True):
    # Empty if `value_set` alone selects the rows.
    where: str
    # The columns that `where` reads, as they were named and typed then, and their block indices.
    schema: bytes
    column_indices: tuple[int, ...]
    value_set: ValueSet | None = None

    def find_rows(self, is_live: NDArray[np.bool_], get_block: Callable[[int], Block]) -> Indices:
        """`where` can be undefined on the rows that are not live, or not in `value_set`."""
        if self.value_set is not None:
            is_live = is_live & self.value_set.find_rows(get_block(self.value_set.column_index))
        candidates, row_count = np.flatnonzero(is_live).astype(np.int32), len(is_live)
        if not self.where:
            return candidates
        bitmap = build_bitmap(candidates, row_count)
        selections, _ = _compile_filter(self.where, self.schema).select_batch(
            build_table([list(map(get_block, self.column_indices))]),
            Selections(bitmap, np.array([0]), np.array([row_count])),
        )
        rows = list_selected_rows(selections, 0)
        return candidates if rows is None else rows


class DeletionFilter(Struct, frozen=True, array_like=True):
    conditions: tuple[Condition, ...]
    # Of all deleted rows, as a bitmap.
    checksum: int

    @property
    def column_indices(self) -> list[int]:
        indices = {each.value_set.column_index for each in self.conditions if each.value_set}
        return sorted(indices.union(*(each.column_indices for each in self.conditions)))

    def encode(self) -> Block:
        return encode_column(pa.array([msgspec.msgpack.encode(self)], pa.binary()))

    def mark_rows(self, is_deleted: NDArray[np.bool_], get_block: Callable[[int], Block]) -> None:
        """Add to `is_deleted`, which has the rows that were deleted before the first condition."""
        for condition in self.conditions:
            is_deleted[condition.find_rows(~is_deleted, get_block)] = True
        if compute_row_checksum(is_deleted) != self.checksum:
            texts = [condition.where for condition in self.conditions]
            raise CorruptDataError(f"the conditions {texts} no longer select the deleted rows")


def describe_condition(
    where: str | None, row_filter: Filter | None, schema: pa.Schema, key_indices: Sequence[int] = ()
) -> Condition | None:
    """Describe a delete, or return None. `row_filter` is `where` alone, without the keys."""
    condition, value_indices = Condition("", b"", ()), set(key_indices)
    if where and row_filter and (indices := tuple(row_filter.column_indices)):
        columns = pa.schema(schema.field(index).remove_metadata() for index in indices)
        if _is_reproducible(where, columns):
            condition = Condition(where, serialize_schema(columns), indices)
        else:
            value_indices.update(indices)
    if len(value_indices) == 1 and (value_set := describe_value_set(schema, *value_indices)):
        return replace(condition, value_set=value_set)
    return condition if condition.where and not value_indices else None


def _is_reproducible(where: str, columns: pa.Schema) -> bool:
    types = (leaf for data_type in columns.types for leaf in list_leaf_types(data_type))
    if len(where) > _MAX_TEXT_LENGTH or any(
        pa.types.is_timestamp(each) and each.tz not in (None, "UTC") for each in types
    ):
        return False
    nodes = parse_sql(where, "filter", MAX_FILTER_LENGTH).walk()
    return _REPRODUCIBLE_NODES.issuperset(map(type, nodes))


def decode_deletion_filter(block: Block) -> DeletionFilter | None:
    """Return None if `block` is a deletion vector."""
    if read_header(block)[KIND] != STRING:
        return None
    return msgspec.msgpack.decode(decode_column(block, pa.binary())[0].as_py(), type=DeletionFilter)


def compute_row_checksum(is_deleted: NDArray[np.bool_]) -> int:
    return compute_checksum(np.packbits(is_deleted))


# Unlike compile_filter, this never waits for another thread, so streams can call it.
@lru_cache(256)
def _compile_filter(where: str, schema: bytes) -> Filter:
    return Filter(parse_sql(where, "filter", MAX_FILTER_LENGTH), deserialize_schema(schema))
