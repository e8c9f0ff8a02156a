"""Records the values of dictionary columns, in their order, in the metadata of a schema."""

from collections.abc import Mapping

import msgspec
import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.schema import (
    DICTIONARY_METADATA_KEY,
    get_recorded_dictionary,
    remove_recorded_dictionary,
)
from shardwire.zstd import compress_frame

MAX_DICTIONARY_BYTES = 256 << 10
# Every ticket carries the schema, so its dictionaries must compress to a small total.
_MAX_COMPRESSED_BYTES = 16 << 10
# Polars lists an Enum's values here, each as "LENGTH;TEXT", and reads any other value as null.
_ENUM_KEYS = (b"_PL_ENUM_VALUES2", b"_PL_ENUM_VALUES")


def list_dictionary_indices(schema: pa.Schema) -> list[int]:
    return [index for index, field in enumerate(schema) if pa.types.is_dictionary(field.type)]


def find_enum_key(field: pa.Field) -> bytes | None:
    metadata = field.metadata if pa.types.is_dictionary(field.type) else None
    return next((key for key in _ENUM_KEYS if key in (metadata or ())), None)


def has_order(field: pa.Field) -> bool:
    return bool(pa.types.is_dictionary(field.type) and (field.type.ordered or find_enum_key(field)))


def get_categories(field: pa.Field) -> list[bytes]:
    categories: list[bytes] = []
    try:
        if (recorded := get_recorded_dictionary(field)) is not None:
            categories = recorded.to_pylist()
        if not categories and (key := find_enum_key(field)):
            text, start = field.metadata[key], 0
            while start < len(text):
                value_start = text.index(b";", start) + 1
                start = value_start + abs(int(text[start : value_start - 1]))
                categories.append(text[value_start:start])
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidRequestError(
            f"the categories in the metadata of column {field.name!r} are malformed: {error}"
        ) from None
    return categories


def remove_categories(field: pa.Field) -> pa.Field:
    field = remove_recorded_dictionary(field)
    if not find_enum_key(field):
        return field
    return field.with_metadata({k: v for k, v in field.metadata.items() if k not in _ENUM_KEYS})


def list_used_values(column: pa.Array) -> list[bytes]:
    if isinstance(column, pa.DictionaryArray):
        column = column.dictionary.cast(pa.large_binary()).take(column.indices.unique())
    return list(column.cast(pa.large_binary()).drop_null().unique().to_pylist())


def list_new_values(field: pa.Field, column: pa.Array) -> list[bytes]:
    known = set(get_categories(field))
    return [value for value in list_used_values(column) if value not in known]


def check_enum_values(field: pa.Field, column: pa.Array) -> None:
    if find_enum_key(field) and (values := list_new_values(field, column)):
        raise InvalidRequestError(
            f"column {field.name!r} is a Polars Enum without the value {_format_value(values[0])}: "
            "add it first, by appending a frame whose Enum has it, even one without rows"
        )


def merge_categories(field: pa.Field, added: list[bytes]) -> list[bytes]:
    """Return an order that agrees with the categories of `field` and with `added`."""
    known = get_categories(field)
    ranks = {value: rank for rank, value in enumerate(known)}
    merged, new_values, start = list[bytes](), list[bytes](), 0
    for value in added:
        if (rank := ranks.get(value)) is None:
            new_values.append(value)
        elif rank < start:
            raise InvalidRequestError(
                f"column {field.name!r} orders the category {_format_value(value)} before "
                f"{_format_value(known[start - 1])}, but the new rows have the opposite order: "
                "reorder their categories, or write them as strings"
            )
        else:
            merged += [*known[start:rank], *new_values, value]
            new_values, start = [], rank + 1
    return merged + known[start:] + new_values


def _format_value(value: bytes) -> str:
    return repr(value[:64].decode(errors="replace"))


def record_categories(schema: pa.Schema, changed: Mapping[int, list[bytes]]) -> pa.Schema:
    """Set the categories of the columns with these indices. Only ordered ones must fit."""
    if all(get_categories(schema[index]) == values for index, values in changed.items()):
        return schema
    fields, free_bytes = list(schema), _MAX_COMPRESSED_BYTES
    for index in sorted(list_dictionary_indices(schema), key=lambda i: not has_order(fields[i])):
        values = changed[index] if index in changed else get_categories(fields[index])
        field = fields[index] = remove_recorded_dictionary(fields[index])
        if not values:
            continue
        # The size of a dictionary includes its four-byte offsets.
        if sum(map(len, values)) + 4 * len(values) <= MAX_DICTIONARY_BYTES:
            encoded = msgspec.msgpack.encode(values)
            if (size := len(compress_frame(encoded))) <= free_bytes:
                free_bytes -= size
                # Latin-1 maps bytes to text, and Arrow requires metadata to be valid UTF-8.
                entries = {DICTIONARY_METADATA_KEY: encoded.decode("latin-1").encode()}
                if key := find_enum_key(field):
                    entries[key] = b"".join(b"%d;%s" % (len(value), value) for value in values)
                fields[index] = field.with_metadata((field.metadata or {}) | entries)
                continue
        if has_order(field):
            raise InvalidRequestError(
                f"cannot keep the order of the dictionary of column {field.name!r}: the limits are "
                f"{MAX_DICTIONARY_BYTES} bytes for one, and {_MAX_COMPRESSED_BYTES} compressed "
                "bytes for all. Write it as strings or as an unordered dictionary"
            )
    return pa.schema(fields, schema.metadata)


def merge_appended_categories(schema: pa.Schema, added: pa.Schema, has_rows: bool) -> pa.Schema:
    """Extend the ordered categories of `schema`. Rows without recorded ones keep their own."""
    changed = {
        index: merge_categories(field, get_categories(added[index]))
        for index, field in enumerate(schema)
        if has_order(field) and has_order(added[index]) and (get_categories(field) or not has_rows)
    }
    return record_categories(schema, changed)
