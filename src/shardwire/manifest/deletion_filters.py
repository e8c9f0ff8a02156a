"""Deletion filters, which take the place of deletion vectors that a full node cannot store.

A filter is a block of one binary value: the conditions of one or more deletes, which every reader
evaluates again until compaction. Invariants:

- A condition reads its own extent's blocks, so a change of any column first replaces the filter
  with a vector.
- A filter is stored only if its evaluation has reproduced the vector, and it has that vector's
  checksum. So a reader gets the same rows, or an error.
- Stores and backups keep filters across releases and hosts. So a condition uses only operations
  with exact definitions, and no time zone rules, Unicode tables or approximated functions.
"""

from collections.abc import Callable
from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray
from sqlglot import exp

from shardwire.encoding import Block, Selections, decode_column, encode_column
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.encoding.layout import KIND, STRING, read_header
from shardwire.encoding.tables import build_table
from shardwire.errors import CorruptDataError
from shardwire.expressions import Filter
from shardwire.expressions.filters import list_selected_rows
from shardwire.expressions.parsing import parse_sql
from shardwire.limits import MAX_FILTER_LENGTH
from shardwire.model.leaves import list_leaf_types
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.system.checksum import compute_checksum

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
    where: str
    # The columns that `where` reads, as they were named and typed then, and their block indices.
    schema: bytes
    column_indices: tuple[int, ...]


class DeletionFilter(Struct, frozen=True, array_like=True):
    conditions: tuple[Condition, ...]
    # Of all deleted rows, as a bitmap.
    checksum: int

    @property
    def column_indices(self) -> list[int]:
        return sorted({index for each in self.conditions for index in each.column_indices})

    def encode(self) -> Block:
        return encode_column(pa.array([msgspec.msgpack.encode(self)], pa.binary()))

    def mark_rows(self, is_deleted: NDArray[np.bool_], get_block: Callable[[int], Block]) -> None:
        """Add to `is_deleted`, which has the rows that were deleted before the first condition."""
        row_count = len(is_deleted)
        for condition in self.conditions:
            # A condition can be undefined on the rows that were deleted before it.
            bitmap = build_bitmap(np.flatnonzero(~is_deleted).astype(np.int32), row_count)
            live_rows = Selections(bitmap, np.array([0]), np.array([row_count]))
            table = build_table([list(map(get_block, condition.column_indices))])
            selections, _ = _compile_condition(condition).select_batch(table, live_rows)
            rows = list_selected_rows(selections, 0)
            is_deleted[slice(None) if rows is None else rows] = True
        if compute_row_checksum(is_deleted) != self.checksum:
            texts = [condition.where for condition in self.conditions]
            raise CorruptDataError(f"the conditions {texts} no longer select the deleted rows")


def describe_condition(where: str, row_filter: Filter, schema: pa.Schema) -> Condition | None:
    """Return None if another host or release might select other rows."""
    fields = [schema.field(index) for index in row_filter.column_indices]
    types = (leaf for field in fields for leaf in list_leaf_types(field.type))
    if any(pa.types.is_timestamp(each) and each.tz not in (None, "UTC") for each in types):
        return None
    nodes = parse_sql(where, "filter", MAX_FILTER_LENGTH).walk()
    if not _REPRODUCIBLE_NODES.issuperset(map(type, nodes)):
        return None
    columns = pa.schema(field.remove_metadata() for field in fields)
    return Condition(where, serialize_schema(columns), tuple(row_filter.column_indices))


def decode_deletion_filter(block: Block) -> DeletionFilter | None:
    """Return None if `block` is a deletion vector."""
    if read_header(block)[KIND] != STRING:
        return None
    return msgspec.msgpack.decode(decode_column(block, pa.binary())[0].as_py(), type=DeletionFilter)


def compute_row_checksum(is_deleted: NDArray[np.bool_]) -> int:
    return compute_checksum(np.packbits(is_deleted))


# Unlike compile_filter, this never waits for another thread, so streams can call it.
@lru_cache(256)
def _compile_condition(condition: Condition) -> Filter:
    node = parse_sql(condition.where, "filter", MAX_FILTER_LENGTH)
    return Filter(node, deserialize_schema(condition.schema))
