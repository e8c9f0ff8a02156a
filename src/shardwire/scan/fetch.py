"""The calling side of a scan: list a shard's pieces, and fetch verified chunks."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from shardwire.checksum import compute_checksum
from shardwire.encoding import Block, decompress_blocks, validate_blocks
from shardwire.errors import CorruptDataError, DataUnavailableError, NodeUnreachableError
from shardwire.model import NodeAddress
from shardwire.rpc.data_client import CallHandle, DataClient, OpenCall
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.messages import (
    COUNT_POLL_SECONDS,
    COUNT_SHARD,
    FETCH_CHUNK,
    ChunkHeader,
    ChunkRequest,
    CountRequest,
    Piece,
    SignedShard,
)
from shardwire.scan.pieces import count_rows
from shardwire.scan.tuning import ChunkSample

_MAX_CHUNK_STORED_BYTES = 4 << 30


@dataclass(frozen=True)
class Chunk:
    """Verified blocks, one per selected column, and how long each stage took."""

    blocks: Sequence[Block]
    checksums: list[int]
    sample: ChunkSample


def compute_chunk_checksum(request: ChunkRequest, block_checksums: Sequence[int]) -> int:
    identity = (request.ticket, request.ranges, block_checksums)
    return compute_checksum(msgspec.msgpack.encode(identity))


def verify_chunk(
    request: ChunkRequest,
    blocks: Sequence[Block],
    block_checksums: Sequence[int],
    expected_checksum: int,
    sender: str,
) -> None:
    """Raise CorruptDataError unless `blocks` are valid, and are the reply to `request`."""
    if compute_chunk_checksum(request, block_checksums) != expected_checksum:
        raise CorruptDataError(f"a chunk from {sender} failed its checksum")
    validate_blocks(blocks, count_rows(request.ranges))


def allocate_blocks(block_sizes: Sequence[int]) -> Sequence[Block]:
    return [np.empty(size, np.uint8) for size in block_sizes]


def receive_blocks(
    call: OpenCall[Any], effort: int, blocks: Sequence[Block]
) -> tuple[list[int], float]:
    """Fill `blocks` from the payload. Return their checksums and when the last byte arrived."""
    buffers = allocate_blocks([call.payload_size]) if effort else blocks
    call.read_into(*buffers)
    receive_time = time.monotonic()
    if effort and blocks:
        decompress_blocks(buffers[0].data, blocks)
    return [compute_checksum(block) for block in blocks], receive_time


def fetch_chunk(
    client: DataClient,
    address: NodeAddress,
    request: ChunkRequest,
    *,
    timeout: float,
    allocate: Callable[[Sequence[int]], Sequence[Block]] = allocate_blocks,
    handle: CallHandle | None = None,
    record_header: Callable[[ChunkHeader], None] = lambda header: None,
) -> Chunk:
    """Receive a chunk into the blocks that `allocate` returns, and verify what landed there."""
    sender = f"node {address.node} of cluster {address.cluster!r}"
    start_time = time.monotonic()
    with client.open_call(address, FETCH_CHUNK, request, timeout=timeout, handle=handle) as call:
        header_time = time.monotonic()
        header, wire_bytes = call.response, call.payload_size
        record_header(header)
        if header.is_deferred:
            raise SenderBusyError(f"{sender} is busy with other requests")
        stored_bytes = sum(header.block_sizes)
        if (
            min(header.block_sizes, default=0) < 0
            or max(stored_bytes, wire_bytes) > _MAX_CHUNK_STORED_BYTES
            or (not header.effort and wire_bytes != stored_bytes)
        ):
            raise CorruptDataError(f"{sender} sent invalid sizes: {stored_bytes=}, {wire_bytes=}")
        blocks = allocate(header.block_sizes)
        checksums, receive_time = receive_blocks(call, header.effort, blocks)
        round_trip_seconds = call.get_round_trip_seconds()
    verify_chunk(request, blocks, checksums, header.checksum, sender)
    sample = ChunkSample(
        effort=header.effort,
        wire_bytes=wire_bytes,
        stored_bytes=stored_bytes,
        throttle_seconds=header.throttle_seconds,
        sender_compute_seconds=header.compute_seconds,
        round_trip_seconds=round_trip_seconds,
        header_seconds=header_time - start_time,
        receive_seconds=receive_time - header_time,
        decode_seconds=time.monotonic() - receive_time,
    )
    return Chunk(blocks, checksums, sample)


def get_count_timeout(failure_count: int) -> float:
    """Start short to bypass a silent node, then grow so that a busy one can answer."""
    return COUNT_POLL_SECONDS + min(1.0 + failure_count, 10.0)


def list_pieces(
    client: DataClient,
    addresses: Mapping[int, NodeAddress],
    ticket: bytes,
    shard: SignedShard,
    *,
    start: int = 0,
    stop: int | None = None,
    suspects: set[int] | None = None,
    failure_count: int = 0,
    record_progress: Callable[[int], None] = lambda scanned_extent_count: None,
) -> tuple[Piece, ...]:
    """List the shard's selected rows [start, stop), trying each manifest holder once.

    Nodes in `suspects` are tried last, and nodes that do not answer are added to it.
    `failure_count` is the number of earlier calls that raised DataUnavailableError.
    """
    if shard.shard.manifest_id is None:
        return ()
    unreachable = set() if suspects is None else suspects
    causes = []
    holders = [node for node in shard.shard.manifest_holders if node in addresses]
    for node in sorted(holders, key=unreachable.__contains__):
        request = CountRequest(ticket, shard, start, stop, tuple(unreachable))
        try:
            while True:
                response, _ = client.call(
                    addresses[node], COUNT_SHARD, request, timeout=get_count_timeout(failure_count)
                )
                if response.is_complete:
                    return response.pieces
                record_progress(response.scanned_extent_count)
        except DataUnavailableError as error:
            causes.append(str(error))
            if isinstance(error, NodeUnreachableError):
                unreachable.add(node)
    raise DataUnavailableError(
        f"the shard of node {shard.shard.node} is unavailable: {'; '.join(causes)}"
    )
