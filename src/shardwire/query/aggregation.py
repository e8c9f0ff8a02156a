"""Grouped aggregation in mergeable states, computed by Acero.

A state table has the group keys, one column per count(DISTINCT) argument, and the accumulators.
A row carries either accumulator values or one distinct value, and is null elsewhere. Merging is
therefore one GROUP BY, and several distinct counts take additive, not multiplicative, space.
"""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.acero  # Table.group_by would import this during the first query.
import pyarrow.compute as pc
from sqlglot import exp

from shardwire.expressions.arithmetic import build_arithmetic
from shardwire.expressions.casts import build_cast
from shardwire.expressions.compiler import Compiler
from shardwire.expressions.data_types import (
    MAX_DECIMAL128_PRECISION,
    MAX_DECIMAL_PRECISION,
    Kind,
    OperandError,
    view_physical_values,
)
from shardwire.expressions.expression import Expression, build_column, require_kind
from shardwire.expressions.parsing import check_arguments
from shardwire.expressions.rows import Rows

# Arrow's sums wrap around, so a sum's type leaves this many digits for the row count.
_ROW_COUNT_DIGITS = 14
_INTEGER_SUM_TYPE = pa.decimal128(MAX_DECIMAL128_PRECISION, 0)
_MERGE_FUNCTIONS = {"count_all": "sum", "count": "sum", "sum": "sum", "min": "min", "max": "max"}
# The input column and Acero function of each output column.
_Aggregates = dict[str, tuple[str | list[str], str]]


@dataclass(frozen=True)
class _StateColumn:
    name: str
    # The Acero function, or None for a group key.
    function: str | None
    argument: Expression | None
    type: pa.DataType


class Aggregation(Compiler):
    """Compiles expressions over groups, and computes the groups that they need."""

    def __init__(self, schema: pa.Schema, group_keys: list[exp.Expr]) -> None:
        super().__init__(schema)
        self._row_compiler = Compiler(schema)
        self._columns: list[_StateColumn] = []
        self._indices: dict[tuple[str | None, exp.Expr | None], int] = {}
        for key in group_keys:
            self._add_column(None, key)
        self._key_names = [column.name for column in self._columns]

    @property
    def needs_only_row_count(self) -> bool:
        return all(column.function == "count_all" for column in self._columns)

    def is_integer_sum(self, expression: Expression) -> bool:
        if expression.column_index is None:
            return False
        column = self._columns[expression.column_index]
        is_integer = column.argument is not None and pa.types.is_integer(column.argument.type)
        return is_integer and column.function == "sum"

    def build_state_schema(self) -> pa.Schema:
        """Call this after the last expression is compiled."""
        if not self._columns:
            # Without a column, the single group would have no row.
            self._add_column("count_all", None)
        return pa.schema([(column.name, column.type) for column in self._columns])

    def compute_state(self, rows: Rows) -> pa.Table:
        if not self._key_names and not self._list_distinct_names():
            # Scalar kernels have a fraction of the fixed cost of an Acero plan.
            return pa.table({column.name: _reduce_rows(column, rows) for column in self._columns})
        inputs = {}
        for column in self._columns:
            if column.argument is not None:
                inputs[column.name] = _prepare_input(column.function, column.argument, rows)
        table = pa.table(inputs)
        aggregates: _Aggregates = {
            column.name: (column.name if column.argument else [], column.function)
            for column in self._columns
            if column.function in _MERGE_FUNCTIONS
        }
        parts = [self._group_rows(table, [name], {}) for name in self._list_distinct_names()]
        if aggregates or not parts:
            parts.append(self._group_rows(table, [], aggregates))
        return pa.concat_tables(parts)

    def merge_states(self, states: pa.Table) -> pa.Table:
        return self._group_rows(states, self._list_distinct_names(), self._get_merge_aggregates())

    def compute_groups(self, states: pa.Table) -> Rows:
        """Return one row per group, on which the compiled expressions are evaluated."""
        aggregates = self._get_merge_aggregates()
        aggregates |= {name: (name, "count_distinct") for name in self._list_distinct_names()}
        groups = _run_group_by(states, self._key_names, aggregates)

        def load_column(index: int) -> pa.Array:
            column = self._columns[index]
            values = groups[column.name].combine_chunks()
            is_count = column.function in ("count_all", "count", "count_distinct")
            return values.fill_null(0) if is_count else values

        return Rows(groups.num_rows, load_column)

    def _build_expression(self, node: exp.Expr) -> Expression:
        if (None, node) in self._indices and not isinstance(node, exp.Literal):
            return self._add_column(None, node)
        if isinstance(node, exp.Column):
            raise OperandError("a column must be in GROUP BY or inside an aggregate function")
        if not isinstance(node, exp.Count | exp.Sum | exp.Min | exp.Max | exp.Avg):
            return super()._build_expression(node)
        check_arguments(node, "this", "big_int")
        argument = node.this
        if isinstance(argument, exp.Distinct):
            if not isinstance(node, exp.Count) or len(argument.expressions) != 1:
                raise OperandError("DISTINCT is not supported, other than in count of one argument")
            return self._add_column("count_distinct", argument.expressions[0])
        if isinstance(node, exp.Count) and (argument is None or argument == exp.Star()):
            return self._add_column("count_all", None)
        if isinstance(node, exp.Avg):
            total, count = self._add_column("sum", argument), self._add_column("count", argument)
            return build_arithmetic("/", total, count)
        return self._add_column(node.key, argument)

    def _add_column(self, function: str | None, node: exp.Expr | None) -> Expression:
        index = self._indices.setdefault((function, node), len(self._columns))
        if index == len(self._columns):
            argument = None if node is None else self._row_compiler.compile_node(node)
            if argument is None or function == "count":
                state_type = pa.int64()
            elif function == "sum":
                argument, state_type = _plan_sum(argument)
            else:
                # Arrow has no minimum or maximum of durations.
                state_type = pa.int64() if pa.types.is_duration(argument.type) else argument.type
            self._columns.append(_StateColumn(f"c{index}", function, argument, state_type))
        column = self._columns[index]
        if function in ("count", "count_distinct") or column.argument is None:
            return build_column(index, pa.int64())
        if pa.types.is_duration(result_type := column.argument.type):
            return Expression(result_type, lambda rows: rows.get_column(index).view(result_type))
        return build_column(index, column.type)

    def _list_distinct_names(self) -> list[str]:
        return [column.name for column in self._columns if column.function == "count_distinct"]

    def _get_merge_aggregates(self) -> _Aggregates:
        return {
            column.name: (column.name, _MERGE_FUNCTIONS[column.function])
            for column in self._columns
            if column.function in _MERGE_FUNCTIONS
        }

    def _group_rows(
        self, table: pa.Table, distinct_names: list[str], aggregates: _Aggregates
    ) -> pa.Table:
        """Group by the keys and `distinct_names`, and return a state table."""
        groups = _run_group_by(table, self._key_names + distinct_names, aggregates)
        names = set(groups.column_names)
        columns = {}
        for column in self._columns:
            if column.name not in names:
                columns[column.name] = pa.nulls(groups.num_rows, column.type)
            else:
                values = groups[column.name]
                columns[column.name] = (
                    values if values.type == column.type else values.cast(column.type)
                )
        return pa.table(columns)


def normalize_key(values: pa.Array) -> pa.Array:
    """Give both zeros, and all NaNs, one bit pattern, because Acero groups by bits."""
    if not pa.types.is_floating(values.type):
        return values
    nan, zero = pa.scalar(math.nan, values.type), pa.scalar(0.0, values.type)
    return pc.if_else(pc.is_nan(values), nan, pc.add(values, zero))


def _run_group_by(table: pa.Table, keys: list[str], aggregates: _Aggregates) -> pa.Table:
    groups = table.group_by(keys, use_threads=False).aggregate(list(aggregates.values()))
    return groups.rename_columns([*keys, *aggregates])


def _plan_sum(argument: Expression) -> tuple[Expression, pa.DataType]:
    """Return the values to add and the type of their sum."""
    if argument.type in (pa.bool_(), pa.null()):
        argument = build_cast(argument, pa.int8())
    require_kind(argument, Kind.NUMBER)
    if pa.types.is_floating(argument.type):
        return argument, pa.float64()
    if pa.types.is_integer(argument.type):
        return argument, _INTEGER_SUM_TYPE
    build_type, precision = pa.decimal128, MAX_DECIMAL128_PRECISION
    if argument.type.precision + _ROW_COUNT_DIGITS > precision:
        build_type, precision = pa.decimal256, MAX_DECIMAL_PRECISION
    addend_type = build_type(precision - _ROW_COUNT_DIGITS, argument.type.scale)
    return build_cast(argument, addend_type), build_type(precision, argument.type.scale)


def _reduce_rows(column: _StateColumn, rows: Rows) -> pa.Array:
    """Return the column's state for a single group."""
    if column.argument is None:
        return pa.array([rows.row_count], column.type)
    encoded = _get_dictionary(column.argument, rows) if column.function in ("min", "max") else None
    if encoded is None:
        values = _prepare_input(column.function, column.argument, rows)
    else:
        is_used = np.zeros(len(encoded.dictionary), np.bool_)
        is_used[view_physical_values(encoded.indices.drop_null())] = True
        values = encoded.dictionary.filter(is_used)
    state = pa.repeat(pc.call_function(column.function, [values]), 1)
    return state if state.type == column.type else state.cast(column.type)


def _get_dictionary(argument: Expression, rows: Rows) -> pa.DictionaryArray | None:
    return None if argument.column_index is None else rows.get_dictionary(argument.column_index)


def _prepare_input(function: str | None, argument: Expression, rows: Rows) -> pa.Array:
    is_key = function in (None, "count_distinct")
    if is_key and (encoded := _get_dictionary(argument, rows)) is not None:
        return encoded
    values = argument.evaluate(rows)
    if pa.types.is_duration(values.type):
        return values.view(pa.int64())
    if is_key:
        return normalize_key(values)
    if function == "sum" and values.type in (pa.int64(), pa.uint64()):
        magnitude = max(abs(bound or 0) for bound in pc.min_max(values).as_py().values())
        if magnitude * len(values) >= 2**63:
            return values.cast(_INTEGER_SUM_TYPE)
    return values
