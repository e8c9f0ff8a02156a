"""Chooses the buckets from a sample of the slice's keys. A destination worker sorts it."""

import math
from collections.abc import Sequence
from functools import partial
from itertools import chain

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.arrays.placement import is_writable
from shardwire.context import ControlContext
from shardwire.encoding import decode_batches, validate_blocks
from shardwire.encoding.arrow import get_format
from shardwire.encoding.jit import Indices, Words
from shardwire.encoding.layout import STRING
from shardwire.errors import CorruptDataError
from shardwire.maintenance.jobs import run_job
from shardwire.model.schema import deserialize_schema, has_string_blocks
from shardwire.reordering import (
    RowOrder,
    choose_buckets,
    estimate_shuffled_row_bytes,
    merge_summaries,
)
from shardwire.scan.messages import Size
from shardwire.scan.pieces import sum_sizes
from shardwire.scan.sample_ranks import LargeRows, list_sample_ranks
from shardwire.scan.sampling import MAX_SAMPLE_ROW_COUNT, SamplePart
from shardwire.transfer.assignment import count_shard_rows
from shardwire.transfer.messages import SliceSpec, Snapshot
from shardwire.transfer.shuffle.arguments import resolve_order
from shardwire.transfer.shuffle.messages import (
    CHOOSE_BUCKETS,
    Partitioning,
    SliceSample,
    SliceSampleRequest,
)
from shardwire.transfer.slice_counter import SliceCounter

# With the sample's error, a bucket then still fits in one extent.
_BUCKET_ROW_COUNT = 460_000
_BUCKET_LOGICAL_BYTES, _BUCKET_STORED_BYTES = 56 << 20, 16 << 20
# There are about as many batches as buckets, and a fragment for each pair. So the buckets of a
# large slice grow until a fragment has this size, and this much for each column.
_MIN_FRAGMENT_BYTES, _MIN_BLOCK_BYTES = 64 << 10, 2 << 10
# Up to the first count, fragments are too few to matter. The boundaries are in the catalog.
_BUCKET_COUNT_RANGE = (256, 2048)
_MIN_SAMPLE_ROW_COUNT, _SAMPLES_PER_BUCKET = 1 << 15, 96
_MAX_SAMPLE_BYTES = 32 << 20
# A row is large if, as a uniform one, it would stand for more than this share of the slice's bytes.
_MAX_UNIFORM_ROW_SHARE = 1e-3
# About how many large rows a sample has at most, and how many of their keys if those are strings.
_LARGE_ROW_COUNT, _LARGE_KEY_COUNT = 4096, 256
_BUCKETS_PER_WEIGHT = 16
# A bucket has larger rows if they exceed the mean by this many standard errors and this share.
_ERROR_COUNT, _MIN_EXCESS_SHARE = 3, 0.1


def choose_bucket_row_count(total: Size, column_count: int, multiple: int) -> int:
    """A partition with all rows then has a multiple of `multiple` buckets."""
    count = max(total.row_count / _BUCKET_ROW_COUNT, total.logical_bytes / _BUCKET_LOGICAL_BYTES)
    count = max(count, total.stored_bytes / _BUCKET_STORED_BYTES)
    fragment_bytes = max(_MIN_FRAGMENT_BYTES, _MIN_BLOCK_BYTES * column_count)
    max_count = np.clip(math.sqrt(total.stored_bytes / fragment_bytes), *_BUCKET_COUNT_RANGE)
    count = math.ceil(min(count, max_count) / multiple) * multiple
    return math.ceil(total.row_count / count) if total.row_count else 1


def choose_stride(total: Size, schema: pa.Schema, order: RowOrder, bucket_row_count: int) -> int:
    bucket_count = total.row_count / bucket_row_count + order.partition_count
    sample_count = max(_MIN_SAMPLE_ROW_COUNT, _SAMPLES_PER_BUCKET * bucket_count)
    formats = [get_format(schema.field(index).type) for index in order.key_indices]
    key_bytes = total.row_count * sum(bit_count for _, bit_count in formats) / 8
    if any(kind == STRING for kind, _ in formats):
        key_bytes = total.logical_bytes
    strides = total.row_count / min(sample_count, MAX_SAMPLE_ROW_COUNT)
    return math.ceil(max(1, strides, key_bytes / _MAX_SAMPLE_BYTES))


def choose_large_rows(
    total: Size, schema: pa.Schema, order: RowOrder, stride: int
) -> LargeRows | None:
    has_text = [get_format(data_type)[0] == STRING for data_type in schema.types]
    if not any(has_text) or (stride == 1 and total.stored_bytes <= _BUCKET_STORED_BYTES):
        return None
    text_key_count = sum(has_text[index] for index in order.key_indices)
    count = _LARGE_KEY_COUNT / text_key_count if text_key_count else _LARGE_ROW_COUNT
    min_bytes = total.stored_bytes * _MAX_UNIFORM_ROW_SHARE / stride
    return LargeRows(math.ceil(min_bytes), math.ceil(total.stored_bytes / count))


async def fetch_sample(
    context: ControlContext,
    snapshot: Snapshot,
    shard_runs: Sequence[Sequence[Size]],
    spec: SliceSpec,
    partitioning: Partitioning,
    counter: SliceCounter,
) -> SliceSample:
    total, schema = sum_sizes([*chain(*shard_runs)]), deserialize_schema(snapshot.schema)
    order = resolve_order(snapshot.schema, spec, partitioning.partition_count)
    members = context.membership.list_members()
    # The shards of a sorted array consist of whole buckets.
    multiple = 1 if spec.partition_by else sum(map(is_writable, members))
    if not spec.partition_by and not isinstance(spec.partition, str):
        multiple *= _BUCKETS_PER_WEIGHT
    multiple = min(multiple, total.logical_bytes // max(1, context.config.min_shard_bytes))
    bucket_row_count = choose_bucket_row_count(total, len(schema), max(1, multiple))
    stride = choose_stride(total, schema, order, bucket_row_count)
    row_counts = count_shard_rows(shard_runs)
    large_rows = choose_large_rows(total, schema, order, stride)
    samples = await counter.sample_shards(
        snapshot, row_counts, stride, order.key_indices, large_rows
    )
    sizes = (total.row_count, stride, bucket_row_count)
    request = SliceSampleRequest(snapshot.schema, order, *sizes, tuple(samples), large_rows)
    nodes = dict.fromkeys([context.config.node, *(member.node for member in members)])
    return await run_job(context, nodes, CHOOSE_BUCKETS, request)


def evaluate_sample(request: SliceSampleRequest) -> SliceSample:
    schema, order, stride = deserialize_schema(request.schema), request.order, request.stride
    parts = [part for each in request.samples for part in each.parts]
    keys, ranks, text_sizes = _decode_sample(request, parts)
    is_uniform = _find_uniform_rows(request, ranks)
    # The last stratum is partial, and its row must not begin a further bucket.
    samples_per_bucket = request.bucket_row_count / stride + (stride > 1)
    cut_buckets = partial(choose_buckets, keys, ranks, schema, order, samples_per_bucket)
    buckets, assigned = cut_buckets(is_uniform.astype(np.int64))
    counts = np.bincount(assigned[is_uniform], minlength=len(buckets.partitions))
    small_row_bytes = row_bytes = _estimate_row_bytes(request, schema, counts)
    large_bytes = np.zeros(0, np.int64)
    if large_rows := request.large_rows:
        weights = large_rows.weigh_rows(ranks, text_sizes)
        is_skewed = find_skewed_buckets(assigned, weights, text_sizes, counts * stride * row_bytes)
        if (weights := weights * is_skewed[assigned]).any():
            text_sizes = text_sizes * ~(is_skewed[assigned] & (text_sizes > large_rows.min_bytes))
            # One task sorts a bucket, so these rows must not all be in one.
            buckets, assigned = cut_buckets(is_uniform + weights // math.ceil(stride * row_bytes))
            counts = np.bincount(assigned[is_uniform], minlength=len(buckets.partitions))
            large_bytes = np.bincount(assigned, weights, len(counts)).astype(np.int64)
            small_row_bytes = max(1.0, row_bytes - int(weights.sum()) / request.row_count)
    sample_counts = tuple(counts.tolist())
    sizes = (stride, request.bucket_row_count, row_bytes, len(schema))
    key_bytes = sum(part.key_bytes for part in parts) / max(len(ranks), 1)
    factors = estimate_size_factors(
        assigned[is_uniform], text_sizes[is_uniform], small_row_bytes, stride, sample_counts
    )
    skew = factors, tuple(large_bytes.tolist())
    return SliceSample(order, buckets, sample_counts, *sizes, key_bytes, *skew)


def _estimate_row_bytes(request: SliceSampleRequest, schema: pa.Schema, counts: Words) -> float:
    # Each extent has its own dictionaries, so the rows of small buckets are larger.
    extent_row_count = request.row_count / max(1, int(np.count_nonzero(counts)))
    summary = merge_summaries(each.summary for each in request.samples)
    row_bytes = estimate_shuffled_row_bytes(summary, extent_row_count)
    for index in request.samples[0].computed_indices if request.samples else ():
        kind, bit_count = get_format(schema.field(index).type)
        row_bytes += 0 if kind == STRING else bit_count / 8
    return row_bytes


def estimate_size_factors(
    buckets: Indices, text_sizes: Words, row_bytes: float, stride: int, counts: Sequence[int]
) -> tuple[float, ...]:
    """Return SliceSample.size_factors, given each sampled row's bucket and size.

    A few large rows in the sample say little about their bucket, so most buckets get the mean.
    """
    sizes, divisors = text_sizes.clip(0).astype(float), np.maximum(counts, 1)
    means = np.bincount(buckets, sizes, len(counts)) / divisors
    errors = np.sqrt(np.bincount(buckets, sizes**2, len(counts)) * (1 - 1 / stride)) / divisors
    mean = sizes.sum() / max(1, len(sizes))
    is_large = means - _ERROR_COUNT * errors > mean + _MIN_EXCESS_SHARE * row_bytes
    if not is_large.any():
        return ()
    means[~is_large] = sizes[~is_large[buckets]].mean()
    means += max(row_bytes - mean, 1)
    return tuple((means / np.average(means, weights=counts)).tolist())


def find_skewed_buckets(
    buckets: Indices, weights: Words, text_sizes: Words, expected_bytes: NDArray[np.floating]
) -> NDArray[np.bool_]:
    """Return which buckets clearly have more than their share of the large rows.

    `weights` are from LargeRows.weigh_rows. With equal rows, the buckets have `expected_bytes`.
    """
    sizes = np.bincount(buckets, weights, count := len(expected_bytes))
    errors = np.sqrt(np.bincount(buckets, weights.astype(float) * (weights - text_sizes), count))
    share = sizes.sum() / max(1.0, expected_bytes.sum())
    return np.asarray(sizes - _ERROR_COUNT * errors > (share + _MIN_EXCESS_SHARE) * expected_bytes)


def _decode_sample(
    request: SliceSampleRequest, parts: list[SamplePart]
) -> tuple[pa.Table, Words, Words]:
    """Return the keys, ranks and text sizes of the sampled rows, in the order of their ranks."""
    schema = deserialize_schema(request.schema)
    key_schema, batches = pa.schema(map(schema.field, request.order.key_indices)), []
    # Rows can then be taken from any parts, whose dictionaries differ.
    plain_schema = pa.schema(
        (each.name, pa.large_binary() if has_string_blocks(each.type) else each.type)
        for each in key_schema
    )
    ranks = np.frombuffer(b"".join(part.ranks for part in parts), np.int64)
    for part in (each for each in parts if each.ranks):
        blocks = [np.frombuffer(block, np.uint8).copy() for block in part.blocks]
        validate_blocks(blocks, len(part.ranks) // 8, plain_schema)
        batches += decode_batches(blocks, plain_schema)
    # The parts arrive in any order, and two holders may have sampled the same extent.
    ranks, positions = np.unique(ranks, return_index=True)
    text_sizes = np.frombuffer(b"".join(part.text_sizes for part in parts), np.int64)
    keys = pa.Table.from_batches(batches, plain_schema).take(positions)
    return keys, ranks, text_sizes[positions]


def _find_uniform_rows(request: SliceSampleRequest, ranks: Words) -> NDArray[np.bool_]:
    expected_ranks = list_sample_ranks(0, request.row_count, request.stride)
    is_uniform = np.isin(ranks, expected_ranks, assume_unique=True)
    if (row_count := is_uniform.sum()) < len(expected_ranks):
        raise CorruptDataError(f"the sample has {row_count} rows, not {len(expected_ranks)}")
    return is_uniform
