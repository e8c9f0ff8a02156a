"""Query plans: each extent yields a state table, and merged states yield the result."""

from abc import ABC, abstractmethod
from functools import cached_property, lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from shardwire.encoding import Indices
from shardwire.errors import InvalidRequestError
from shardwire.expressions import Filter
from shardwire.expressions.compiler import Compiler
from shardwire.expressions.data_types import view_physical_values
from shardwire.expressions.masks import find_true_rows, pack_mask
from shardwire.expressions.parsing import quote_sql
from shardwire.expressions.rows import BlockRows, GetBlock, Rows
from shardwire.query.aggregation import (
    MERGE_FUNCTIONS,
    Aggregation,
    narrow_integer_sums,
    normalize_key,
)
from shardwire.query.groups import Groups
from shardwire.query.statement import Statement, parse_select, resolve_statement
from shardwire.query.totals import Totals
from shardwire.schema import deserialize_schema

_ROW_INDEX = "row_index"


@lru_cache(maxsize=64)
def compile_query(sql: str, serialized_schema: bytes) -> "QueryPlan":
    schema = deserialize_schema(serialized_schema)
    statement = resolve_statement(parse_select(sql), schema)
    if statement.group_keys is None and not statement.is_distinct:
        return _RowPlan(statement, schema)
    return _GroupPlan(statement, schema)


class QueryPlan(ABC):
    """Immutable, so threads can share it. States can be merged in any order."""

    state_schema: pa.Schema
    # If set, the result depends only on this many matching rows at the start of the array.
    prefix_row_count: int | None = None
    # If set, compute_state builds no value per row, so splitting an extent would save no memory.
    reduces_blocks = False

    def __init__(self, statement: Statement, compiler: Compiler) -> None:
        self.filter = Filter(statement.where, compiler.schema) if statement.where else None
        self._statement = statement
        self._schema = compiler.schema
        self._stop = None if statement.limit is None else statement.offset + statement.limit
        for key in statement.sort_keys:
            compiler.check_sortable(key.node)
        nodes = dict.fromkeys([*statement.outputs, *(key.node for key in statement.sort_keys)])
        names = {node: f"c{index}" for index, node in enumerate(nodes)}
        self._expressions = {name: compiler.compile_node(node) for node, name in names.items()}
        self._output_names = [names[node] for node in statement.outputs]
        self._sort_keys = [
            (
                names[key.node],
                "descending" if key.is_descending else "ascending",
                "at_start" if key.nulls_first else "at_end",
            )
            for key in statement.sort_keys
        ]

    @abstractmethod
    def compute_state(
        self, get_block: GetBlock, row_count: int, indices: Indices | None, start_row: int
    ) -> pa.Table:
        """Return the state of the rows at `indices` of the extent that begins at `start_row`."""

    @abstractmethod
    def merge_states(self, states: pa.Table) -> pa.Table:
        """Return a state that is equivalent to the concatenated `states`, and no larger."""

    @abstractmethod
    def compute_result(self, states: pa.Table) -> pa.Table:
        """Return the query's result, given the concatenated states of all extents."""

    @cached_property
    def _column_names(self) -> list[str]:
        """Only a coordinator needs these, and formatting them takes as long as parsing."""
        return self._statement.list_column_names()

    def _evaluate_expressions(self, rows: Rows) -> dict[str, pa.Array]:
        return {name: expression.evaluate(rows) for name, expression in self._expressions.items()}

    def _sort_and_limit(self, table: pa.Table) -> pa.Table:
        if not self._sort_keys:
            return table.slice(0, self._stop)
        return table.take(pc.sort_indices(table, self._sort_keys).slice(0, self._stop))

    def _select_outputs(self, table: pa.Table) -> pa.Table:
        table = self._sort_and_limit(table).slice(self._statement.offset)
        columns = []
        for node, name in zip(self._statement.outputs, self._output_names, strict=True):
            column = table[name]
            if isinstance(node, exp.Column):
                stored_type = self._schema.field(node.name).type
                if stored_type != column.type and not pa.types.is_dictionary(stored_type):
                    column = column.cast(stored_type)
            columns.append(column)
        return pa.table(columns, names=self._column_names)


class _RowPlan(QueryPlan):
    """A state holds result rows. Their index in the array breaks ties, so results are stable."""

    def __init__(self, statement: Statement, schema: pa.Schema) -> None:
        super().__init__(statement, Compiler(schema))
        types = {name: expression.type for name, expression in self._expressions.items()}
        self.state_schema = pa.schema({**types, _ROW_INDEX: pa.int64()})
        self.prefix_row_count = None if statement.sort_keys else self._stop
        self._sort_keys.append((_ROW_INDEX, "ascending", "at_end"))
        indices = {expression.column_index for expression in self._expressions.values()}
        self._column_indices = [index for index in indices if index is not None]

    def compute_state(
        self, get_block: GetBlock, row_count: int, indices: Indices | None, start_row: int
    ) -> pa.Table:
        rows = BlockRows(self._schema, get_block, row_count, indices)
        if indices is None:
            indices = np.arange(row_count, dtype=np.int32)
        if (candidates := self._find_candidates(rows)) is not None:
            indices = indices[candidates]
            rows = BlockRows(self._schema, get_block, row_count, indices)
        rows.load_columns(self._column_indices)
        row_indices = indices.astype(np.int64) + start_row
        return self.merge_states(
            pa.table({**self._evaluate_expressions(rows), _ROW_INDEX: row_indices})
        )

    def merge_states(self, states: pa.Table) -> pa.Table:
        is_reducible = self._stop is not None and states.num_rows > self._stop
        return self._sort_and_limit(states) if is_reducible else states

    def compute_result(self, states: pa.Table) -> pa.Table:
        return self._select_outputs(states)

    def _find_candidates(self, rows: Rows) -> Indices | None:
        """Return a superset of the rows within LIMIT, so that no others are decoded or sorted."""
        if not self._stop or rows.row_count <= self._stop:
            return None
        name, order, null_placement = self._sort_keys[0]
        if name == _ROW_INDEX:
            return np.arange(self._stop, dtype=np.int32)
        key = self._expressions[name]
        is_numeric = pa.types.is_primitive(key.type) and key.type not in (pa.bool_(), pa.null())
        if not is_numeric or null_placement == "at_start":
            return None
        keys = key.evaluate(rows)
        numbers = view_physical_values(keys.drop_null())
        numbers = numbers[~np.isnan(numbers)]
        if len(numbers) <= self._stop:
            return None
        rank = self._stop - 1 if order == "ascending" else len(numbers) - self._stop
        compare = np.less_equal if order == "ascending" else np.greater_equal
        is_candidate = compare(view_physical_values(keys), np.partition(numbers, rank)[rank])
        return find_true_rows(pack_mask(is_candidate, keys))


class _GroupPlan(QueryPlan):
    def __init__(self, statement: Statement, schema: pa.Schema) -> None:
        if statement.is_distinct:
            outputs = set(statement.outputs)
            for key in statement.sort_keys:
                if key.node not in outputs:
                    raise InvalidRequestError(
                        f"ORDER BY {quote_sql(key.node)} must be in the SELECT DISTINCT list"
                    )
        keys = statement.outputs if statement.group_keys is None else statement.group_keys
        self._aggregation = aggregation = Aggregation(schema, keys)
        super().__init__(statement, aggregation)
        having = statement.having
        self._having = aggregation.compile_node(having, pa.bool_()) if having else None
        columns = aggregation.list_state_columns()
        is_single_row = all(column.function in MERGE_FUNCTIONS for column in columns)
        self._states = Totals(columns, schema) if is_single_row else Groups(columns)
        self.state_schema = self._states.schema
        self.reduces_blocks = is_single_row and all(
            column.argument is None or column.column_index is not None for column in columns
        )

    def compute_state(
        self, get_block: GetBlock, row_count: int, indices: Indices | None, start_row: int
    ) -> pa.Table:
        return self._states.compute_state(BlockRows(self._schema, get_block, row_count, indices))

    def merge_states(self, states: pa.Table) -> pa.Table:
        return self._states.merge_states(states)

    def compute_result(self, states: pa.Table) -> pa.Table:
        groups = self._states.compute_groups(states)
        if self._having is not None:
            groups = groups.take_rows(find_true_rows(self._having.evaluate(groups)))
        columns = self._evaluate_expressions(groups)
        for name, expression in self._expressions.items():
            if self._aggregation.is_integer_sum(expression):
                columns[name] = narrow_integer_sums(columns[name])
        if not self._statement.is_distinct or self._statement.group_keys is None:
            return self._select_outputs(pa.table(columns))
        table = pa.table({name: normalize_key(values) for name, values in columns.items()})
        return self._select_outputs(table.group_by(list(columns), use_threads=False).aggregate([]))
