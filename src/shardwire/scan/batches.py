"""Serves many small chunks in one call."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace

from shardwire.limits import check_limit
from shardwire.rpc.data_server import DataCall
from shardwire.scan.messages import (
    MAX_BATCH_BYTES,
    MAX_BATCH_ROW_COUNT,
    BatchRequest,
    BatchResponse,
    ChunkHeader,
    ChunkRequest,
    InlineChunk,
)


def send_batch(
    send_chunk: Callable[[ChunkRequest, DataCall], ChunkHeader],
    request: BatchRequest,
    call: DataCall,
) -> BatchResponse:
    """Each chunk passes the authorization and the limits of `send_chunk`."""
    row_count = sum(abs(rows.stop - rows.start) for ranges in request.chunks for rows in ranges)
    check_limit("batch row count", row_count, MAX_BATCH_ROW_COUNT)
    chunks, byte_count = [], 0
    for ranges in request.chunks:
        with ExitStack() as resources:
            chunk_call = replace(call, resources=resources)
            header = send_chunk(ChunkRequest(request.ticket, ranges), chunk_call)
            byte_count += sum(header.block_sizes)
            if byte_count > MAX_BATCH_BYTES:
                break
            chunks.append(InlineChunk(tuple(map(bytes, chunk_call.reply_payload)), header.checksum))
    return BatchResponse(tuple(chunks))
