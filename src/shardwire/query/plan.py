"""Query plans: each batch of extents yields state tables, and merged states yield the result."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from shardwire.encoding import BlockTable, Indices, Selections
from shardwire.encoding.jit import Words
from shardwire.encoding.nested import convert_nested
from shardwire.encoding.tables import count_selected_rows
from shardwire.errors import InvalidRequestError
from shardwire.expressions import Filter
from shardwire.expressions.caching import cache_compilation
from shardwire.expressions.casts import build_assignment
from shardwire.expressions.compiler import Compiler, check_comparable
from shardwire.expressions.copies import MAX_EVALUATION_BYTES, count_column_copies
from shardwire.expressions.data_types import UUID_TYPE, view_physical_values
from shardwire.expressions.expression import (
    check_value_bytes,
    report_evaluation_errors,
    require_sortable,
)
from shardwire.expressions.masks import find_true_rows, pack_mask
from shardwire.expressions.ordered_outputs import build_ordered_fields
from shardwire.expressions.parsing import quote_sql
from shardwire.expressions.rows import Rows
from shardwire.model.conversion import measure_converted_nulls
from shardwire.model.nested_dictionaries import widen_index_types
from shardwire.model.schema import deserialize_schema, is_nested_type
from shardwire.query.aggregation import (
    MERGE_FUNCTIONS,
    Aggregation,
    narrow_integer_sums,
    normalize_key,
)
from shardwire.query.batches import RowBatch
from shardwire.query.groups import Groups
from shardwire.query.statement import Statement, parse_select, resolve_statement
from shardwire.query.totals import Totals
from shardwire.scan.engine import uses_arrow

_ROW_INDEX = "row_index"


@cache_compilation(get_schema_key=bytes)
def compile_query(sql: str, serialized_schema: bytes) -> "QueryPlan":
    schema = deserialize_schema(serialized_schema)
    statement = resolve_statement(parse_select(sql), schema)
    # A row's intermediate values grow with the statement's constants and expressions.
    max_row_count = MAX_EVALUATION_BYTES // (len(sql) + statement.copied_length)
    if statement.group_keys is None and not statement.is_distinct:
        return _RowPlan(statement, schema, max_row_count)
    return _GroupPlan(statement, schema, max_row_count)


def _is_wide_integer(node: exp.Expr, data_type: pa.DataType, schema: pa.Schema) -> bool:
    """Return whether `node` is integer arithmetic that uses decimals only for their range."""
    if not pa.types.is_decimal(data_type) or data_type.scale:
        return False
    # A quotient is an integer whatever its operands are.
    return bool(node.find(exp.Sum, exp.IntDiv)) and not any(
        (isinstance(each, exp.DataType) and each.is_type("decimal"))
        or (isinstance(each, exp.Column) and pa.types.is_decimal(schema.field(each.name).type))
        for each in node.walk(prune=lambda child: isinstance(child, exp.IntDiv))
    )


class QueryPlan(ABC):
    """Immutable, so threads can share it. States can be merged in any order."""

    state_schema: pa.Schema
    # If set, the result depends only on this many matching rows at the start of the array.
    prefix_row_count: int | None = None
    # The sorted columns that states are computed from.
    column_indices: list[int]
    # If set, a row may cost far more than it does in a kernel.
    uses_arrow = True
    # The memory that a merge takes, as a multiple of its input.
    merge_memory_factor = 1
    # If there are any, a merge only combines the rows that are equal in these columns.
    merge_key_names: Sequence[str] = ()

    def __init__(self, statement: Statement, compiler: Compiler, max_row_count: int) -> None:
        self.filter = Filter(statement.where, compiler.schema) if statement.where else None
        self._statement = statement
        self.schema = compiler.schema
        self._max_row_count = max_row_count
        self._stop = None if statement.limit is None else statement.offset + statement.limit
        nodes = dict.fromkeys([*statement.outputs, *(key.node for key in statement.sort_keys)])
        names = {node: f"c{index}" for index, node in enumerate(nodes)}
        self._expressions = {name: compiler.compile_node(node) for node, name in names.items()}
        evaluated_nodes = {*nodes, *(statement.group_keys or ()), statement.having}
        self._copy_counts = count_column_copies(filter(None, evaluated_nodes), self.schema)
        self._wide_integer_names = {
            name
            for node, name in names.items()
            if _is_wide_integer(node, self._expressions[name].type, self.schema)
        }
        for name in {names[node] for node in statement.outputs if not isinstance(node, exp.Column)}:
            expression = self._expressions[name]
            if pa.types.is_time(expression.type):
                with report_evaluation_errors("the query"):
                    self._expressions[name] = build_assignment(expression, expression.type)
        for key in statement.sort_keys:
            check_comparable(self._expressions[names[key.node]], key.node)
            require_sortable(self._expressions[names[key.node]])
        self._output_names = [names[node] for node in statement.outputs]
        self._sort_keys = [
            (
                names[key.node],
                "descending" if key.is_descending else "ascending",
                "at_start" if key.nulls_first else "at_end",
            )
            for key in statement.sort_keys
        ]

    def compute_states(
        self, table: BlockTable, selections: Selections, first_rows: Sequence[int]
    ) -> Iterator[pa.Table]:
        """Yield states of the selected rows. `table` has the columns `column_indices`.

        Raises:
            CorruptBlockError: The earlier states must be discarded too.
        """
        row_counts = count_selected_rows(selections)
        is_needed = row_counts > 0
        if self.prefix_row_count is not None:
            is_needed &= row_counts.cumsum() - row_counts < self.prefix_row_count
        if is_needed.any():
            batch = RowBatch(
                self.schema,
                self.column_indices,
                table,
                selections,
                self._max_row_count,
                self._copy_counts,
            )
            yield from self._compute_states(
                batch.take_extents(is_needed), np.array(first_rows)[is_needed]
            )

    @abstractmethod
    def _compute_states(self, batch: RowBatch, first_rows: Words) -> Iterator[pa.Table]:
        """Every extent of `batch` has a selected row."""

    @abstractmethod
    def merge_states(self, states: pa.Table) -> pa.Table:
        """Return a state that is equivalent to the concatenated `states`, and no larger."""

    @abstractmethod
    def compute_result(self, states: pa.Table) -> pa.Table:
        """Return the query's result, given the concatenated states of all extents."""

    def build_stored_schema(self, result_schema: pa.Schema) -> pa.Schema:
        """A result has plain strings. An array that stores it keeps the order of categories."""
        outputs = map(self._expressions.__getitem__, self._output_names)
        fields = build_ordered_fields(dict(zip(result_schema.names, outputs, strict=True)))
        return pa.schema(fields.get(field.name, field) for field in result_schema)

    @cached_property
    def _column_names(self) -> list[str]:
        """Only a coordinator needs these, and formatting them takes as long as parsing."""
        return self._statement.list_column_names()

    def _evaluate_expressions(self, rows: Rows) -> dict[str, pa.Array]:
        columns, byte_count = {}, 0
        for name, expression in self._expressions.items():
            columns[name] = expression.evaluate(rows)
            if expression.column_index is None:
                byte_count += columns[name].get_total_buffer_size()
                check_value_bytes(byte_count)
        return columns

    def _sort_and_limit(self, table: pa.Table) -> pa.Table:
        if not self._sort_keys:
            return table.slice(0, self._stop)
        return table.take(pc.sort_indices(table, self._sort_keys).slice(0, self._stop))

    def _select_outputs(self, table: pa.Table) -> pa.Table:
        table = self._sort_and_limit(table).slice(self._statement.offset)
        columns, null_bytes = {}, 0
        for node, name in zip(self._statement.outputs, self._output_names, strict=True):
            if name in columns:
                continue
            column = table[name]
            if isinstance(node, exp.Min | exp.Max) and isinstance(node.this, exp.Column):
                node = node.this
            if column.type == UUID_TYPE:
                column = column.cast(pa.uuid())
            elif isinstance(node, exp.Column):
                stored_type = self.schema.field(node.name).type
                if stored_type != column.type:
                    # States hold fixed-size binary in a form whose nulls take no bytes.
                    null_bytes += sum(
                        measure_converted_nulls(chunk, stored_type) for chunk in column.chunks
                    )
                    check_value_bytes(null_bytes)
                if stored_type != column.type and is_nested_type(stored_type):
                    stored_type = widen_index_types(stored_type)
                    chunks = [convert_nested(chunk, stored_type) for chunk in column.chunks]
                    column = pa.chunked_array(chunks, stored_type)
                elif stored_type != column.type and not pa.types.is_dictionary(stored_type):
                    column = column.cast(stored_type)
            columns[name] = column
        return pa.table([columns[name] for name in self._output_names], names=self._column_names)


class _RowPlan(QueryPlan):
    """A state holds result rows. Their index in the array breaks ties, so results are stable."""

    def __init__(self, statement: Statement, schema: pa.Schema, max_row_count: int) -> None:
        super().__init__(statement, compiler := Compiler(schema), max_row_count)
        self.column_indices = sorted(compiler.column_indices)
        types = {name: expression.type for name, expression in self._expressions.items()}
        self.state_schema = pa.schema({**types, _ROW_INDEX: pa.int64()})
        self.prefix_row_count = None if statement.sort_keys else self._stop
        self._sort_keys.append((_ROW_INDEX, "ascending", "at_end"))
        indices = {expression.column_index for expression in self._expressions.values()}
        self._bare_column_indices = [index for index in indices if index is not None]

    def _compute_states(self, batch: RowBatch, first_rows: Words) -> Iterator[pa.Table]:
        row_count = 0
        for position, first_rank, rows in batch.iterate_rows():
            if (ranks := self._find_candidates(rows)) is None:
                ranks = np.arange(rows.row_count, dtype=np.int32)
            else:
                rows = rows.select_ranks(ranks)
            rows.load_columns(self._bare_column_indices)
            # Only the order of these indices matters.
            row_indices = ranks.astype(np.int64) + (first_rows[position] + first_rank)
            yield self.merge_states(
                pa.table({**self._evaluate_expressions(rows), _ROW_INDEX: row_indices})
            )
            row_count += rows.row_count
            if self.prefix_row_count is not None and row_count >= self.prefix_row_count:
                return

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
    merge_memory_factor = 2

    def __init__(self, statement: Statement, schema: pa.Schema, max_row_count: int) -> None:
        if statement.is_distinct:
            outputs = set(statement.outputs)
            for key in statement.sort_keys:
                if key.node not in outputs:
                    raise InvalidRequestError(
                        f"ORDER BY {quote_sql(key.node)} must be in the SELECT DISTINCT list"
                    )
        keys = statement.outputs if statement.group_keys is None else statement.group_keys
        self._aggregation = aggregation = Aggregation(schema, keys)
        super().__init__(statement, aggregation, max_row_count)
        having = statement.having
        self._having = aggregation.compile_node(having, pa.bool_()) if having else None
        columns = aggregation.list_state_columns()
        is_single_row = all(column.function in MERGE_FUNCTIONS for column in columns)
        self._states = Totals(columns, schema) if is_single_row else Groups(columns)
        if isinstance(self._states, Groups):
            self.merge_key_names = self._states.merge_key_names
        self.state_schema = self._states.schema
        self.column_indices = aggregation.list_input_columns()
        self.uses_arrow = self._states.uses_arrow or uses_arrow(self.filter)

    def _compute_states(self, batch: RowBatch, first_rows: Words) -> Iterator[pa.Table]:
        return self._states.compute_states(batch)

    def merge_states(self, states: pa.Table) -> pa.Table:
        return self._states.merge_states(states)

    def compute_result(self, states: pa.Table) -> pa.Table:
        groups = self._states.compute_groups(states)
        if self._having is not None:
            groups = groups.take_rows(find_true_rows(self._having.evaluate(groups)))
        columns = self._evaluate_expressions(groups)
        for name, expression in self._expressions.items():
            if name in self._wide_integer_names or self._aggregation.is_integer_sum(expression):
                columns[name] = narrow_integer_sums(columns[name])
        if not self._statement.is_distinct or self._statement.group_keys is None:
            return self._select_outputs(pa.table(columns))
        table = pa.table({name: normalize_key(values) for name, values in columns.items()})
        return self._select_outputs(table.group_by(list(columns), use_threads=False).aggregate([]))
