"""Decides whether rows with one schema can be stored in an array with another."""

import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name
from shardwire.schema import is_string_type

_PLAIN_FORMS = {
    pa.large_string(): pa.string(),
    pa.string_view(): pa.string(),
    pa.large_binary(): pa.binary(),
    pa.binary_view(): pa.binary(),
}


def check_schemas_match(expected: pa.Schema, actual: pa.Schema, origin: str) -> None:
    """Require the same names and types, apart from the form of strings, which is not stored.

    `origin` says in the error message where `expected` comes from.
    """
    is_identical = actual.equals(expected, check_metadata=True)
    if not is_identical and (difference := _find_difference(expected, actual)):
        raise InvalidRequestError(f"schema does not match that of {origin}: {difference}")


def _find_difference(expected: pa.Schema, actual: pa.Schema) -> str | None:
    missing = sorted(set(expected.names) - set(actual.names))
    if unexpected := sorted(set(actual.names) - set(expected.names)):
        suggestion = suggest_name(unexpected[0], missing)
        return f"unexpected columns {unexpected}, missing columns {missing}{suggestion}"
    if missing:
        return f"missing columns {missing}"
    for index, (expected_field, field) in enumerate(zip(expected, actual, strict=True)):
        if field.name != expected_field.name:
            return f"column {index} is {field.name!r}, expected {expected_field.name!r}"
        if get_plain_form(field.type) != get_plain_form(expected_field.type):
            return f"column {field.name!r} has type {field.type}, expected {expected_field.type}"
        if (extension := _format_extension(field)) and not is_string_type(field.type):
            expected_type = _format_extension(expected_field) or str(expected_field.type)
            if extension != expected_type:
                return f"column {field.name!r} has type {extension}, expected {expected_type}"
    return None


def _format_extension(field: pa.Field) -> str:
    """Describe an unregistered extension type, such as a pandas period and its frequency."""
    metadata = field.metadata or {}
    parts = (metadata.get(b"ARROW:extension:" + key, b"") for key in (b"name", b"metadata"))
    return b"".join(parts).decode(errors="backslashreplace")


def get_plain_form(data_type: pa.DataType) -> pa.DataType:
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    return _PLAIN_FORMS.get(data_type, data_type)
