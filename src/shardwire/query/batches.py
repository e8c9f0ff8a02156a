"""The selected rows of a batch of extents, for plans that evaluate Arrow expressions."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from shardwire.concurrency.working_memory import reserve_working_memory
from shardwire.encoding import (
    SIZE,
    BlockTable,
    Selections,
    copy_verified_blocks,
    list_blocks,
)
from shardwire.expressions.copies import count_fitting_rows, split_rows
from shardwire.expressions.filters import list_selected_rows
from shardwire.expressions.rows import BlockRows


@dataclass(frozen=True)
class RowBatch:
    """`table` has the unverified columns `column_indices` of an array with `schema`."""

    schema: pa.Schema
    column_indices: Sequence[int]
    table: BlockTable
    selections: Selections
    # The most rows whose intermediate values may be in memory together.
    max_row_count: int
    # By column index, how many values are computed from the column besides the first.
    copy_counts: Mapping[int, int]

    def take_extents(self, mask: ArrayLike) -> "RowBatch":
        positions, (words, offsets, row_counts) = np.flatnonzero(mask), self.selections
        if len(positions) == len(offsets):
            return self
        table = BlockTable(self.table.memory, self.table.entries[positions])
        selections = Selections(words, offsets[positions], row_counts[positions])
        return RowBatch(
            self.schema,
            self.column_indices,
            table,
            selections,
            self.max_row_count,
            self.copy_counts,
        )

    def take_columns(self, column_indices: Sequence[int]) -> BlockTable:
        positions = np.searchsorted(self.column_indices, column_indices)
        return BlockTable(self.table.memory, self.table.entries.take(positions, axis=1))

    def iterate_rows(self) -> Iterator[tuple[int, int, BlockRows]]:
        """Verify all blocks. Then yield an extent's position, a rank in its selection and rows."""
        reserve_working_memory(int(self.table.entries[..., SIZE].sum()))
        table = copy_verified_blocks(self.table)
        for position, row_count in enumerate(self.selections.row_counts.tolist()):
            blocks = dict(zip(self.column_indices, list_blocks(table, position), strict=True))
            indices = list_selected_rows(self.selections, position)
            rows = BlockRows(self.schema, blocks.__getitem__, row_count, indices)
            fitting_count = count_fitting_rows(self.schema, blocks, row_count, self.copy_counts)
            for start, subset in split_rows(rows, min(self.max_row_count, fitting_count)):
                yield position, start, subset
