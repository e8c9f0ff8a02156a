"""Upserts and deletes by key. Their rows are one shard, staged under the mutation's intent.

Each worker that takes part loads all of those rows once. A holder reports which of them its extents
matched, and the coordinating worker stores the others as one new shard.
"""

from collections.abc import Sequence
from copy import copy
from typing import cast

import numpy as np
import pyarrow as pa

from shardwire.arrays.compatibility import match_staged_columns
from shardwire.arrays.null_blocks import arrange_blocks
from shardwire.arrays.widening import is_widening
from shardwire.encoding import (
    Block,
    Indices,
    decode_column,
    gather_blocks,
    get_row_count,
    get_statistics,
)
from shardwire.errors import InvalidRequestError
from shardwire.expressions import Filter, compile_filter, resolve_columns
from shardwire.expressions.conditions import And, HasKey
from shardwire.expressions.expression import check_value_bytes
from shardwire.expressions.key_index import KeyIndex, list_key_ranges
from shardwire.expressions.rows import GetBlock
from shardwire.expressions.subsets import build_key_test, resolve_key_columns
from shardwire.limits import MAX_KEY_COLUMN_COUNT, check_limit
from shardwire.manifest.deletions import list_live_rows, read_deleted_rows
from shardwire.manifest.lineage import record_update
from shardwire.model.metadata import Extent
from shardwire.model.schema import get_field_id
from shardwire.query.block_widening import widen_block
from shardwire.query.extent_plan import ExtentPlan, RewrittenBlocks, Steps
from shardwire.query.patching import decode_values, measure_taken_bytes, replace_values
from shardwire.scan.key_format import build_plain_schema


def restrict_to_keys(
    plan: ExtentPlan, where: str | None, key_schema: pa.Schema, blocks: Sequence[Block]
) -> ExtentPlan:
    """Return the plan of a delete, restricted to the keys in `blocks`."""
    restricted = copy(plan)
    test = build_key_test(_decode_keys(key_schema, blocks), plan.schema)
    restricted.filter = _compile_key_filter(where, test, plan.schema)
    restricted.byte_count = restricted.filter.byte_count
    return restricted


def _decode_keys(key_schema: pa.Schema, blocks: Sequence[Block]) -> pa.RecordBatch:
    schema = build_plain_schema(key_schema)
    return pa.record_batch(list(map(decode_column, blocks, schema.types)), schema)


def _compile_key_filter(where: str | None, test: HasKey, schema: pa.Schema) -> Filter:
    key_filter = compile_filter("TRUE" if where is None else where, schema).restrict_rows([test])
    key_filter.test = And((key_filter.test, *list_key_ranges(test)))
    return key_filter


def resolve_upsert_keys(row_schema: pa.Schema, on: Sequence[str]) -> list[int]:
    """Return the index of each key column among the columns of the rows."""
    check_limit("key column count", len(on), MAX_KEY_COLUMN_COUNT)
    try:
        positions = resolve_columns(row_schema, on)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"on must name columns of data: {error}") from None
    key_schema = pa.schema(map(row_schema.field, positions))
    resolve_key_columns(key_schema, row_schema)
    for field in key_schema:
        if pa.types.is_float16(field.type):
            raise InvalidRequestError(
                f"column {field.name!r} has type float16, and cannot be a key"
            )
    return positions


class UpsertPlan(ExtentPlan):
    """Selects every row, and cannot rewrite any, until `load_rows` has returned a copy."""

    _key_columns: tuple[int, ...]
    _index: KeyIndex
    _blocks: list[Block]
    # The staged values of the assigned columns, in the array's order.
    _values: pa.RecordBatch

    def __init__(self, schema: pa.Schema, row_schema: pa.Schema, on: Sequence[str]) -> None:
        super().__init__(schema, schema)
        self._staged_schema = row_schema
        # The rows had the array's types when they were staged, and a column may have widened since.
        types = dict(zip(schema.names, schema.types, strict=True))
        self._row_schema = row_schema = pa.schema(
            field.with_type(target)
            if is_widening(field.type, target := types.get(field.name, field.type))
            else field
            for field in row_schema
        )
        self._sources = match_staged_columns(schema, row_schema, is_partial=True)
        self._key_positions = resolve_upsert_keys(row_schema, on)
        self.assigned_indices = frozenset(
            index
            for index, source in enumerate(self._sources)
            if source is not None and source not in self._key_positions
        )

    def load_rows(self, blocks: list[Block]) -> "UpsertPlan":
        """`blocks` has the columns of `row_schema`, and at least one row."""
        blocks = list(map(widen_block, blocks, self._staged_schema, self._row_schema.types))
        key_schema = pa.schema(map(self._row_schema.field, self._key_positions))
        key_blocks = [blocks[position] for position in self._key_positions]
        for field, statistics in zip(key_schema, map(get_statistics, key_blocks), strict=True):
            if statistics.null_count or statistics.has_nan:
                raise InvalidRequestError(
                    f"key column {field.name!r} of data has a null or NaN, which equals no key"
                )
        keys = _decode_keys(key_schema, key_blocks)
        test, plan = build_key_test(keys, self.schema), copy(self)
        plan._key_columns, plan._index = test.columns, KeyIndex(test, self.schema)
        last_rows = plan._index.find_keys(key_blocks)
        for row in np.flatnonzero(last_rows != np.arange(len(keys)))[:1].tolist():
            raise InvalidRequestError(
                f"rows {row} and {last_rows[row]} of data have the same key: "
                f"{str(keys.slice(row, 1).to_pylist()[0])[:256]}"
            )
        plan.filter = _compile_key_filter(None, test, self.schema)
        plan._blocks = blocks
        assigned = sorted(self.assigned_indices)
        plan._values = decode_values(
            [blocks[cast(int, self._sources[index])] for index in assigned],
            [self.schema.field(index).type for index in assigned],
        )
        plan.byte_count = (
            plan.filter.byte_count
            + plan._index.byte_count
            + sum(map(len, blocks))
            + plan._values.get_total_buffer_size()
        )
        return plan

    def rewrite_extent(
        self, base: Extent, get_block: GetBlock, indices: Indices | None, steps: Steps = ()
    ) -> RewrittenBlocks:
        row_count = base.row_count + base.deleted_count
        key_blocks = gather_blocks([(list(map(get_block, self._key_columns)), indices)])
        matched_rows = self._index.find_keys(key_blocks)
        # A key can match any number of rows, and each gets a copy of its values.
        taken_bytes = measure_taken_bytes(self._values, matched_rows)
        check_value_bytes(taken_bytes - self._values.get_total_buffer_size())
        blocks = {index: get_block(index) for index in sorted(self.assigned_indices)}
        changed = blocks and replace_values(
            blocks, self.schema, indices, self._values.take(matched_rows)
        )
        if not changed:
            return RewrittenBlocks({}, None, matched_rows=matched_rows)
        live_indices, ranks = None, np.arange(row_count) if indices is None else indices
        if base.deleted_count:
            is_deleted = read_deleted_rows(get_block, len(self.schema), row_count)
            live_indices = list_live_rows(is_deleted)
            ranks = np.searchsorted(live_indices, ranks)
        ancestry = record_update(base, ranks, (get_field_id(self.schema[i]) for i in changed))
        return RewrittenBlocks(changed, None, live_indices, ancestry, matched_rows)

    def gather_unmatched_rows(self, matched_rows: Indices) -> list[Block] | None:
        """Return the rows to insert, with all columns of the array."""
        is_unmatched = np.ones(get_row_count(self._blocks[0]), np.bool_)
        is_unmatched[matched_rows] = False
        if not is_unmatched.any():
            return None
        for field, source in zip(self.schema, self._sources, strict=True):
            if source is None and not field.nullable:
                raise InvalidRequestError(
                    f"row {is_unmatched.argmax()} of data matches no row, and cannot be inserted "
                    f"without the non-nullable column {field.name!r}"
                )
        blocks = gather_blocks([(self._blocks, np.flatnonzero(is_unmatched).astype(np.int32))])
        return arrange_blocks(blocks, self._sources, self.schema)
