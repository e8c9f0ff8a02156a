"""Records the values of dictionary columns, in their order, in the metadata of a schema."""

from collections.abc import Mapping
from dataclasses import dataclass
from graphlib import CycleError, TopologicalSorter
from heapq import heappop, heappush
from itertools import pairwise

import msgspec
import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.schema import (
    DICTIONARY_METADATA_KEY,
    PARTIAL_ORDER_METADATA_KEY,
    get_recorded_dictionary,
    remove_recorded_dictionary,
)
from shardwire.zstd import compress_frame

MAX_DICTIONARY_BYTES = 256 << 10
# Every ticket carries the schema, so its dictionaries must compress to a small total.
_MAX_COMPRESSED_BYTES = 16 << 10
# Polars lists an Enum's values here, each as "LENGTH;TEXT", and reads any other value as null.
_ENUM_KEYS = (b"_PL_ENUM_VALUES2", b"_PL_ENUM_VALUES")


@dataclass(frozen=True)
class CategoryOrder:
    values: list[bytes]
    # The (lower, higher) pairs that writes have stated. A merge may change the rest of the order.
    pairs: frozenset[tuple[bytes, bytes]] = frozenset()


def build_total_order(values: list[bytes]) -> CategoryOrder:
    return CategoryOrder(values, frozenset(pairwise(values)))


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


def get_category_order(field: pa.Field) -> CategoryOrder:
    values = get_categories(field)
    text = (field.metadata or {}).get(PARTIAL_ORDER_METADATA_KEY, b"[]")
    try:
        ranks = msgspec.json.decode(text, type=list[tuple[int, int]])
        differences = {(values[lower], values[higher]) for lower, higher in ranks}
    except (IndexError, msgspec.DecodeError) as error:
        raise InvalidRequestError(
            f"the category order in the metadata of column {field.name!r} is malformed: {error}"
        ) from None
    return CategoryOrder(values, frozenset(pairwise(values)) ^ differences)


def _encode_partial_order(order: CategoryOrder) -> bytes:
    """Encode how the pairs differ from the adjacent ones. A total order needs no bytes."""
    adjacent_pairs = set(pairwise(order.values))
    if adjacent_pairs <= order.pairs:
        return b""
    ranks = {value: rank for rank, value in enumerate(order.values)}
    differences = order.pairs ^ adjacent_pairs
    return msgspec.json.encode(
        sorted((ranks[lower], ranks[higher]) for lower, higher in differences)
    )


def merge_categories(field: pa.Field, added: CategoryOrder) -> CategoryOrder:
    """Return an order that agrees with the categories of `field` and with `added`."""
    order = get_category_order(field)
    known, pairs = order.values, order.pairs | added.pairs
    ranks = {value: rank for rank, value in enumerate(known)}
    merged, new_values, start = list[bytes](), list[bytes](), 0
    conflicts = list[tuple[bytes, bytes]]()
    for value in added.values:
        if (rank := ranks.get(value)) is None:
            new_values.append(value)
        elif rank < start:
            conflicts.append((value, known[start - 1]))
        else:
            merged += [*known[start:rank], *new_values, value]
            new_values, start = [], rank + 1
    merged += known[start:] + new_values
    # pandas sorts inferred categories, so overlapping sorted dictionaries suggest byte order.
    has_overlap = any(value in ranks for pair in added.pairs - order.pairs for value in pair)
    if has_overlap and all(lower < higher for lower, higher in pairs):
        merged, conflicts = sorted(merged), []
    try:
        total = build_total_order(_sort_topologically(merged, pairs) if conflicts else merged)
    except CycleError:
        lower, higher = next((pair for pair in conflicts if pair in order.pairs), conflicts[0])
        raise InvalidRequestError(
            f"column {field.name!r} orders the category {_format_value(lower)} before "
            f"{_format_value(higher)}, but the new rows have the opposite order: "
            "reorder their categories, or write them as strings"
        ) from None
    return total if total.pairs <= pairs else CategoryOrder(total.values, pairs)


def _sort_topologically(values: list[bytes], pairs: frozenset[tuple[bytes, bytes]]) -> list[bytes]:
    """Where `pairs` leave a choice, take the value that is first in `values`."""
    ranks = {value: rank for rank, value in enumerate(values)}
    sorter = TopologicalSorter[int](dict.fromkeys(ranks.values(), ()))
    for lower, higher in pairs:
        sorter.add(ranks[higher], ranks[lower])
    sorter.prepare()
    result, ready_ranks = list[bytes](), list[int]()
    while sorter.is_active():
        for rank in sorter.get_ready():
            heappush(ready_ranks, rank)
        sorter.done(rank := heappop(ready_ranks))
        result.append(values[rank])
    return result


def _format_value(value: bytes) -> str:
    return repr(value[:64].decode(errors="replace"))


def record_categories(schema: pa.Schema, changed: Mapping[int, CategoryOrder]) -> pa.Schema:
    """Set the categories of the columns with these indices. Only ordered ones must fit."""
    if all(get_category_order(schema[index]) == order for index, order in changed.items()):
        return schema
    fields, free_bytes = list(schema), _MAX_COMPRESSED_BYTES
    partial_orders = {}
    for index in sorted(list_dictionary_indices(schema), key=lambda i: not has_order(fields[i])):
        order = changed[index] if index in changed else get_category_order(fields[index])
        values = order.values
        if has_order(fields[index]) and (text := _encode_partial_order(order)):
            partial_orders[index] = text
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
    # A partial order that does not fit becomes total.
    for index, text in partial_orders.items():
        if (size := len(compress_frame(text))) <= free_bytes:
            free_bytes -= size
            metadata = fields[index].metadata | {PARTIAL_ORDER_METADATA_KEY: text}
            fields[index] = fields[index].with_metadata(metadata)
    return pa.schema(fields, schema.metadata)


def merge_appended_categories(schema: pa.Schema, added: pa.Schema, has_rows: bool) -> pa.Schema:
    """Extend the ordered categories of `schema`. Rows without recorded ones keep their own."""
    changed = {
        index: merge_categories(field, get_category_order(added[index]))
        for index, field in enumerate(schema)
        if has_order(field) and has_order(added[index]) and (get_categories(field) or not has_rows)
    }
    return record_categories(schema, changed)
