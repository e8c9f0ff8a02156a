"""Arrays as Polars lazy frames."""

import json
from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from shardwire.client.client import Client
from shardwire.client.pinning import PinnedVersion
from shardwire.client.pushdown import Call, Column, Node, build_filter
from shardwire.system.extras import require_extra

with require_extra("polars"):
    import polars as pl
    from polars.io.plugins import register_io_source

_OPERATORS = {
    **{"And": "AND", "LogicalAnd": "AND", "Or": "OR", "LogicalOr": "OR"},
    **{"Eq": "=", "NotEq": "<>", "Lt": "<", "LtEq": "<=", "Gt": ">", "GtEq": ">="},
}
_UNKNOWN = Call("unknown")


def scan_array(client: Client, name: str, *, version: str | None = None) -> pl.LazyFrame:
    """Return a lazy frame of one version, which stays pinned while the frame exists.

    The nodes apply its column selections, filters and limits.
    """
    source = _ArraySource(PinnedVersion.open(client, name, version))
    return register_io_source(
        source, schema=source.schema, is_pure=True, explain_name="shardwire", explain_detail=name
    )


class _ArraySource:
    def __init__(self, pinned: PinnedVersion) -> None:
        self._pinned = pinned
        self.schema = pl.DataFrame(pa.Table.from_batches([], pinned.description.schema)).schema

    def __call__(
        self,
        columns: list[str] | None,
        predicate: pl.Expr | None,
        row_count: int | None,
        batch_size: int | None,
    ) -> Iterator[pl.DataFrame]:
        """`row_count` applies before `predicate`, and `columns` has those of the predicate."""
        schema, where = self._pinned.description.schema, None
        if predicate is not None:
            where, is_complete = build_filter(_parse_predicate(predicate, schema), schema)
            predicate = None if is_complete else predicate
        rows = None if row_count is None else range(row_count)
        names = self._pinned.choose_columns(schema.names if columns is None else columns)
        with self._pinned.read(columns=names, where=where, rows=rows) as reader:
            for batch in reader:
                frame = pl.DataFrame(batch)
                if predicate is not None:
                    frame = frame.filter(predicate)
                yield pl.DataFrame(height=frame.height) if columns == [] else frame


def _parse_predicate(predicate: pl.Expr, schema: pa.Schema) -> Node:
    try:
        tree = json.loads(predicate.meta.serialize(format="json"))
        return _convert_node(predicate, tree, schema)
    except (pl.exceptions.PolarsError, RecursionError):
        return _UNKNOWN


def _convert_node(expression: pl.Expr, tree: Any, schema: pa.Schema) -> Node:
    """JSON gives the structure. It loses infinities, so values come from `expression`."""
    match tree:
        case {"Column": str(name)}:
            return Column(name)
        case {"Literal": {"Scalar": _}}:
            return _convert_literal(expression)
        case {"BinaryExpr": {"left": left, "op": str(operator), "right": right}}:
            left, right = _convert_inputs(expression, [left, right], schema)
            return _build_operation(_OPERATORS.get(operator, "unknown"), left, right, schema)
        case {"Function": {"input": list(inputs), "function": {"Boolean": function}}}:
            return _convert_boolean(function, _convert_inputs(expression, inputs, schema), schema)
        case {"Function": {"input": list(inputs), "function": {"StringExpr": function}}}:
            return _convert_string_test(function, _convert_inputs(expression, inputs, schema))
    return _UNKNOWN


def _convert_inputs(expression: pl.Expr, trees: list[Any], schema: pa.Schema) -> tuple[Node, ...]:
    pairs = zip(reversed(expression.meta.pop()), trees, strict=True)
    return tuple(_convert_node(*pair, schema) for pair in pairs)


def _convert_literal(expression: pl.Expr) -> Node:
    series = pl.select(expression).to_series()
    value_type = series.dtype.inner if isinstance(series.dtype, pl.List) else series.dtype
    if len(series) != 1 or value_type in (pl.Object, pl.Int128, pl.UInt128):
        return _UNKNOWN
    return series.to_arrow()[0]


def _build_operation(operator: str, left: Node, right: Node, schema: pa.Schema) -> Node:
    """To Polars, NaN is above every number."""
    is_greater = operator in (">", ">=")
    if is_greater or operator in ("<", "<="):
        larger = left if is_greater else right
        if isinstance(larger, Column) and pa.types.is_floating(schema.field(larger.name).type):
            complement = {">": "<=", ">=": "<", "<": ">=", "<=": ">"}[operator]
            return Call("NOT", (Call(complement, (left, right)),))
    return Call(operator, (left, right))


def _convert_boolean(function: Any, inputs: tuple[Node, ...], schema: pa.Schema) -> Node:
    match function, inputs:
        case "Not", _:
            return Call("NOT", inputs)
        case "IsNull" | "IsNan", _:
            return Call("IS NULL" if function == "IsNull" else "isnan", inputs)
        case "IsNotNull" | "IsNotNan", _:
            return Call("NOT", (_convert_boolean(function.replace("Not", ""), inputs, schema),))
        case {"IsBetween": {"closed": closed}}, (Column() as column, low, high):
            lower = ">=" if closed in ("Both", "Left") else ">"
            upper = "<=" if closed in ("Both", "Right") else "<"
            bounds = (lower, column, low), (upper, column, high)
            return Call("AND", tuple(_build_operation(*each, schema) for each in bounds))
        case {"IsIn": {"nulls_equal": False}}, (
            column,
            pa.LargeListScalar(is_valid=True) as values,
        ):
            return Call("IN", (column, values.values.drop_null()))
    return _UNKNOWN


def _convert_string_test(function: Any, inputs: tuple[Node, ...]) -> Node:
    match function:
        case "StartsWith":
            return Call("starts_with", inputs)
        case "EndsWith":
            return Call("ends_with", inputs)
        case {"Contains": {"literal": True}}:
            return Call("contains", inputs)
    return _UNKNOWN
