"""Parses SQL text within limits on its length and depth, and prints it for messages."""

import sys

from sqlglot import exp
from sqlglot.dialects.duckdb import DuckDB

from shardwire.expressions.grammar import ExpressionParser
from shardwire.limits import MAX_FILTER_DEPTH, check_limit
from shardwire.model.statement_time import split_time

# The key in a clock function's `meta` for the time that `bind_time` gave to the text.
BOUND_TIME_KEY = "bound_time"
_DIALECT = DuckDB()
_MAX_EXCERPT_LENGTH = 80
_FRAMES_PER_LEVEL = 40
_LEVEL_FREE_NODES = (exp.Paren, exp.Column, exp.Identifier, exp.Literal, exp.Boolean)

# Parsing, compiling and printing are recursive.
sys.setrecursionlimit(max(sys.getrecursionlimit(), 1000 + MAX_FILTER_DEPTH * _FRAMES_PER_LEVEL))


def parse_sql(
    text: str, kind: str, max_length: int, parser_type: type[ExpressionParser] = ExpressionParser
) -> exp.Expr:
    """Parse one expression or statement. `kind` names it in errors, for example "filter"."""
    text, bound_time = split_time(text)
    check_limit(f"{kind} length", len(text), max_length)
    parser = parser_type(text, kind)
    root = parser.parse_root()
    parser.require_end()
    _check_tree_depth(root, kind)
    if bound_time:
        for node in root.find_all(exp.CurrentDate, exp.CurrentTimestamp):
            node.meta[BOUND_TIME_KEY] = bound_time
    return root


def format_sql(node: exp.Expr) -> str:
    return node.sql(_DIALECT, normalize_functions="lower", comments=False)


def quote_sql(node: exp.Expr) -> str:
    """Return a short excerpt of `node` for an error message."""
    return f"`{truncate_text(format_sql(node))}`"


def _check_tree_depth(root: exp.Expr, kind: str) -> None:
    """Count the nested operators. A chain of ANDs or of ORs is one level, however long."""
    stack = [(root, 0)]
    while stack:
        node, depth = stack.pop()
        is_chained = isinstance(node, exp.And | exp.Or) and node.same_parent
        depth += not (is_chained or isinstance(node, _LEVEL_FREE_NODES))
        if depth > MAX_FILTER_DEPTH:
            check_limit(f"{kind} depth", depth, MAX_FILTER_DEPTH)
        stack += [(child, depth) for child in node.iter_expressions()]


def truncate_text(text: str) -> str:
    return text if len(text) <= _MAX_EXCERPT_LENGTH else text[:_MAX_EXCERPT_LENGTH] + "..."
