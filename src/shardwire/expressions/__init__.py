"""SQL expressions over column blocks, shared by pull, read, update, delete and query."""

from shardwire.expressions.columns import resolve_columns
from shardwire.expressions.filters import Filter, compile_filter

__all__ = ["Filter", "compile_filter", "resolve_columns"]
