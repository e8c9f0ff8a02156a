"""Lazily loaded columns that expressions are evaluated on."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager

import pyarrow as pa

from shardwire.encoding import Block, Indices, decode_column
from shardwire.expressions.data_types import get_compute_type

GetBlock = Callable[[int], Block]


class Rows:
    """A batch of rows. Each column is loaded at most once."""

    def __init__(self, row_count: int, load_column: Callable[[int], pa.Array]) -> None:
        self.row_count = row_count
        self._load_column = load_column
        self._arrays: dict[Hashable, pa.Array] = {}
        self._parent: tuple[Rows, Indices] | None = None

    @classmethod
    def from_blocks(
        cls, schema: pa.Schema, get_block: GetBlock, row_count: int, indices: Indices | None = None
    ) -> Rows:
        """Wrap the rows at `indices` (all if None) of an extent that has `row_count` rows."""

        def load_column(index: int) -> pa.Array:
            stored_type = schema.field(index).type
            compute_type = get_compute_type(stored_type)
            if pa.types.is_decimal(stored_type):
                return decode_column(get_block(index), stored_type, indices).cast(compute_type)
            return decode_column(get_block(index), compute_type, indices)

        return cls(row_count if indices is None else len(indices), load_column)

    @classmethod
    def from_table(cls, table: pa.Table) -> Rows:
        return cls(table.num_rows, lambda index: table.column(index).combine_chunks())

    def get_column(self, index: int) -> pa.Array:
        if index not in self._arrays:
            self._arrays[index] = self._load_column(index)
        return self._arrays[index]

    @contextmanager
    def bind_array(self, key: Hashable, array: pa.Array) -> Iterator[None]:
        """Make a computed array available to `get_binding`, also in subsets of these rows."""
        self._arrays[key] = array
        try:
            yield
        finally:
            del self._arrays[key]

    def get_binding(self, key: Hashable) -> pa.Array:
        if key in self._arrays or self._parent is None:
            return self._arrays[key]
        parent, indices = self._parent
        return parent.get_binding(key).take(indices)

    def take_rows(self, indices: Indices) -> Rows:
        """Return the subset at the sorted, distinct `indices`."""
        if len(indices) == self.row_count:
            return self
        subset = Rows(len(indices), lambda index: self.get_column(index).take(indices))
        subset._parent = (self, indices)
        return subset
