"""What a change of an array's columns makes of each extent."""

from collections.abc import Sequence
from functools import cache

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays import column_changes
from shardwire.arrays.column_changes import ColumnMap
from shardwire.arrays.compatibility import match_staged_columns
from shardwire.arrays.null_blocks import encode_nulls
from shardwire.arrays.widening import has_equal_blocks
from shardwire.encoding import (
    LOGICAL_BYTES,
    Indices,
    measure_selections,
    verify_blocks,
)
from shardwire.encoding.layout import count_fixed_bytes, read_header
from shardwire.errors import DataUnavailableError
from shardwire.expressions.rows import GetBlock
from shardwire.manifest.bounds import remap_bounds
from shardwire.manifest.deletions import list_live_rows, load_live_rows, read_deleted_rows
from shardwire.manifest.lineage import get_ancestry, get_lineage
from shardwire.model.metadata import Extent
from shardwire.model.schema import deserialize_schema
from shardwire.query import messages
from shardwire.query.block_widening import widen_block
from shardwire.query.extent_plan import Derivation, ExtentPlan, RewrittenBlocks, Steps
from shardwire.scan.messages import ExtentBatch
from shardwire.store import BlockStore


def compile_column_change(change: messages.ColumnChange, schema: pa.Schema) -> ExtentPlan:
    column_map = _map_columns(change, schema)
    if isinstance(change, messages.AlterColumn):
        return WideningPlan(schema, column_map.schema)
    return LayoutPlan(schema, column_map)


def _map_columns(change: messages.ColumnChange, schema: pa.Schema) -> ColumnMap:
    match change:
        case messages.AddColumns(fields, id_prefix):
            return column_changes.add_columns(schema, deserialize_schema(fields), id_prefix)
        case messages.DropColumns(names):
            return column_changes.drop_columns(schema, names)
        case messages.AlterColumn(column, new_name, new_field):
            new_types = [] if new_field is None else deserialize_schema(new_field).types
            return column_changes.alter_column(
                schema, column, new_name, next(iter(new_types), None)
            )
        case messages.MatchColumns(serialized):
            target = deserialize_schema(serialized)
            return ColumnMap(target, match_staged_columns(target, schema))


class WideningPlan(ExtentPlan):
    """Renames and widens columns, which keep their positions."""

    def __init__(self, schema: pa.Schema, next_schema: pa.Schema) -> None:
        super().__init__(schema, next_schema)
        is_kept = map(has_equal_blocks, schema.types, next_schema.types)
        self.assigned_indices = frozenset(i for i, each in enumerate(is_kept) if not each)
        self.changes_extents = bool(self.assigned_indices)

    def rewrite_extent(
        self, base: Extent, get_block: GetBlock, indices: Indices | None, steps: Steps = ()
    ) -> RewrittenBlocks:
        row_count, column_count = base.row_count + base.deleted_count, len(self.schema)
        changed, live_indices, sources = {}, None, None
        if base.deleted_count:
            is_deleted = read_deleted_rows(get_block, column_count, row_count)
            live_indices = list_live_rows(is_deleted)
            # A deleted value that the new type cannot hold must not fail the change.
            sources = np.where(is_deleted, live_indices[0], np.arange(row_count))
        for index in self.assigned_indices:
            field, target = self.schema.field(index), self.next_schema.field(index).type
            changed[index] = widen_block(get_block(index), field, target, sources)
        return RewrittenBlocks(changed, None, live_indices, get_ancestry(base))


class LayoutPlan(ExtentPlan):
    """Adds, drops and reorders columns. The new extents share every block that remains."""

    def __init__(self, schema: pa.Schema, column_map: ColumnMap) -> None:
        super().__init__(schema, column_map.schema)
        self._sources = column_map.sources
        self._dropped_indices = sorted(set(range(len(schema))).difference(self._sources))
        types = self.next_schema.types
        self._added_types = {i: types[i] for i, each in enumerate(self._sources) if each is None}

    def measure_dropped_bytes(self, store: BlockStore, extents: ExtentBatch) -> list[int]:
        """Return the logical bytes of the dropped columns of each extent, which must be intact."""
        if not all(map(store.contains, extents.ids)):
            raise DataUnavailableError("an extent is absent or corrupt")
        if not self._dropped_indices:
            return [0] * len(extents.ids)
        live_rows = load_live_rows(store, extents.ids, len(self.schema), extents.row_counts)
        with store.open_table(extents.ids, self._dropped_indices) as table:
            verify_blocks(table)
            return list(measure_selections(table, live_rows)[:, LOGICAL_BYTES].tolist())

    def derive_extents(self, bases: Sequence[tuple[Extent, int]]) -> list[Derivation]:
        """`bases` has each extent with its result of `measure_dropped_bytes`."""
        get_nulls, derivations = cache(encode_nulls), []
        for base, dropped_bytes in bases:
            row_count = base.row_count + base.deleted_count
            added = {i: get_nulls(each, row_count) for i, each in self._added_types.items()}
            headers = map(read_header, added.values())
            added_bytes = sum(count_fixed_bytes(header, base.row_count) for header in headers)
            base_indices = [source or 0 for source in self._sources]
            if base.deleted_count:
                # The deletion vector follows the last column.
                base_indices.append(len(self.schema))
            extent = replace(
                base,
                logical_bytes=base.logical_bytes - dropped_bytes + added_bytes,
                bounds=remap_bounds(base.bounds, self._sources),
                lineage=get_lineage(base),
                provenance=b"",
            )
            derivations.append(Derivation(extent, added, base_indices))
        return derivations

    def rewrite_extent(
        self, base: Extent, get_block: GetBlock, indices: Indices | None, steps: Steps = ()
    ) -> RewrittenBlocks:
        """Return a whole extent, for a base that some of its holders cannot share."""
        row_count, live_indices = base.row_count + base.deleted_count, None
        if base.deleted_count:
            live_indices = list_live_rows(read_deleted_rows(get_block, len(self.schema), row_count))
        blocks = [
            encode_nulls(self._added_types[index], row_count)
            if source is None
            else get_block(source)
            for index, source in enumerate(self._sources)
        ]
        return RewrittenBlocks({}, blocks, live_indices, get_ancestry(base))
