"""Row filters, which decide whole blocks by their statistics where they can."""

from collections import deque

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from shardwire.encoding import Indices, Statistics, get_statistics
from shardwire.expressions.compiler import Compiler, split_terms
from shardwire.expressions.expression import Expression, GetStatistics, report_evaluation_errors
from shardwire.expressions.logic import intersect_ranges
from shardwire.expressions.masks import find_true_rows
from shardwire.expressions.parsing import parse_sql
from shardwire.expressions.rows import BlockRows, GetBlock
from shardwire.limits import MAX_FILTER_LENGTH

_MAX_NARROWING_FRACTION = 0.2


class Filter:
    """A compiled `where` condition. It is immutable, so threads can share it."""

    def __init__(self, condition: exp.Expr, schema: pa.Schema) -> None:
        compiler = Compiler(schema)
        self._schema = schema
        self._terms = intersect_ranges(
            [compiler.compile_node(term, pa.bool_()) for term in split_terms(condition, exp.And)]
        )
        self.column_indices = sorted(compiler.column_indices)

    def may_match(self, get_column_statistics: GetStatistics) -> bool:
        """Return False if no row that the statistics describe can satisfy the condition."""
        return all(True in term.predict_outcomes(get_column_statistics) for term in self._terms)

    def select_rows(self, get_block: GetBlock, row_count: int) -> Indices | None:
        """Return the sorted indices of an extent's matching rows, or None if all rows match."""

        def get_column_statistics(index: int) -> Statistics:
            return get_statistics(get_block(index))

        undecided_terms = []
        for term in self._terms:
            outcomes = term.predict_outcomes(get_column_statistics)
            if True not in outcomes:
                return np.empty(0, np.int32)
            if len(outcomes) > 1:
                undecided_terms.append(term)
        with report_evaluation_errors("the filter"):
            indices = self._evaluate_terms(undecided_terms, get_block, row_count, None)
        return None if indices is None or len(indices) == row_count else indices

    def _evaluate_terms(
        self, terms: list[Expression], get_block: GetBlock, row_count: int, indices: Indices | None
    ) -> Indices | None:
        """Narrow `indices` by each term. After a selective one, only its rows are decoded."""
        pending = deque(terms)
        while pending and (indices is None or len(indices)):
            rows = BlockRows(self._schema, get_block, row_count, indices)
            mask = pending.popleft().evaluate(rows)
            while pending and mask.true_count > _MAX_NARROWING_FRACTION * rows.row_count:
                mask = pc.and_kleene(mask, pending.popleft().evaluate(rows))
            indices = find_true_rows(mask) if indices is None else indices[find_true_rows(mask)]
        return indices


def compile_filter(where: str, schema: pa.Schema) -> Filter:
    """Parse and type-check `where`. Raises InvalidRequestError with the cause."""
    return Filter(parse_sql(where, "filter", MAX_FILTER_LENGTH), schema)
