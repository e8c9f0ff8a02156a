"""Buckets: consecutive ranges of a RowOrder, each within one partition.

A boundary is a partition, sort keys and a rank, and is the lowest possible row of a bucket. The
rank cuts runs of equal keys. A partition's first bucket needs no boundary.
"""

from bisect import bisect_right
from collections.abc import Mapping
from itertools import accumulate, chain, pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from shardwire.encoding.jit import Indices, Words
from shardwire.encoding.sort_keys import reduce_hashes, search_boundaries
from shardwire.expressions.hashing import hash_columns
from shardwire.limits import MAX_MESSAGE_BYTES
from shardwire.reordering.keys import Column, build_keys, normalize_array, sort_keys
from shardwire.reordering.order import RowOrder
from shardwire.system.zstd import compress_frame, decompress_frame

# Boundaries are stored in the catalog. Their strings have the first of these lengths that fits.
_STRING_LIMITS = (1 << 16, 1 << 12, 256, 32, 0)
_BASE_BYTES, _BYTES_PER_BOUNDARY = 16 << 10, 256
_HASHED_ROW_COUNT = 1 << 15


class Buckets(Struct, frozen=True, array_like=True):
    # A compressed Arrow stream. Empty if each partition is one bucket.
    boundaries: bytes
    # Each bucket's partition.
    partitions: tuple[int, ...]


def choose_buckets(
    keys: pa.Table,
    ranks: Words,
    schema: pa.Schema,
    order: RowOrder,
    samples_per_bucket: float,
    weights: Words | None = None,
) -> tuple[Buckets, Indices]:
    """Cut each partition into buckets with equal shares of a sample. Also returns each row's.

    `keys` has the columns `order.key_indices` of the sampled rows, and `ranks` their ranks. A row
    counts as many samples as its weight.
    """
    ranks = np.ascontiguousarray(ranks, np.int64)
    weights = np.ones(len(ranks), np.int64) if weights is None else weights
    columns = {
        index: [pa.concat_arrays([normalize_array(chunk) for chunk in column.chunks or [empty]])]
        for index, column in zip(order.key_indices, keys.columns, strict=True)
        for empty in [pa.nulls(0, schema.field(index).type)]
    }
    partitions = _hash_rows(columns, len(ranks), order)
    sample_counts = np.bincount(partitions, weights, order.partition_count).astype(np.int64)
    bucket_counts = np.maximum(np.ceil(sample_counts / samples_per_bucket), 1).astype(np.int64)
    bucket_partitions = np.arange(order.partition_count).repeat(bucket_counts)
    # The index of each bucket within its partition.
    indices = np.arange(len(bucket_partitions))
    indices -= (bucket_counts.cumsum() - bucket_counts)[bucket_partitions]
    cuts = (sample_counts.cumsum() - sample_counts)[bucket_partitions]
    cuts += indices * sample_counts[bucket_partitions] // bucket_counts[bucket_partitions]
    boundaries = b""
    if indices.any():
        sorted_columns = (columns[key.column_index][0] for key in order.sort_keys)
        arrays = [pa.array(partitions), *sorted_columns, pa.array(ranks)]
        rows = _sort_rows(arrays, order)
        rows = rows[weights[rows].cumsum().searchsorted(cuts[indices > 0], "right")]
        boundaries = _encode_boundaries([array.take(rows) for array in arrays], order)
    buckets = Buckets(boundaries, tuple(bucket_partitions.tolist()))
    return buckets, assign_buckets(columns, ranks, order, buckets)


def assign_buckets(
    columns: Mapping[int, Column], ranks: Words, order: RowOrder, buckets: Buckets
) -> Indices:
    """Return each row's bucket. `ranks` ascend. Only boundaries need the sort keys' columns."""
    indices = _hash_rows(columns, len(ranks), order)
    if buckets.boundaries and len(ranks):
        stream = decompress_frame(buckets.boundaries, MAX_MESSAGE_BYTES)
        partitions, *limits, limit_ranks = pa.ipc.open_stream(stream).read_next_batch().columns
        both = (
            ([first, *columns[key.column_index]], key.is_descending)
            for first, key in zip(limits, order.sort_keys, strict=True)
        )
        keys = build_keys(both, len(partitions) + len(ranks))
        partitions, limit_ranks = partitions.to_numpy(), limit_ranks.to_numpy()
        offsets = np.searchsorted(partitions, np.arange(order.partition_count + 1))
        starts, stops = offsets[:-1], offsets[1:]
        if not keys.bit_count:
            # Only ranks decide, and few boundaries are among those of the rows.
            starts, stops = (
                offsets[:-1] + np.bincount(partitions[limit_ranks <= rank], minlength=len(stops))
                for rank in ranks[[0, -1]]
            )
        search_boundaries(keys.words, limit_ranks, starts, stops, ranks, indices)
    return indices


def _hash_rows(columns: Mapping[int, Column], row_count: int, order: RowOrder) -> Indices:
    partitions = np.zeros(row_count, np.int32)
    keys = [columns[index] for index in order.partition_indices]
    offsets = [list(accumulate(map(len, chunks), initial=0)) for chunks in keys]
    cuts = set(chain(*offsets))
    # Slices keep the hashes in the cache, but would each hash a whole dictionary.
    if keys and not any(isinstance(chunk, pa.DictionaryArray) for chunk in chain(*keys)):
        cuts.update(range(0, row_count, _HASHED_ROW_COUNT))
    for start, stop in pairwise(sorted(cuts)):
        parts = []
        for chunks, starts in zip(keys, offsets, strict=True):
            index = bisect_right(starts, start) - 1
            parts.append(chunks[index].slice(start - starts[index], stop - start))
        hashes = hash_columns(parts, stop - start).to_numpy().view(np.int64)
        reduce_hashes(hashes, order.partition_count, partitions[start:])
    return partitions


def _sort_rows(arrays: list[pa.Array], order: RowOrder) -> Indices:
    """`arrays` are the partitions, the sort keys and the ranks of some rows."""
    directions = [False, *(key.is_descending for key in order.sort_keys), False]
    columns = zip(([array] for array in arrays), directions, strict=True)
    return sort_keys(build_keys(columns, len(arrays[0])))


def _encode_boundaries(arrays: list[pa.Array], order: RowOrder) -> bytes:
    """Truncating strings can make buckets uneven, but any sorted boundaries are correct."""
    count = len(arrays[0])
    max_bytes = _BASE_BYTES + _BYTES_PER_BOUNDARY * count
    for limit in _STRING_LIMITS:
        truncated = [
            pc.binary_slice(array, 0, limit) if array.type == pa.large_binary() else array
            for array in arrays
        ]
        batch = pa.record_batch(truncated, list(map(str, range(len(arrays)))))
        batch = batch.take(_sort_rows(truncated, order))
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, batch.schema) as writer:
            writer.write_batch(batch)
        data = compress_frame(stream := sink.getvalue())
        if stream.size <= MAX_MESSAGE_BYTES and len(data) <= max_bytes:
            break
    return data
