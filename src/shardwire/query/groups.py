"""States of grouped aggregates.

A state table has the group keys, one column per count(DISTINCT) argument, and the accumulators.
A row carries either accumulator values or one distinct value, and is null elsewhere. Merging is
therefore one GROUP BY, and several distinct counts take additive, not multiplicative, space.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.acero  # Table.group_by would import this during the first query.

from shardwire.expressions.rows import BlockRows, Rows
from shardwire.query import sketches
from shardwire.query.aggregation import MERGE_FUNCTIONS, StateColumn, prepare_input
from shardwire.query.batches import RowBatch
from shardwire.query.block_groups import BlockGroups, can_group_blocks
from shardwire.query.moments import merge_moments, reduce_moments
from shardwire.query.partitions import split_partitions

# The input column and Acero function of each output column.
_Aggregates = dict[str, tuple[str | list[str], str]]
# The states that Acero cannot merge. Each function takes them, and the row indices of each group.
_STATE_MERGERS: dict[str, Callable[[pa.Array, pa.ListArray], pa.Array]] = {
    "moments": merge_moments,
    "argmin": partial(sketches.merge_pairs, function="min"),
    "argmax": partial(sketches.merge_pairs, function="max"),
    "registers": sketches.merge_registers,
    "samples": sketches.merge_samples,
}


class Groups:
    def __init__(self, columns: Sequence[StateColumn]) -> None:
        self.schema = pa.schema([(column.name, column.type) for column in columns])
        self._columns = columns
        self._key_names = [column.name for column in columns if column.function is None]
        self._distinct_names = [each.name for each in columns if each.function == "count_distinct"]
        self.merge_key_names = self._key_names + self._distinct_names
        indices = {column.column_index for column in columns if column.function in MERGE_FUNCTIONS}
        self._value_indices = [index for index in indices if index is not None]
        self._aggregates: _Aggregates = {}
        self._merge_aggregates: _Aggregates = {}
        merge_functions = MERGE_FUNCTIONS | {name: name for name in _STATE_MERGERS}
        for column in columns:
            if column.function in merge_functions:
                name = column.name
                self._aggregates[name] = (name if column.argument else [], column.function)
                self._merge_aggregates[name] = (name, merge_functions[column.function])
        self.uses_arrow = not all(map(can_group_blocks, columns))
        self._block_groups = None if self.uses_arrow else BlockGroups(columns, self.schema)

    def compute_states(self, batch: RowBatch) -> Iterator[pa.Table]:
        for part in batch.split_extents():
            if self._block_groups and (state := self._block_groups.compute_state(part)) is not None:
                yield state
            else:
                yield from (self._compute_state(rows) for _, _, rows in part.iterate_rows())

    def _compute_state(self, rows: BlockRows) -> pa.Table:
        rows.load_columns(self._value_indices)
        inputs, moments, aggregates = {}, {}, dict(self._aggregates)
        for column in self._columns:
            if column.argument and column.function == "moments" and not self._key_names:
                moments[column.name] = reduce_moments(column.argument.evaluate(rows))
                del aggregates[column.name]
            elif column.argument:
                inputs[column.name] = prepare_input(column.function, column.argument, rows)
        table = pa.table(inputs or {"rows": pa.nulls(rows.row_count)})
        parts = [self._group_rows(table, [name], {}) for name in self._distinct_names]
        if moments:
            parts.append(self._build_state(pa.table(moments)))
        if aggregates or not parts:
            parts.append(self._group_rows(table, [], aggregates))
        return pa.concat_tables(parts)

    def merge_states(self, states: pa.Table) -> pa.Table:
        return pa.concat_tables(
            self._group_rows(partition, self._distinct_names, self._merge_aggregates)
            for partition in split_partitions(states, self.merge_key_names)
        )

    def compute_groups(self, states: pa.Table) -> Rows:
        """Return one row per group, on which the compiled expressions are evaluated."""

        def group_rows(table: pa.Table, distinct_function: str) -> pa.Table:
            counts: _Aggregates = {name: (name, distinct_function) for name in self._distinct_names}
            return _run_group_by(table, self._key_names, self._merge_aggregates | counts)

        partitions = split_partitions(states, self.merge_key_names)
        parts = [group_rows(partition, "count_distinct") for partition in partitions]
        if self._distinct_names and len(parts) > 1:
            # Each distinct value of a group was counted in exactly one partition.
            partitions = split_partitions(pa.concat_tables(parts), self._key_names)
            parts = [group_rows(partition, "sum") for partition in partitions]
        groups = pa.concat_tables(parts)

        def load_column(index: int) -> pa.Array:
            column = self._columns[index]
            values = groups[column.name].combine_chunks()
            is_count = column.function in ("count_all", "count", "count_distinct")
            return values.fill_null(0) if is_count else values

        return Rows(groups.num_rows, load_column)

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
    mergers = {
        name: _STATE_MERGERS[function]
        for name, (_, function) in aggregates.items()
        if function in _STATE_MERGERS
    }
    if mergers:
        row_indices = pa.array(np.arange(table.num_rows))
        table = table.append_column("row_index", row_indices)
        listing = ("row_index", "list" if keys else "count")
        aggregates = aggregates | dict.fromkeys(mergers, listing)
    groups = table.group_by(keys, use_threads=False).aggregate(list(aggregates.values()))
    # Arrow returns slices of one buffer, and pickle would copy all of it for each slice.
    groups = groups.rename_columns([*keys, *aggregates]).combine_chunks()
    for name, merge_states in mergers.items():
        if keys:
            group_rows = groups[name].combine_chunks()
        else:
            group_rows = pa.ListArray.from_arrays([0, table.num_rows], row_indices)
        states = merge_states(table[name].combine_chunks(), group_rows)
        groups = groups.set_column(groups.column_names.index(name), name, states)
    return groups
