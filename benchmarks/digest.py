"""An order-sensitive digest of Arrow rows that does not depend on batch boundaries."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import xxhash


def list_canonical_buffers(column: pa.Array) -> list[np.ndarray | pa.Buffer]:
    """Return the validity and the bits of the non-null values, in forms that concatenate."""
    validity = column.is_valid().to_numpy(zero_copy_only=False)
    values = column.drop_null()
    if len(values) == 0:
        return [validity]
    if pa.types.is_boolean(values.type):
        return [validity, values.to_numpy(zero_copy_only=False)]
    if pa.types.is_list(values.type):
        lengths = values.value_lengths().to_numpy()
        return [validity, lengths, *list_canonical_buffers(values.flatten())]
    buffers = values.buffers()
    if pa.types.is_string(values.type):
        offsets = np.frombuffer(buffers[1], np.int32, len(values) + 1, 4 * values.offset)
        return [validity, np.diff(offsets), buffers[2][int(offsets[0]) : int(offsets[-1])]]
    width = values.type.byte_width
    return [validity, buffers[1].slice(values.offset * width, len(values) * width)]


def compute_digest(batches: Iterable[pa.RecordBatch]) -> str:
    """Hash names, types, nulls and value bits. A dictionary column equals its decoded form."""
    hashes = defaultdict(xxhash.xxh3_64)
    for batch in batches:
        if batch.num_rows == 0:
            continue
        for column_index, name in enumerate(batch.schema.names):
            column = batch.column(column_index)
            if pa.types.is_dictionary(column.type):
                column = column.dictionary_decode()
            for buffer_index, buffer in enumerate(list_canonical_buffers(column)):
                hashes[column_index, name, str(column.type), buffer_index].update(buffer)
    entries = sorted((key, state.intdigest()) for key, state in hashes.items())
    return xxhash.xxh3_128_hexdigest(repr(entries).encode())
