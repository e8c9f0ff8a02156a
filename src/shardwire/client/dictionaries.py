"""Preserves the order and the unused values of small dictionaries, such as pandas categories.

Blocks store only row values. The written dictionary is kept in the field's metadata, where it
follows the column through transfers, and is hidden from the schemas that users see.
"""

import msgspec
import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.schema import (
    DICTIONARY_METADATA_KEY,
    get_recorded_dictionary,
    remove_recorded_dictionary,
)
from shardwire.zstd import compress_frame

# Every ticket carries the schema, so its dictionaries must compress to a small total.
_MAX_COMPRESSED_BYTES = 16 << 10
_MAX_DICTIONARY_BYTES = 256 << 10


def list_dictionary_indices(schema: pa.Schema) -> list[int]:
    return [index for index, field in enumerate(schema) if pa.types.is_dictionary(field.type)]


def record_dictionaries(schema: pa.Schema, batch: pa.RecordBatch, is_append: bool) -> pa.Schema:
    """Add the dictionaries of `batch` that fit to `schema`, starting with the ordered ones.

    Those must fit, except in an append, which keeps the array's dictionaries.
    """
    free_bytes = _MAX_COMPRESSED_BYTES
    for index in sorted(list_dictionary_indices(schema), key=lambda i: not schema[i].type.ordered):
        field, dictionary = schema[index], batch.column(index).dictionary
        if dictionary.nbytes <= _MAX_DICTIONARY_BYTES:
            values = dictionary.cast(pa.large_binary()).drop_null().unique()
            encoded = msgspec.msgpack.encode(values.to_pylist())
            if (size := len(compress_frame(encoded))) <= free_bytes:
                free_bytes -= size
                # Latin-1 maps bytes to text, and Arrow requires metadata to be valid UTF-8.
                entry = {DICTIONARY_METADATA_KEY: encoded.decode("latin-1")}
                schema = schema.set(index, field.with_metadata((field.metadata or {}) | entry))
                continue
        if field.type.ordered and not is_append:
            raise InvalidRequestError(
                f"cannot keep the order of the dictionary of column {field.name!r}: the limits are "
                f"{_MAX_DICTIONARY_BYTES} bytes for one, and {_MAX_COMPRESSED_BYTES} compressed "
                "bytes for all. Write it as strings or as an unordered dictionary"
            )
    return schema


def hide_dictionaries(schema: pa.Schema) -> pa.Schema:
    for index in list_dictionary_indices(schema):
        schema = schema.set(index, remove_recorded_dictionary(schema[index]))
    return schema


class DictionaryRestorer:
    def __init__(self, schema: pa.Schema) -> None:
        self._dictionaries = {
            index: recorded
            for index in list_dictionary_indices(schema)
            if (recorded := get_recorded_dictionary(schema[index])) is not None
        }

    def list_empty_batches(self, schema: pa.Schema) -> list[pa.RecordBatch]:
        """Return the batches of a result without rows: one if it has dictionaries to carry."""
        if not any(map(len, self._dictionaries.values())):
            return []
        columns = [pa.nulls(0, data_type) for data_type in schema.types]
        return [self.restore_batch(pa.record_batch(columns, schema=schema))]

    def restore_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Recode to the recorded dictionaries, followed by any values that they lack."""
        for index, recorded in self._dictionaries.items():
            # The import takes 60 ms, and most arrays have no dictionary.
            import pyarrow.compute as pc

            field, column = batch.schema[index], batch.column(index)
            values = column.dictionary.cast(pa.large_binary())
            merged = pa.concat_arrays([recorded, values]).unique()
            index_type = field.type.index_type
            if len(merged) <= 2 ** (index_type.bit_width - pa.types.is_signed_integer(index_type)):
                recoded = pa.DictionaryArray.from_arrays(
                    pc.index_in(values, merged).cast(index_type).take(column.indices),
                    merged.cast(field.type.value_type),
                    ordered=field.type.ordered,
                )
                batch = batch.set_column(index, field, recoded)
        return batch
