"""The receiving end of a chunk, for pulls, reads and copies."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from shardwire.encoding import decompress_chunk, validate_chunk
from shardwire.encoding.jit import Words, Words2D
from shardwire.encoding.tables import (
    CHECKSUM,
    OFFSET,
    BlockTable,
    build_entries,
    write_checksums,
)
from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.limits import MAX_BUFFERED_PAYLOAD_BYTES
from shardwire.manifest.bounds import measure_bounds
from shardwire.model import NodeAddress
from shardwire.rpc.buffers import borrow_buffer
from shardwire.rpc.data_client import CallHandle, DataClient, OpenCall
from shardwire.rpc.endpoint import Endpoint
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import (
    FETCH_CHUNK,
    FETCH_OBJECT,
    ChunkHeader,
    ChunkRequest,
    ObjectRequest,
    compute_chunk_checksum,
)
from shardwire.scan.pieces import count_rows
from shardwire.scan.tuning import ChunkSample, LinkClock

# Senders send heartbeats, so a longer silence indicates a fault.
FETCH_TIMEOUT_SECONDS = 5.0


@dataclass(slots=True)
class Chunk:
    """Verified blocks, and how long each stage took."""

    table: BlockTable
    header: ChunkHeader
    sample: ChunkSample
    # For each extent, from verified copies of its blocks. Empty for an object.
    logical_bytes: list[int] = field(default_factory=list)
    bounds: list[bytes] = field(default_factory=list)


def allocate_table(block_sizes: Words2D) -> BlockTable:
    return BlockTable(np.empty(block_sizes.sum(), np.uint8), build_entries(block_sizes))


def fetch_chunk(
    client: DataClient,
    address: NodeAddress,
    request: ChunkRequest | ObjectRequest,
    *,
    timeout: float = FETCH_TIMEOUT_SECONDS,
    allocate: Callable[[Words2D], BlockTable] = allocate_table,
    handle: CallHandle | None = None,
    clock: LinkClock | None = None,
    record_header: Callable[[ChunkHeader], None] = lambda header: None,
) -> Chunk:
    """Receive a chunk into the table that `allocate` returns, and verify what landed there."""
    sender = f"node {address.node} of cluster {address.cluster!r}"
    endpoint: Endpoint[Any, ChunkHeader] = (
        FETCH_CHUNK if isinstance(request, ChunkRequest) else FETCH_OBJECT
    )
    with client.open_call(address, endpoint, request, timeout=timeout, handle=handle) as call:
        header, header_time = call.response, time.monotonic()
        record_header(header)
        if header.retry_seconds is not None:
            cause = "at the bandwidth cap" if header.is_throttled else "busy with other requests"
            raise SenderBusyError(f"{sender} is {cause}", header.retry_seconds)
        block_sizes = _parse_block_sizes(header, sender)
        if header.effort:
            with borrow_buffer(call.payload_size) as buffer:
                sample = _receive_payload(call, buffer, clock or LinkClock())
                table = allocate(block_sizes)
                decompress_chunk(buffer, table)
        else:
            table = allocate(block_sizes)
            if call.payload_size != len(table.memory):
                raise CorruptDataError(f"{sender} sent a payload that does not match its blocks")
            sample = _receive_payload(call, table.memory.data, clock or LinkClock())
    chunk = Chunk(table, header, sample)
    _verify_chunk(request, chunk, sender)
    sample.stored_bytes = len(table.memory)
    sample.receiver_seconds = time.monotonic() - header_time - sample.receive_seconds
    return chunk


def _parse_block_sizes(header: ChunkHeader, sender: str) -> Words2D:
    extent_count = len(header.content.row_counts) or 1
    if not len(header.block_sizes) % (8 * extent_count):
        # A negative size is a huge unsigned one, and a sum of floats does not wrap.
        sizes = np.frombuffer(header.block_sizes, np.uint64)
        if sizes.sum(dtype=np.float64) <= MAX_BUFFERED_PAYLOAD_BYTES:
            return sizes.view(np.int64).reshape(extent_count, len(sizes) // extent_count)
    raise CorruptDataError(f"{sender} sent invalid block sizes")


def _receive_payload(
    call: OpenCall[ChunkHeader], output: memoryview, clock: LinkClock
) -> ChunkSample:
    start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
    start_link_seconds = clock.add_payloads(1, start_time)
    try:
        call.read_into(output)
    finally:
        end_time = time.monotonic()
        end_link_seconds = clock.add_payloads(-1, end_time)
    return ChunkSample(
        effort=call.response.effort,
        wire_bytes=len(output),
        stored_bytes=len(output),
        round_trip_seconds=call.get_round_trip_seconds(),
        queue_seconds=call.response.queue_seconds,
        sender_core_count=call.response.core_count,
        sender_seconds=call.response.compute_seconds,
        receive_seconds=end_time - start_time,
        receive_cpu_seconds=time.thread_time() - start_cpu_seconds,
        link_seconds=end_link_seconds - start_link_seconds,
    )


def _verify_chunk(request: ChunkRequest | ObjectRequest, chunk: Chunk, sender: str) -> None:
    """Set the table's checksums. Raise CorruptDataError unless it is the reply to `request`."""
    table, content = chunk.table, chunk.header.content
    if isinstance(request, ChunkRequest):
        counts, expected_count = content.row_counts, count_rows(request.ranges)
        if sum(counts) != expected_count or min(counts, default=0) <= 0:
            raise CorruptDataError(f"{sender} sent {sum(counts)} rows; {expected_count=}")
        row_counts: Words = np.array(counts, np.int64)
        try:
            logical_bytes, headers = validate_chunk(table, row_counts)
            chunk.logical_bytes, chunk.bounds = logical_bytes.tolist(), measure_bounds(headers)
        except VersionMismatchError:
            # The version may have been corrupted in transit, and then a retry succeeds.
            write_checksums(table)
            _verify_checksum(request, chunk, sender)
            raise
    else:
        write_checksums(table)
        if indices := list(content.discarded_indices):
            table.entries[0, indices, OFFSET], table.entries[0, indices, CHECKSUM] = -1, 0
    _verify_checksum(request, chunk, sender)


def _verify_checksum(request: ChunkRequest | ObjectRequest, chunk: Chunk, sender: str) -> None:
    if compute_chunk_checksum(request, chunk.header.content, chunk.table) != chunk.header.checksum:
        raise CorruptDataError(f"a chunk from {sender} failed its checksum")
