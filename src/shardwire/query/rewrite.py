"""Computes the blocks that an update or a delete makes of one extent."""

from collections.abc import Mapping, Sequence
from functools import cache

import numpy as np

# pyarrow imports it on first use, which would add 65 ms to each worker's first update.
import numpy.ma
import pyarrow as pa

from shardwire.arrays.categories import (
    CategoryOrder,
    check_enum_values,
    find_enum_key,
    get_categories,
    has_order,
    lacks_record,
    list_new_values,
    merge_categories,
    record_categories,
)
from shardwire.encoding import Block, Indices, encode_column, gather_blocks
from shardwire.errors import InvalidRequestError
from shardwire.expressions import Filter, resolve_columns
from shardwire.expressions.caching import cache_compilation
from shardwire.expressions.casts import build_assignment, convert_array
from shardwire.expressions.compiler import Compiler
from shardwire.expressions.copies import count_fitting_rows, split_rows
from shardwire.expressions.expression import Expression, check_value_bytes, report_evaluation_errors
from shardwire.expressions.parsing import parse_sql
from shardwire.expressions.rows import BlockRows, GetBlock
from shardwire.expressions.subsets import resolve_key_columns
from shardwire.limits import MAX_FILTER_LENGTH, MAX_QUERY_LENGTH, check_limit
from shardwire.manifest.deletion_filters import Condition, describe_condition
from shardwire.manifest.deletions import encode_deletion_vector, list_live_rows, read_deleted_rows
from shardwire.manifest.lineage import record_delete, record_update
from shardwire.model.metadata import Extent
from shardwire.model.schema import deserialize_schema, get_field_id, is_nested_type, is_string_type
from shardwire.query.column_plan import compile_column_change
from shardwire.query.extent_plan import ExtentPlan, RewrittenBlocks, Steps
from shardwire.query.keyed_plan import UpsertPlan
from shardwire.query.messages import Mutation
from shardwire.query.patching import splice_rows


class MutationPlan(ExtentPlan):
    """An update or a delete."""

    _condition: Condition | None = None

    def __init__(self, mutation: Mutation, schema: pa.Schema) -> None:
        super().__init__(schema, schema)
        if mutation.where is not None:
            # compile_filter could wait for a thread that waits for this thread's compilation lock.
            self.filter = Filter(parse_sql(mutation.where, "filter", MAX_FILTER_LENGTH), schema)
        if mutation.assignments is None:
            key_indices: Sequence[int] = ()
            if mutation.rows is not None:
                key_indices = resolve_key_columns(deserialize_schema(mutation.rows.schema), schema)
            self._condition = describe_condition(mutation.where, self.filter, schema, key_indices)
        self._assignments, compiler = None, Compiler(schema)
        if mutation.assignments is not None:
            self._assignments = _compile_assignments(mutation.assignments, compiler)
        self.assigned_indices = frozenset(self._assignments or ())
        self._used_indices = self.assigned_indices | compiler.column_indices
        self.next_schema = _add_assigned_categories(schema, self._assignments or {})

    def rewrite_extent(
        self, base: Extent, get_block: GetBlock, indices: Indices | None, steps: Steps = ()
    ) -> RewrittenBlocks:
        if self._assignments is None and (indices is None or len(indices) == base.row_count):
            return RewrittenBlocks({}, [])
        get_block, column_count = cache(get_block), len(self.schema)
        is_deleted = np.zeros(base.row_count + base.deleted_count, np.bool_)
        if base.deleted_count:
            is_deleted = read_deleted_rows(get_block, column_count, len(is_deleted))
        is_match, was_live = np.zeros_like(is_deleted), ~is_deleted
        is_match[slice(None) if indices is None else indices] = True
        ranks = np.flatnonzero(is_match[was_live] if base.deleted_count else is_match)
        changed: dict[int, Block] = {}

        def get_latest_block(index: int) -> Block:
            return changed[index] if index in changed else get_block(index)

        if self._assignments is None:
            is_deleted |= is_match
            changed[column_count] = encode_deletion_vector(is_deleted)
            ancestry = record_delete(base, ranks)
        else:
            for plan, rows in steps or [(self, indices)]:
                assert isinstance(plan, MutationPlan)
                if rows is None or len(rows) or not steps:
                    changed |= plan._assign_columns(
                        plan._assignments or {},
                        get_latest_block,
                        len(is_deleted),
                        rows,
                    )
            ancestry = record_update(base, ranks, (get_field_id(self.schema[i]) for i in changed))
        blocks = list(map(get_latest_block, range(column_count)))
        live_indices = list_live_rows(is_deleted) if is_deleted.any() else None
        return RewrittenBlocks(changed, blocks, live_indices, ancestry, condition=self._condition)

    def _assign_columns(
        self,
        assignments: Mapping[int, Expression],
        get_block: GetBlock,
        row_count: int,
        indices: Indices | None,
    ) -> dict[int, Block]:
        matching_rows = BlockRows(self.schema, get_block, row_count, indices)
        blocks = {index: get_block(index) for index in self._used_indices}
        max_row_count = count_fitting_rows(self.schema, blocks, matching_rows.row_count, {})
        replacements, byte_count = {}, 0
        for index, expression in assignments.items():
            field, parts = self.next_schema.field(index), list[Block]()
            for _, rows in split_rows(matching_rows, max_row_count):
                parts.append(_compute_block(expression, field, rows))
                check_value_bytes(byte_count + sum(map(len, parts)))
            patches = gather_blocks([([part], None) for part in parts]) if parts[1:] else parts
            [replacements[index]] = splice_rows([get_block(index)], indices, patches)
            byte_count += len(replacements[index])
            check_value_bytes(byte_count)
        return replacements


def _compute_block(expression: Expression, field: pa.Field, rows: BlockRows) -> Block:
    with report_evaluation_errors(f"the assignment to column {field.name!r}"):
        values = expression.evaluate(rows)
        if values.null_count and not field.nullable:
            raise InvalidRequestError(f"cannot assign NULL to non-nullable {field.name!r}")
        check_enum_values(field, values)
        if pa.types.is_float16(field.type):
            values = convert_array(values, field.type)
        elif not (is_string_type(field.type) or is_nested_type(field.type)):
            # All forms of a string or nested type have the same blocks.
            values = values.cast(field.type)
        return encode_column(values)


@cache_compilation(get_schema_key=bytes, get_length=lambda mutation: mutation.text_length)
def compile_mutation(mutation: Mutation, serialized_schema: bytes) -> ExtentPlan:
    """The plan of a mutation with staged rows does not have them yet: see load_plan."""
    schema, rows = deserialize_schema(serialized_schema), mutation.rows
    if mutation.columns is not None:
        return compile_column_change(mutation.columns, schema)
    if rows is not None and mutation.assignments is not None:
        return UpsertPlan(schema, deserialize_schema(rows.schema), rows.on)
    return MutationPlan(mutation, schema)


def count_step_rows(base: Extent, steps: Steps) -> tuple[int, ...]:
    """Return the row count of each step. A row that several delete counts for the first."""
    counts, live_count = [], base.row_count
    is_deleted = np.zeros(base.row_count + base.deleted_count if steps else 0, np.bool_)
    for plan, rows in steps:
        counts.append(live_count if rows is None else int(np.count_nonzero(~is_deleted[rows])))
        if not plan.assigned_indices:
            is_deleted[slice(None) if rows is None else rows] = True
            live_count -= counts[-1]
    return tuple(counts)


def _compile_assignments(
    assignments: Sequence[tuple[str, str]], compiler: Compiler
) -> dict[int, Expression]:
    if not assignments:
        raise InvalidRequestError("assignments must name at least one column")
    names, texts = zip(*assignments, strict=True)
    check_limit("total length of the assignments", sum(map(len, texts)), MAX_QUERY_LENGTH)
    schema, expressions = compiler.schema, {}
    for index, text in zip(resolve_columns(schema, names), texts, strict=True):
        field = schema.field(index)
        try:
            node = parse_sql(text, "expression", MAX_QUERY_LENGTH)
            expressions[index] = compiler.compile_node(node, field.type, build_assignment)
        except InvalidRequestError as error:
            raise InvalidRequestError(f"cannot assign to column {field.name!r}: {error}") from None
    return expressions


def _add_assigned_categories(schema: pa.Schema, assignments: Mapping[int, Expression]) -> pa.Schema:
    changed = {}
    for index, expression in assignments.items():
        if find_enum_key(field := schema[index]):
            if expression.constant is not None:
                new_values = list_new_values(field, pa.repeat(expression.constant, 1))
                changed[index] = merge_categories(field, CategoryOrder([], tuple(new_values)))
        elif has_order(field) and expression.categories:
            changed[index] = _merge_source_categories(field, expression.categories.field)
    return record_categories(schema, changed)


def _merge_source_categories(field: pa.Field, source: pa.Field) -> CategoryOrder:
    """A column that has every category of `source` keeps its own order."""
    if field.name != source.name and (unrecorded := list(filter(lacks_record, (field, source)))):
        raise InvalidRequestError(
            f"cannot assign to column {field.name!r}: an earlier release stored column "
            f"{unrecorded[0].name!r} without its categories. Append a frame that has them, even "
            "one without rows, or cast the value with ::VARCHAR"
        )
    values = get_categories(source)
    is_known = set(values) <= set(get_categories(field))
    return merge_categories(field, CategoryOrder([] if is_known else values))
