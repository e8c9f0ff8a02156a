"""Compiles a query that only filters, computes and sorts rows into the arguments of a pull."""

from typing import NamedTuple

import pyarrow as pa

from shardwire.model.schema import validate_schema
from shardwire.query.statement import get_source_text, parse_select, resolve_statement


class RowQuery(NamedTuple):
    columns: dict[str, str]
    where: str | None
    limit: int | None
    sort_by: list[tuple[str, str]]


def compile_row_query(sql: str, schema: pa.Schema) -> RowQuery | None:
    """Return None if no pull gives the query's result."""
    statement = resolve_statement(parse_select(sql), schema, sql)
    names, keys = statement.list_column_names(), statement.sort_keys
    # Duplicate names would otherwise merge in `columns`.
    validate_schema(pa.schema((name, pa.null()) for name in names))
    if (
        statement.group_keys is not None
        or statement.is_distinct
        or statement.offset
        or (keys and statement.limit is not None)
        or any(key.nulls_first or key.node not in statement.outputs for key in keys)
    ):
        return None
    directions: dict[str, str] = {}
    for key in keys:
        name = names[statement.outputs.index(key.node)]
        directions.setdefault(name, "descending" if key.is_descending else "ascending")
    return RowQuery(
        dict(zip(names, map(get_source_text, statement.outputs), strict=True)),
        get_source_text(statement.where) if statement.where else None,
        statement.limit,
        list(directions.items()),
    )
