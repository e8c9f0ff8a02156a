"""Chunks that the sender decodes, for a client that has not loaded the kernels.

The reply is one record. Its payload is an Arrow IPC stream, and its checksum covers the request.
This module must not import `shardwire.encoding`.
"""

import io
from collections.abc import Sequence

import msgspec
import pyarrow as pa
import xxhash

from shardwire.errors import CorruptDataError
from shardwire.model.metadata import NodeAddress
from shardwire.model.schema import serialize_schema
from shardwire.rpc.buffers import Buffer
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.streams import StreamReader, StreamWriter
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import FETCH_CHUNK, ChunkHeader, ChunkRequest, PartHeader
from shardwire.scan.pieces import count_rows

# A sender declines a chunk with more Arrow bytes.
MAX_DECODED_BYTES = 32 << 20
# Offsets, views and padding add to the logical size.
_MAX_PAYLOAD_BYTES = 64 * MAX_DECODED_BYTES


class _BufferList(io.RawIOBase):
    """A file that keeps Arrow's buffers without copying them."""

    def __init__(self) -> None:
        self.buffers: list[memoryview] = []

    def writable(self) -> bool:
        return True

    def write(self, data: Buffer, /) -> int:
        self.buffers.append(memoryview(data))
        return len(self.buffers[-1])


def _compute_checksum(request: ChunkRequest, buffers: Sequence[memoryview]) -> int:
    state = xxhash.xxh3_64(msgspec.msgpack.encode(request))
    for buffer in buffers:
        state.update(buffer)
    return state.intdigest()


def send_batches(
    writer: StreamWriter, request: ChunkRequest, batches: Sequence[pa.RecordBatch]
) -> int:
    """Return the size of the payload."""
    with pa.ipc.new_stream(file := _BufferList(), batches[0].schema) as ipc_writer:
        for batch in batches:
            ipc_writer.write_batch(batch)
    chunk = ChunkHeader(checksum=_compute_checksum(request, file.buffers))
    header = PartHeader(chunk=chunk, payload_size=sum(map(len, file.buffers)))
    writer.send_record(header, file.buffers, is_last=True)
    return header.payload_size


def fetch_batches(
    client: DataClient,
    address: NodeAddress,
    request: ChunkRequest,
    schema: pa.Schema,
    timeout: float,
) -> list[pa.RecordBatch] | None:
    """Return the verified rows, or None if the sender declines."""
    sender = f"node {address.node} of cluster {address.cluster!r}"
    # With its metadata, a field could be read back as an extension type.
    bare_schema = pa.schema([pa.field("", data_type) for data_type in schema.types])
    request = msgspec.structs.replace(request, arrow_schema=serialize_schema(bare_schema))
    with client.open_call(address, FETCH_CHUNK, request, timeout=timeout) as call:
        if (retry_seconds := call.response.retry_seconds) is not None:
            raise SenderBusyError(f"{sender} is busy with other requests", retry_seconds)
        with call.open_stream() as stream:
            reader = StreamReader(stream, lambda byte_count: None)
            header = reader.receive_message(PartHeader)
            if header.error is not None:
                raise header.error.to_exception()
            if header.chunk is None:
                return None
            if not 0 < header.payload_size <= _MAX_PAYLOAD_BYTES:
                raise CorruptDataError(f"{sender} sent an invalid {header.payload_size=}")
            payload = pa.allocate_buffer(header.payload_size)
            reader.receive_payload(view := memoryview(payload).cast("B"))
    if _compute_checksum(request, [view]) != header.chunk.checksum:
        raise CorruptDataError(f"a chunk from {sender} failed its checksum")
    batches = [pa.record_batch(each.columns, schema=schema) for each in pa.ipc.open_stream(payload)]
    row_count, expected_count = sum(map(len, batches)), count_rows(request.ranges)
    if row_count != expected_count:
        raise CorruptDataError(f"{sender} sent {row_count} rows; {expected_count=}")
    return batches
