"""Estimates the memory that expressions take, as a number of copies of each column."""

from collections import Counter
from collections.abc import Iterable

import pyarrow as pa
from sqlglot import exp

from shardwire.expressions.columns import ColumnResolver
from shardwire.expressions.compiler import split_terms

# The result is a boolean or a number, so the operands are freed as soon as it is computed.
_REDUCING_OPERATORS = (
    *(exp.Predicate, exp.RegexpLike, exp.StartsWith, exp.EndsWith, exp.Contains),
    exp.Length,
)


def count_column_copies(nodes: Iterable[exp.Expr], schema: pa.Schema) -> dict[int, int]:
    """Return, by column index, how many values besides the first are in memory together."""
    resolver = ColumnResolver(schema)
    _, peak_counts = _count_operand_copies(nodes, resolver)
    return {index: count - 1 for index, count in peak_counts.items() if count > 1}


def _count_operand_copies(
    nodes: Iterable[exp.Expr], resolver: ColumnResolver, are_disjoint: bool = False
) -> tuple[Counter[int], Counter[int]]:
    """Return the copies that the results of `nodes` hold, and the peak during their evaluation."""
    result_counts, temporary_counts = Counter[int](), Counter[int]()
    for node in nodes:
        if isinstance(node, exp.Literal):
            continue
        counts, peak_counts = _count_node_copies(node, resolver)
        for index, peak_count in peak_counts.items():
            pair = result_counts[index], counts[index]
            result_counts[index] = max(pair) if are_disjoint else sum(pair)
            temporary_counts[index] = max(temporary_counts[index], peak_count - counts[index])
    return result_counts, result_counts + temporary_counts


def _count_node_copies(
    node: exp.Expr, resolver: ColumnResolver
) -> tuple[Counter[int], Counter[int]]:
    if isinstance(node, exp.Column):
        counts = Counter(resolver.list_matches(".".join(part.name for part in node.parts)))
        return counts, counts
    if isinstance(node, exp.And | exp.Or):
        return _count_operand_copies(split_terms(node, type(node)), resolver)
    # Each branch of a CASE is evaluated on its own rows.
    counts, peak_counts = _count_operand_copies(
        node.iter_expressions(), resolver, are_disjoint=isinstance(node, exp.Case)
    )
    return Counter() if isinstance(node, _REDUCING_OPERATORS) else counts, peak_counts
