"""Converts pyarrow expressions to the nodes of `pushdown`.

An expression has no public structure. Its pickle is an IPC file: the schema's metadata lists the
nodes in prefix order, and the only row has the literals and the function options.
"""

import ctypes
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from shardwire.client.pushdown import Call, Column, Node

_FUNCTIONS = {
    "and_kleene": "AND",
    "or_kleene": "OR",
    "invert": "NOT",
    "equal": "=",
    "not_equal": "<>",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
    "is_nan": "isnan",
}
_STRING_FUNCTIONS = {
    "starts_with": "starts_with",
    "ends_with": "ends_with",
    "match_substring": "contains",
}
# Values of SetLookupOptions.null_matching_behavior.
_MATCH_NULLS, _SKIP_NULLS = 0, 1


class _CSchema(ctypes.Structure):
    """ArrowSchema of the C data interface."""

    _fields_ = [
        (name, ctypes.c_int64 if name in ("flags", "n_children") else ctypes.c_void_p)
        for name in (
            *("format", "name", "metadata", "flags", "n_children"),
            *("children", "dictionary", "release", "private_data"),
        )
    ]


def parse_expression(expression: pc.Expression, schema: pa.Schema) -> Node:
    """An expression that cannot be parsed becomes an unknown function of all columns."""
    unknown = Call("unknown", tuple(map(Column, schema.names)))
    try:
        file = pa.ipc.open_file(expression.__reduce__()[1][0])
    except pa.ArrowException:
        # It refers to a column by index.
        return unknown
    batch = file.get_batch(0)
    # The arguments and the options of the calls that have begun.
    calls: list[tuple[list[Node], dict[str, pa.Scalar]]] = [([], {})]
    entries = _iterate_metadata(file.schema)
    for key, value in entries:
        arguments, options = calls[-1]
        if key == "call":
            calls.append(([], {}))
        elif key == "literal":
            arguments.append(batch.column(int(value))[0])
        elif key == "field_ref":
            arguments.append(Column(value))
        elif key == "nested_field_ref":
            path = [next(entries)[1] for _ in range(int(value))]
            arguments.append(Call("field", (Column(path[0]),)))
        elif key == "options":
            options.update(batch.column(int(value))[0].items())
        elif key == "end":
            calls.pop()
            calls[-1][0].append(_convert_call(value, tuple(arguments), options, schema))
        else:
            return unknown
    return calls[0][0][0]


def _iterate_metadata(schema: pa.Schema) -> Iterator[tuple[str, str]]:
    """Schema.metadata is a dict, which loses repeated keys."""
    exported = _CSchema()
    schema._export_to_c(ctypes.addressof(exported))
    try:
        address, texts = exported.metadata + 4, []
        for _ in range(2 * ctypes.c_int32.from_address(exported.metadata).value):
            length = ctypes.c_int32.from_address(address).value
            texts.append(ctypes.string_at(address + 4, length).decode())
            address += 4 + length
    finally:
        # The import releases the structure.
        pa.Schema._import_from_c(ctypes.addressof(exported))
    return zip(texts[::2], texts[1::2], strict=True)


def _convert_call(
    function: str, arguments: tuple[Node, ...], options: dict[str, pa.Scalar], schema: pa.Schema
) -> Node:
    is_null = Call("IS NULL", arguments[:1])
    match function, arguments:
        case _ if function in _FUNCTIONS:
            return Call(_FUNCTIONS[function], arguments)
        case "is_valid", _:
            return _negate(is_null)
        case "is_null", _ if not (options and options["nan_is_null"].as_py()):
            return is_null
        case _ if function in _STRING_FUNCTIONS and not options["ignore_case"].as_py():
            pattern = options["pattern"].as_buffer().to_pybytes()
            if (text := pattern.decode(errors="replace")).encode() == pattern:
                return Call(_STRING_FUNCTIONS[function], (*arguments, pa.scalar(text)))
        case "is_in", (Column(name),) if name in schema.names:
            values, behavior = (
                options["value_set"].values,
                options["null_matching_behavior"].as_py(),
            )
            if behavior in (_MATCH_NULLS, _SKIP_NULLS) and _has_exact_lookup(
                values, schema.field(name).type
            ):
                member = Call("is_in", (*arguments, values.drop_null()))
                matches_null = behavior == _MATCH_NULLS and values.null_count
                return Call("OR", (is_null, member)) if matches_null else member
        case "if_else", (
            Call("NOT", (Call("IS NULL", (Column() as column,)),)),
            Call("is_in", (Column() as operand, values)),
            pa.BooleanScalar(is_valid=False),
        ) if column == operand:
            # DuckDB's form of IN.
            return Call("IN", (column, values))
    return Call(f"arrow.{function}", arguments)


def _negate(condition: Node) -> Call:
    return Call("NOT", (condition,))


def _has_exact_lookup(values: pa.Array, column_type: pa.DataType) -> bool:
    """is_in casts one side to the other's type, and compares floats by their bits."""
    if pa.types.is_floating(column_type):
        return values.type == column_type and 0.0 not in values.to_pylist()
    return not pa.types.is_temporal(column_type) or values.type == column_type
