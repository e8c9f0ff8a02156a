"""Records the values of dictionary columns, in their order, in the metadata of a schema.

An order is never guessed: two dictionaries merge only if together they allow exactly one order.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.model.schema import (
    DICTIONARY_METADATA_KEY,
    PARTIAL_ORDER_METADATA_KEY,
    get_recorded_dictionary,
    remove_recorded_dictionary,
)
from shardwire.system.zstd import compress_frame

MAX_DICTIONARY_BYTES = 256 << 10
# Every ticket carries the schema, so its dictionaries must compress to a small total.
_MAX_COMPRESSED_BYTES = 16 << 10
# Polars lists an Enum's values here, each as "LENGTH;TEXT", and reads any other value as null.
_ENUM_KEYS = (b"_PL_ENUM_VALUES2", b"_PL_ENUM_VALUES")


@dataclass(frozen=True)
class CategoryOrder:
    # The order that dictionaries have stated.
    values: list[bytes]
    # The values that a Polars Enum has gained as strings. They follow until a dictionary has them.
    unranked_values: tuple[bytes, ...] = ()

    def list_values(self) -> list[bytes]:
        return [*self.values, *self.unranked_values]


def list_dictionary_indices(schema: pa.Schema) -> list[int]:
    return [index for index, field in enumerate(schema) if pa.types.is_dictionary(field.type)]


def find_enum_key(field: pa.Field) -> bytes | None:
    metadata = field.metadata if pa.types.is_dictionary(field.type) else None
    return next((key for key in _ENUM_KEYS if key in (metadata or ())), None)


def has_order(field: pa.Field) -> bool:
    return bool(pa.types.is_dictionary(field.type) and (field.type.ordered or find_enum_key(field)))


def get_category_order(field: pa.Field) -> CategoryOrder:
    enum_values: list[bytes] = []
    try:
        recorded = get_recorded_dictionary(field)
        if key := find_enum_key(field):
            text, start = field.metadata[key], 0
            while start < len(text):
                value_start = text.index(b";", start) + 1
                start = value_start + abs(int(text[start : value_start - 1]))
                enum_values.append(text[value_start:start])
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidRequestError(
            f"the categories in the metadata of column {field.name!r} are malformed: {error}"
        ) from None
    return _build_order(enum_values if recorded is None else recorded.to_pylist(), enum_values)


def _build_order(values: list[bytes], other_values: Sequence[bytes]) -> CategoryOrder:
    ranked = set(values)
    return CategoryOrder(values, tuple(v for v in dict.fromkeys(other_values) if v not in ranked))


def get_categories(field: pa.Field) -> list[bytes]:
    return get_category_order(field).list_values()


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


def merge_categories(field: pa.Field, added: CategoryOrder) -> CategoryOrder:
    """Return the only order that agrees with the categories of `field` and with `added`."""
    order = get_category_order(field)
    is_settled = _settles_guessed_order(field, order.values, added.values)
    values = added.values if is_settled else _merge_orders(field.name, order.values, added.values)
    return _build_order(values, order.unranked_values + added.unranked_values)


def _merge_orders(column: str, known: list[bytes], added: list[bytes]) -> list[bytes]:
    ranks = {value: rank for rank, value in enumerate(known)}
    for lower, higher in pairwise(value for value in added if value in ranks):
        if ranks[higher] < ranks[lower]:
            raise InvalidRequestError(
                f"column {column!r} orders the category {_format_value(higher)} before "
                f"{_format_value(lower)}, but the new rows have the opposite order: "
                "reorder their categories, or write them as strings"
            )
    merged, new_values, start = list[bytes](), list[bytes](), 0
    for value in [*added, None]:
        if value is not None and value not in ranks:
            new_values.append(value)
            continue
        rank = len(known) if value is None else ranks[value]
        if new_values and start < rank:
            raise InvalidRequestError(
                f"column {column!r} has the ordered category {_format_value(known[start])}, and "
                f"the new rows have {_format_value(new_values[0])}, but no dictionary orders the "
                "two: give the new rows all categories in order, for example with "
                "pd.CategoricalDtype(categories, ordered=True)"
            )
        merged += new_values + known[start : rank + 1]
        new_values, start = [], rank + 1
    return merged


def _settles_guessed_order(field: pa.Field, known: list[bytes], added: list[bytes]) -> bool:
    """Return whether `added` has all values of an order that 0.5.0 guessed, as they were stated."""
    if not (text := (field.metadata or {}).get(PARTIAL_ORDER_METADATA_KEY)):
        return False
    try:
        # The key lists how the stated (lower, higher) pairs differ from the adjacent ones.
        differences = msgspec.json.decode(text, type=list[tuple[int, int]])
        pairs = set(pairwise(known)) ^ {(known[low], known[high]) for low, high in differences}
    except (IndexError, msgspec.DecodeError) as error:
        raise InvalidRequestError(
            f"the category order in the metadata of column {field.name!r} is malformed: {error}"
        ) from None
    ranks = {value: rank for rank, value in enumerate(added)}
    return ranks.keys() >= set(known) and all(ranks[low] < ranks[high] for low, high in pairs)


def _format_value(value: bytes) -> str:
    return repr(value[:64].decode(errors="replace"))


def record_categories(schema: pa.Schema, changed: Mapping[int, CategoryOrder]) -> pa.Schema:
    """Set the categories of the columns with these indices. Only ordered ones must fit."""
    if all(get_category_order(schema[index]) == order for index, order in changed.items()):
        return schema
    fields, free_bytes = list(schema), _MAX_COMPRESSED_BYTES
    for index in sorted(list_dictionary_indices(schema), key=lambda i: not has_order(fields[i])):
        stored_order = get_category_order(fields[index])
        order = changed.get(index, stored_order)
        values, entries = order.list_values(), {}
        guesses = (fields[index].metadata or {}).get(PARTIAL_ORDER_METADATA_KEY)
        if guesses and order.values == stored_order.values:
            entries[PARTIAL_ORDER_METADATA_KEY] = guesses
        field = fields[index] = remove_recorded_dictionary(fields[index])
        if not values:
            continue
        # The size of a dictionary includes its four-byte offsets.
        is_small = sum(map(len, values)) + 4 * len(values) <= MAX_DICTIONARY_BYTES
        if is_small and (size := len(compress_frame(msgspec.msgpack.encode(values)))) <= free_bytes:
            free_bytes -= size
            # Latin-1 maps bytes to text, and Arrow requires metadata to be valid UTF-8.
            text = msgspec.msgpack.encode(order.values).decode("latin-1")
            entries[DICTIONARY_METADATA_KEY] = text.encode()
            if key := find_enum_key(field):
                entries[key] = b"".join(b"%d;%s" % (len(value), value) for value in values)
            fields[index] = field.with_metadata((field.metadata or {}) | entries)
        elif has_order(field):
            raise InvalidRequestError(
                f"cannot keep the order of the dictionary of column {field.name!r}: the limits are "
                f"{MAX_DICTIONARY_BYTES} bytes for one, and {_MAX_COMPRESSED_BYTES} compressed "
                "bytes for all. Write it as strings or as an unordered dictionary"
            )
    return pa.schema(fields, schema.metadata)


def merge_appended_categories(schema: pa.Schema, added: pa.Schema, has_rows: bool) -> pa.Schema:
    """Extend the ordered categories of `schema`. Rows without recorded ones keep their own."""
    changed = {
        index: merge_categories(schema[index], get_category_order(field))
        for field in filter(has_order, added)
        if has_order(schema[index := schema.get_field_index(field.name)])
        and (get_categories(schema[index]) or not has_rows)
    }
    return record_categories(schema, changed)
