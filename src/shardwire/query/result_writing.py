"""Stages a query's result, which this worker holds, as the shards of the caller's open write."""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays import layout
from shardwire.arrays.compatibility import get_plain_form
from shardwire.arrays.messages import ExtentProof, OrderingProof, StagedShard, WriteTicket
from shardwire.arrays.ordering import build_ordering
from shardwire.arrays.received_blocks import check_enum_blocks, check_user_values
from shardwire.arrays.worker import create_uploader, save_staged_shard, verify_ticket
from shardwire.context import WorkerContext
from shardwire.encoding import SIZE, BlockTable, build_table, encode_batch, list_blocks
from shardwire.manifest.key_bounds import measure_key_bounds
from shardwire.model.conversion import convert_exactly, measure_converted_nulls
from shardwire.model.schema import deserialize_schema, is_string_type
from shardwire.query import messages
from shardwire.query.fetch import read_table
from shardwire.query.results import ResultStore
from shardwire.reordering import RowOrder, choose_buckets, sort_rows, split_rows
from shardwire.rpc.data_server import DataCall
from shardwire.transfer.shuffle.arguments import (
    check_order_arguments,
    choose_partition_count,
    resolve_order,
)
from shardwire.transfer.shuffle.planning import assign_partitions

_UPLOAD_TIMEOUT_SECONDS = 20.0
_SAMPLES_PER_BUCKET = 64


def stage_result(
    context: WorkerContext,
    results: ResultStore,
    request: messages.StageResultRequest,
    call: DataCall,
) -> messages.StagedResult:
    ticket = verify_ticket(context, request.ticket, call.caller)
    array, data = results.get_result(request.result_id, call.caller)
    context.authorizer.recheck_read_grant(call.caller, array)
    call.resources.callback(results.discard_result, request.result_id)
    check_order_arguments(request)
    table, schema = read_table(data), deserialize_schema(ticket.schema)
    if null_bytes := sum(_measure_nulls(table[field.name], field) for field in schema):
        call.resources.enter_context(results.reserve_bytes(null_bytes))
    table = pa.table([_convert_column(table[field.name], field) for field in schema], schema.names)
    partition_count = choose_partition_count(len(request.owners)) if request.partition_by else 1
    order = resolve_order(ticket.schema, request, partition_count)
    owner_count = table.nbytes // max(1, request.min_shard_bytes)
    owners = request.owners[: None if request.partition_by else max(1, owner_count)]
    shard_bytes = table.nbytes / len(owners)
    extent_bytes = layout.choose_extent_bytes(shard_bytes, len(schema), layout.MIN_EXTENT_BYTES)
    bucket_count = max(math.ceil(table.nbytes / extent_bytes), len(owners))
    partitions, fragments = _split_table(table, schema, order, bucket_count)
    sizes = [int(each.entries[..., SIZE].sum()) for each in fragments]
    if request.partition_by:
        bounds = np.searchsorted(partitions, range(partition_count + 1)).tolist()
        parts = list(map(slice, bounds, bounds[1:]))
        owners = assign_partitions(
            [sum(sizes[part]) for part in parts], dict.fromkeys(owners, 1), {}
        )
    else:
        parts = layout.partition_sizes(sizes, len(owners))
    shards = []
    for owner, part in zip(owners, parts, strict=True):
        proofs = []
        for proof in _upload_buckets(context, ticket, owner, fragments[part], order):
            proofs.append(proof)
            call.send_heartbeat()
        shards.append(
            save_staged_shard(context, ticket, owner, proofs) if proofs else StagedShard(owner)
        )
    ordering = OrderingProof(ticket.intent_id, build_ordering(schema, order))
    return messages.StagedResult(shards, context.signer.sign(ordering), table.num_rows)


def _measure_nulls(column: pa.ChunkedArray, field: pa.Field) -> int:
    """Return the bytes of the nulls that _convert_column allocates."""
    if get_plain_form(field.type) == get_plain_form(column.type):
        return 0
    return sum(measure_converted_nulls(chunk, field.type) for chunk in column.chunks)


def _convert_column(column: pa.ChunkedArray, field: pa.Field) -> pa.ChunkedArray:
    """An append has the array's types. All forms of a string or a list have the same blocks."""
    if (plain_type := get_plain_form(field.type)) == get_plain_form(column.type):
        return column
    target = field.with_type(plain_type)
    return pa.chunked_array([convert_exactly(chunk, target) for chunk in column.chunks], plain_type)


def _split_table(
    table: pa.Table, schema: pa.Schema, order: RowOrder, bucket_count: int
) -> tuple[Sequence[int], list[BlockTable]]:
    """Return each bucket's partition and rows."""
    if not table.num_rows:
        return (), []
    sample_count = min(table.num_rows, bucket_count * _SAMPLES_PER_BUCKET)
    ranks = np.arange(sample_count) * table.num_rows // sample_count
    keys = table.select(order.key_indices)
    # Arrow cannot take rows of a view.
    fields = (f.with_type(pa.large_binary()) if is_string_type(f.type) else f for f in keys.schema)
    keys = keys.cast(pa.schema(fields)).take(ranks)
    buckets, _ = choose_buckets(keys, ranks, schema, order, max(1, sample_count / bucket_count))
    batches = (batch for batch in table.to_batches(layout.MAX_EXTENT_ROWS) if batch.num_rows)
    split = split_rows(build_table(list(map(encode_batch, batches))), schema, order, buckets, 0)
    bounds = split.buckets.searchsorted(range(len(buckets.partitions) + 1)).tolist()
    memory, entries = split.table
    return buckets.partitions, [BlockTable(memory, entries[a:b]) for a, b in pairwise(bounds)]


def _upload_buckets(
    context: WorkerContext,
    ticket: WriteTicket,
    owner: int,
    buckets: Sequence[BlockTable],
    order: RowOrder,
) -> Iterator[list[ExtentProof]]:
    """Yield the proofs of each extent."""
    schema = deserialize_schema(ticket.schema)
    uploader = create_uploader(context, ticket, _UPLOAD_TIMEOUT_SECONDS)
    for bucket_index, bucket in enumerate(buckets):
        if not len(bucket.entries):
            continue
        extents, bounds = sort_rows(bucket, schema, order.sort_keys).table, []
        if order.sort_keys:
            bounds = measure_key_bounds(extents, schema, order.sort_keys[0].column_index)
        for index in range(len(extents.entries)):
            blocks = list_blocks(extents, index)
            # An append has the array's schema, which can allow fewer values than the query's.
            check_user_values(blocks, schema)
            check_enum_blocks(blocks, schema)
            staged = uploader.upload_extent(blocks, owner, bucket_index, skips_full_nodes=True)
            proofs = [context.signer.verify(each, ExtentProof) for each in staged.proofs]
            if bounds:
                proofs[0] = replace(
                    proofs[0], extent=replace(proofs[0].extent, bounds=bounds[index])
                )
            yield proofs
