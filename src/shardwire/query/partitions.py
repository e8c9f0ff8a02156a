"""Splits a large state by a hash of its keys. Arrow's GROUP BY needs many times its input."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from shardwire.encoding.grouping import hash_spans
from shardwire.encoding.jit import Words

# sample_keys keeps one key in this many.
SAMPLE_STRIDE = 256
_PARTITION_ROW_COUNT, _PARTITION_BYTES = 1 << 18, 16 << 20
_MAX_PARTITION_COUNT = 256


def split_partitions(table: pa.Table, key_names: Sequence[str]) -> Iterator[pa.Table]:
    """Yield tables that have no key in common."""
    count = min(_count_partitions(table), _MAX_PARTITION_COUNT, table.num_rows)
    if count <= 1 or not key_names:
        yield table
        return
    partitions: list[list[pa.RecordBatch]] = [[] for _ in range(count)]
    for batch in _iterate_batches(table):
        assigned = (_hash_keys(batch.select(key_names)) % count).astype(np.uint8)
        offsets = np.bincount(assigned, minlength=count).cumsum()[:-1]
        row_indices = np.split(assigned.argsort(kind="stable"), offsets)
        for batches, indices in zip(partitions, row_indices, strict=True):
            batches.append(batch.take(indices))
    # Each partition is freed once it is merged, so this copy shrinks as the merged state grows.
    while partitions:
        yield pa.Table.from_batches(partitions.pop(0)).combine_chunks()


def sample_keys(table: pa.Table, key_names: Sequence[str]) -> pa.Table:
    """Return all rows of some keys, which are the same for every table."""
    batches = (
        batch.take(np.flatnonzero(_hash_keys(batch.select(key_names)) & (SAMPLE_STRIDE - 1) == 0))
        for batch in _iterate_batches(table)
    )
    return pa.Table.from_batches(batches, table.schema)


def _count_partitions(table: pa.Table) -> int:
    byte_count = table.get_total_buffer_size()
    return int(max(table.num_rows // _PARTITION_ROW_COUNT, byte_count // _PARTITION_BYTES) + 1)


def _iterate_batches(table: pa.Table) -> Iterator[pa.RecordBatch]:
    row_count = table.num_rows // _count_partitions(table) + 1
    for start in range(0, table.num_rows, row_count):
        yield from table.slice(start, row_count).combine_chunks().to_batches()


def _hash_keys(keys: pa.RecordBatch) -> Words:
    hashes = np.zeros(keys.num_rows, np.int64)
    for values in keys.columns:
        if values.null_count == len(values):
            continue
        if values.type == pa.bool_():
            values = values.cast(pa.int8())
        if values.type.num_buffers == 3:
            values = values.cast(pa.large_binary())
            offsets = np.frombuffer(
                values.buffers()[1], np.int64, len(values) + 1, 8 * values.offset
            )
        else:
            offsets = (values.offset + np.arange(len(values) + 1)) * values.type.byte_width
        data = np.frombuffer(values.buffers()[-1] or b"", np.uint8)
        hashes += hash_spans(data, offsets) * values.is_valid().to_numpy(zero_copy_only=False)
    return hashes
