"""Gives several files, or a file and an array, one schema."""

import json
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from shardwire.arrays.compatibility import format_extension, get_plain_form
from shardwire.errors import InvalidRequestError
from shardwire.files.common_types import find_common_type
from shardwire.files.implicit_columns import list_row_number_columns
from shardwire.limits import suggest_name

# Tells by a column's name whether it has no value, so that its type says nothing.
NullTest = Callable[[str], bool]

_UNKNOWN_PANDAS_TYPE = {"pandas_type": "object", "numpy_type": "object", "metadata": None}


def select_columns(path: Path, schema: pa.Schema, columns: Sequence[str]) -> pa.Schema:
    for name in columns:
        if name not in schema.names:
            suggestion = suggest_name(name, schema.names)
            raise InvalidRequestError(f"{path} has no column {name!r}{suggestion}")
    return pa.schema(map(schema.field, columns), schema.metadata)


def remove_row_numbers(schema: pa.Schema, expected: pa.Schema | None) -> pa.Schema:
    """Remove pandas' unnamed index unless `expected` has it. Only a filtered frame saves it."""
    for name in list_row_number_columns(schema) if len(schema) > 1 else ():
        if expected is None or name not in expected.names:
            schema = schema.remove(schema.get_field_index(name))
    return schema


def align_fields(
    schema: pa.Schema,
    expected_schema: pa.Schema,
    is_convertible: Callable[[pa.DataType, pa.DataType], bool],
    has_only_nulls: NullTest,
) -> pa.Schema:
    """Apply the column order of `expected_schema`, and those of its types that hold the values."""
    names = set(schema.names)
    if len(names) < len(schema) or not names <= set(expected_schema.names):
        return schema
    fields = []
    for expected in (field for field in expected_schema if field.name in names):
        field = schema.field(expected.name)
        # The forms of strings are interchangeable, and a dictionary states an order.
        if get_plain_form(field.type) != get_plain_form(expected.type):
            is_plain = not (format_extension(field) or format_extension(expected))
            if is_plain and is_convertible(field.type, expected.type):
                is_text = pa.types.is_dictionary(expected.type) and field.type != pa.null()
                field = field.with_type(expected.type.value_type if is_text else expected.type)
            elif has_only_nulls(field.name):
                field = expected.with_nullable(field.nullable)
        fields.append(field)
    return pa.schema(fields, schema.metadata)


def merge_schemas(
    schema: pa.Schema, other: pa.Schema, has_only_nulls: NullTest, other_has_only_nulls: NullTest
) -> pa.Schema:
    """Widen the fields of `schema` to hold those of `other`. One without a common type stays."""
    others = {field.name: field for field in other}
    fields, pandas_types = [], {}
    for field in schema:
        merged, added = field, others.get(field.name, field)
        if field.type != added.type:
            is_plain = not (format_extension(field) or format_extension(added))
            common_type = find_common_type(field.type, added.type) if is_plain else None
            # Lists without values do not show whether the column has vectors.
            is_undecided = (
                field.type.num_fields
                and added.type.num_fields
                and (has_only_nulls(field.name) or other_has_only_nulls(field.name))
            )
            if common_type is not None and not is_undecided:
                merged = added if common_type == added.type else field.with_type(common_type)
            elif not other_has_only_nulls(field.name) and has_only_nulls(field.name):
                merged = added
        if merged.type != field.type:
            source = other if merged is added else None
            pandas_types[field.name] = _find_pandas_type(source, field.name)
        fields.append(merged.with_nullable(field.nullable or added.nullable))
    return _set_pandas_types(pa.schema(fields, schema.metadata), pandas_types)


def _find_pandas_type(schema: pa.Schema | None, name: str) -> dict[str, object]:
    with suppress(ValueError, LookupError, TypeError):
        for entry in schema.pandas_metadata["columns"] if schema else ():
            if entry["field_name"] == name:
                return {key: entry[key] for key in _UNKNOWN_PANDAS_TYPE}
    return dict(_UNKNOWN_PANDAS_TYPE)


def _set_pandas_types(schema: pa.Schema, types: dict[str, dict[str, object]]) -> pa.Schema:
    """pandas would convert a widened column back to the type that the metadata names."""
    if not types:
        return schema
    with suppress(ValueError, LookupError, TypeError):
        metadata = schema.pandas_metadata
        for entry in metadata["columns"]:
            entry.update(types.get(entry["field_name"], {}))
        return schema.with_metadata(schema.metadata | {b"pandas": json.dumps(metadata)})
    return schema


def append_partition_field(schema: pa.Schema, name: str, data_type: pa.DataType) -> pa.Schema:
    """A partition column gets its type from the directory names, not from the saved frame."""
    with suppress(ValueError, LookupError, TypeError):
        metadata = schema.pandas_metadata
        if all(entry["name"] != name for entry in metadata["columns"]):
            # The other columns' labels may have another type than text.
            metadata["column_indexes"] = []
        for entry in metadata["columns"]:
            if entry["name"] == name and not _has_same_kind(entry, data_type):
                entry.update(_UNKNOWN_PANDAS_TYPE)
        schema = schema.with_metadata(schema.metadata | {b"pandas": json.dumps(metadata)})
    return schema.append(pa.field(name, data_type))


def _has_same_kind(entry: dict[str, str], data_type: pa.DataType) -> bool:
    """Without their nullable pandas type, values beside a null would become floats or objects."""
    if data_type == pa.string():
        return entry["numpy_type"] in ("string", "str")
    if data_type == pa.bool_():
        return entry["pandas_type"] == "bool"
    return entry["pandas_type"].startswith(("int", "uint")) and pa.types.is_integer(data_type)


def format_fields(schema: pa.Schema) -> str:
    return ", ".join(
        f"{field.name}: {field.type}{'' if field.nullable else ' not null'}" for field in schema
    )
