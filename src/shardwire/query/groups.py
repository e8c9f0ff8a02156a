"""States of grouped aggregates.

A state table has the group keys, one column per count(DISTINCT) argument, and the accumulators.
A row carries either accumulator values or one distinct value, and is null elsewhere. Merging is
therefore one GROUP BY, and several distinct counts take additive, not multiplicative, space.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.acero  # Table.group_by would import this during the first query.

from shardwire.encoding import aggregate_groups
from shardwire.expressions.rows import BlockRows, Rows
from shardwire.query.aggregation import MERGE_FUNCTIONS, StateColumn, prepare_input
from shardwire.query.moments import merge_moments

# The input column and Acero function of each output column.
_Aggregates = dict[str, tuple[str | list[str], str]]
# The kernel saves the hashing but costs more per aggregate than Acero, which wins beyond this.
_MAX_KERNEL_AGGREGATE_COUNT = 12


class Groups:
    def __init__(self, columns: Sequence[StateColumn]) -> None:
        self.schema = pa.schema([(column.name, column.type) for column in columns])
        self._columns = columns
        self._key_names = [column.name for column in columns if column.function is None]
        self._distinct_names = [each.name for each in columns if each.function == "count_distinct"]
        indices = {column.column_index for column in columns if column.function in MERGE_FUNCTIONS}
        self._value_indices = [index for index in indices if index is not None]
        self._aggregates: _Aggregates = {}
        self._merge_aggregates: _Aggregates = {}
        merge_functions = MERGE_FUNCTIONS | {"moments": "moments"}
        for column in columns:
            if column.function in merge_functions:
                name = column.name
                self._aggregates[name] = (name if column.argument else [], column.function)
                self._merge_aggregates[name] = (name, merge_functions[column.function])

    def compute_state(self, rows: BlockRows) -> pa.Table:
        rows.load_columns(self._value_indices)
        inputs = {}
        for column in self._columns:
            if column.argument is not None:
                inputs[column.name] = prepare_input(column.function, column.argument, rows)
        table = pa.table(inputs)
        parts = [self._group_rows(table, [name], {}) for name in self._distinct_names]
        if self._aggregates or not parts:
            state = self._aggregate_small_keys(inputs, rows.row_count)
            parts.append(self._group_rows(table, [], self._aggregates) if state is None else state)
        return pa.concat_tables(parts)

    def merge_states(self, states: pa.Table) -> pa.Table:
        return self._group_rows(states, self._distinct_names, self._merge_aggregates)

    def compute_groups(self, states: pa.Table) -> Rows:
        """Return one row per group, on which the compiled expressions are evaluated."""
        distinct_counts: _Aggregates = {
            name: (name, "count_distinct") for name in self._distinct_names
        }
        groups = _run_group_by(states, self._key_names, self._merge_aggregates | distinct_counts)

        def load_column(index: int) -> pa.Array:
            column = self._columns[index]
            values = groups[column.name].combine_chunks()
            is_count = column.function in ("count_all", "count", "count_distinct")
            return values.fill_null(0) if is_count else values

        return Rows(groups.num_rows, load_column)

    def _aggregate_small_keys(self, inputs: dict[str, pa.Array], row_count: int) -> pa.Table | None:
        """Return a state if the keys are dictionary codes or integers of a small range."""
        if len(self._aggregates) > _MAX_KERNEL_AGGREGATE_COUNT:
            return None
        keys = [inputs[name] for name in self._key_names]
        codes = [key.indices if isinstance(key, pa.DictionaryArray) else key for key in keys]
        aggregates = [
            (function, inputs[name]) if name in inputs else ("count", pa.repeat(True, row_count))
            for name, (_, function) in self._aggregates.items()
        ]
        if (groups := aggregate_groups(codes, aggregates)) is None:
            return None
        columns = {name: inputs[name].take(groups[0]) for name in self._key_names}
        for name, values in zip(self._aggregates, groups[1], strict=True):
            # Arrow casts only 32-bit integers to date32.
            is_date32 = self.schema.field(name).type == pa.date32()
            columns[name] = values.cast(pa.int32()) if is_date32 else values
        return self._build_state(pa.table(columns))

    def _group_rows(
        self, table: pa.Table, distinct_names: list[str], aggregates: _Aggregates
    ) -> pa.Table:
        """Group by the keys and `distinct_names`, and return a state table."""
        return self._build_state(_run_group_by(table, self._key_names + distinct_names, aggregates))

    def _build_state(self, groups: pa.Table) -> pa.Table:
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


def _run_group_by(table: pa.Table, keys: list[str], aggregates: _Aggregates) -> pa.Table:
    moment_names = [name for name, (_, function) in aggregates.items() if function == "moments"]
    if moment_names:
        # Acero cannot merge variances, so it only lists the rows of each group.
        row_indices = pa.array(np.arange(table.num_rows))
        table = table.append_column("row_index", row_indices)
        listing = ("row_index", "list" if keys else "count")
        aggregates = aggregates | dict.fromkeys(moment_names, listing)
    groups = table.group_by(keys, use_threads=False).aggregate(list(aggregates.values()))
    groups = groups.rename_columns([*keys, *aggregates])
    for name in moment_names:
        if keys:
            group_rows = groups[name].combine_chunks()
        else:
            group_rows = pa.ListArray.from_arrays([0, table.num_rows], row_indices)
        moments = merge_moments(table[name].combine_chunks(), group_rows)
        groups = groups.set_column(groups.column_names.index(name), name, moments)
    return groups
