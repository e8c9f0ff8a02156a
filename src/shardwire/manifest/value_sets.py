"""The values of one column that select an extent's deleted rows. A narrow column has few."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardwire.concurrency.working_memory import reserve_working_memory
from shardwire.encoding import Block, decode_column, encode_column, get_logical_bytes
from shardwire.model.schema import deserialize_schema, is_string_type, serialize_schema
from shardwire.system.zstd import compress_frame, decompress_frame

_EXACT_KINDS = (pa.types.is_integer, pa.types.is_date, pa.types.is_time, pa.types.is_timestamp)
_MAX_FRAME_BYTES = 16 << 20


class ValueSet(Struct, frozen=True, array_like=True):
    column_index: int
    schema: bytes
    # A zstd frame: the differences between sorted integers, or else a block of the values.
    frame: bytes = b""

    def collect_values(self, block: Block, is_selected: NDArray[np.bool_]) -> "ValueSet":
        """Return the set with the values that are not null in the selected rows of `block`."""
        values = self._decode_rows(block).filter(is_selected).unique().drop_null().sort()
        if not pa.types.is_integer(values.type):
            return replace(self, frame=compress_frame(encode_column(values)))
        integers = values.to_numpy()
        differences = np.diff(integers, prepend=integers.dtype.type(0))
        return replace(self, frame=compress_frame(differences.tobytes()))

    def find_rows(self, block: Block) -> NDArray[np.bool_]:
        rows = self._decode_rows(block)
        data = np.frombuffer(decompress_frame(self.frame, _MAX_FRAME_BYTES), np.uint8)
        if pa.types.is_integer(rows.type):
            differences = data.view(rows.type.to_pandas_dtype())
            values = pa.array(differences.cumsum(dtype=differences.dtype))
        else:
            values = decode_column(data.copy(), rows.type)
        return np.asarray(pc.is_in(rows, values))

    def _decode_rows(self, block: Block) -> pa.Array:
        reserve_working_memory(get_logical_bytes(block))
        return decode_column(block, deserialize_schema(self.schema).types[0])


def describe_value_set(schema: pa.Schema, column_index: int) -> ValueSet | None:
    """Return a set without values, or None if the column's type has no exact equality."""
    data_type = schema.field(column_index).type
    if is_string_type(data_type):
        data_type = pa.large_binary()
    elif not any(is_kind(data_type) for is_kind in _EXACT_KINDS):
        return None
    return ValueSet(column_index, serialize_schema(pa.schema({"value": data_type})))
