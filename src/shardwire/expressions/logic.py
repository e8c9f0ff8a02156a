"""Three-valued logic, null tests and conditional expressions."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.expressions.casts import coerce_operand, unify_operands
from shardwire.expressions.expression import (
    Expression,
    GetStatistics,
    Outcomes,
    ValueRange,
    attach_range,
    build_call,
)
from shardwire.expressions.masks import find_true_rows
from shardwire.expressions.rows import Rows


def build_not(operand: Expression) -> Expression:
    operand = coerce_operand(operand, pa.bool_())

    def predict_outcomes(get_statistics: GetStatistics) -> Outcomes:
        outcomes = operand.predict_outcomes(get_statistics)
        return frozenset(None if outcome is None else not outcome for outcome in outcomes)

    return replace(build_call(pc.invert, pa.bool_(), operand), predict_outcomes=predict_outcomes)


def build_and(operands: Sequence[Expression]) -> Expression:
    terms = intersect_ranges(operands)
    return terms[0] if len(terms) == 1 else _build_connective(terms, dominant=False)


def intersect_ranges(conjuncts: Sequence[Expression]) -> list[Expression]:
    """Combine the range tests of each column into one, which takes one pass over its block."""
    groups: dict[object, list[Expression]] = defaultdict(list)
    for term in conjuncts:
        groups[term.value_range.column_index if term.value_range else term].append(term)
    terms = []
    for group in groups.values():
        ranges = [term.value_range for term in group if term.value_range]
        if len(ranges) < 2:
            terms += group
            continue
        low, high = max(each.low for each in ranges), min(each.high for each in ranges)
        intersection = ValueRange(ranges[0].column_index, low, high)
        terms.append(attach_range(_build_connective(group, dominant=False), intersection))
    return terms


def build_or(operands: Sequence[Expression]) -> Expression:
    return _build_connective(operands, dominant=True)


def _build_connective(operands: Sequence[Expression], dominant: bool) -> Expression:
    """Build AND or OR. One operand with the value `dominant` decides the result."""
    terms = [coerce_operand(operand, pa.bool_()) for operand in operands]
    combine = pc.or_kleene if dominant else pc.and_kleene

    def evaluate(rows: Rows) -> pa.Array:
        return reduce(combine, (term.evaluate(rows) for term in terms))

    def predict_outcomes(get_statistics: GetStatistics) -> Outcomes:
        predictions = [term.predict_outcomes(get_statistics) for term in terms]
        if frozenset({dominant}) in predictions:
            return frozenset({dominant})
        outcomes = frozenset.union(*predictions)
        if all((not dominant) in prediction for prediction in predictions):
            return outcomes
        return outcomes - {not dominant}

    return Expression(pa.bool_(), evaluate, predict_outcomes=predict_outcomes)


def build_is_null(operand: Expression) -> Expression:
    result = build_call(pc.is_null, pa.bool_(), operand)
    index = operand.column_index
    if index is None:
        return result

    def predict_outcomes(get_statistics: GetStatistics) -> Outcomes:
        statistics = get_statistics(index)
        return frozenset({statistics.null_count > 0, statistics.null_count == statistics.row_count})

    return replace(result, predict_outcomes=predict_outcomes)


def build_is_true(operand: Expression) -> Expression:
    operand = coerce_operand(operand, pa.bool_())
    return replace(
        build_call(lambda values: values.fill_null(False), pa.bool_(), operand),
        predict_outcomes=lambda source: frozenset(map(bool, operand.predict_outcomes(source))),
    )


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
        permutation = np.empty(rows.row_count, np.int32)
        permutation[np.concatenate([*branch_indices, remaining])] = np.arange(rows.row_count)
        return pa.concat_arrays(branch_values).take(permutation)

    return Expression(results[0].type, evaluate)


def build_coalesce(*operands: Expression) -> Expression:
    values = unify_operands(operands)

    def evaluate(rows: Rows) -> pa.Array:
        # Arrow changes a negative decimal scale to zero.
        return reduce(pc.coalesce, (each.evaluate(rows) for each in values)).cast(values[0].type)

    return Expression(values[0].type, evaluate)
