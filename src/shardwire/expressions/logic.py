"""Three-valued logic, null tests and conditional expressions."""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.expressions.casts import coerce_operand, unify_operands
from shardwire.expressions.conditions import And, IsNotNull, IsTrue, Not, Or
from shardwire.expressions.expression import (
    Expression,
    build_call,
    build_choice,
)
from shardwire.expressions.masks import find_true_rows
from shardwire.expressions.rows import Rows
from shardwire.model.leaves import cast_array


def build_not(operand: Expression) -> Expression:
    operand = coerce_operand(operand, pa.bool_())
    return replace(build_call(pc.invert, pa.bool_(), operand), condition=Not(operand.condition))


def build_and(operands: Sequence[Expression]) -> Expression:
    return _build_connective(operands, And)


def build_or(operands: Sequence[Expression]) -> Expression:
    return _build_connective(operands, Or)


def _build_connective(operands: Sequence[Expression], connective: type[And | Or]) -> Expression:
    terms = [coerce_operand(operand, pa.bool_()) for operand in operands]
    combine = pc.or_kleene if connective is Or else pc.and_kleene

    def evaluate(rows: Rows) -> pa.Array:
        return reduce(combine, (term.evaluate(rows) for term in terms))

    condition = connective(tuple(term.condition for term in terms))
    return Expression(pa.bool_(), evaluate, condition=condition)


def build_is_null(operand: Expression) -> Expression:
    result, index = build_call(pc.is_null, pa.bool_(), operand), operand.column_index
    return result if index is None else replace(result, condition=Not(IsNotNull(index)))


def build_is_true(operand: Expression) -> Expression:
    operand = coerce_operand(operand, pa.bool_())
    result = build_call(lambda values: values.fill_null(False), pa.bool_(), operand)
    return replace(result, condition=IsTrue(operand.condition))


def build_case(conditions: Sequence[Expression], results: Sequence[Expression]) -> Expression:
    """Build CASE. `results` has one more element than `conditions`: the default.

    A branch sees only its own rows, so a condition can guard against an overflow.
    """
    conditions = [coerce_operand(condition, pa.bool_()) for condition in conditions]
    results = unify_operands(results)

    def evaluate(rows: Rows) -> pa.Array:
        remaining = np.arange(rows.row_count, dtype=np.int32)
        branch_indices, branch_values = [], []
        for condition, result in zip(conditions, results, strict=False):
            matches = find_true_rows(condition.evaluate(rows.take_rows(remaining)))
            branch_indices.append(remaining[matches])
            branch_values.append(result.evaluate(rows.take_rows(branch_indices[-1])))
            remaining = np.delete(remaining, matches)
        branch_values.append(results[-1].evaluate(rows.take_rows(remaining)))
        for values in branch_values:
            if len(values) == rows.row_count:
                return values
        permutation = np.empty(rows.row_count, np.int32)
        permutation[np.concatenate([*branch_indices, remaining])] = np.arange(rows.row_count)
        return pa.concat_arrays(branch_values).take(permutation)

    return build_choice(results, evaluate)


def _fill_nulls(values: pa.Array, others: pa.Array) -> pa.Array:
    if not pa.types.is_nested(values.type):
        return pc.coalesce(values, others)
    # A batch of huge vectors has one row, which must not be copied.
    if values.null_count in (0, len(values)):
        return others if values.null_count else values
    # Arrow's coalesce fails on nested UUIDs.
    indices = np.arange(len(values)) + len(values) * np.asarray(values.is_null())
    return pa.concat_arrays([values, others]).take(indices)


def build_coalesce(*operands: Expression) -> Expression:
    values = unify_operands(operands)

    def evaluate(rows: Rows) -> pa.Array:
        # Arrow changes a negative decimal scale to zero.
        result = reduce(_fill_nulls, (each.evaluate(rows) for each in values))
        return cast_array(result, values[0].type)

    return build_choice(values, evaluate)
