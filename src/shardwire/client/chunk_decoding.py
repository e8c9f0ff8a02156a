"""Decides whether this process or the nodes decode the chunks of a read.

Importing Numba and loading the kernels takes 0.8 s, or a minute without a cache. Arrow buffers are
several times larger than blocks. So the nodes decode for a process until it has shown that it reads
enough to gain from the kernels: by starting another read after a large one, or by a long read.
"""

import sys
import time

import pyarrow as pa

from shardwire.client.fork_guard import check_fork_imports
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.data_client import DataClient
from shardwire.scan import decoded_chunks
from shardwire.scan.chunks import ChunkRequest

_LARGE_READ_BYTES = 64 << 20
# Kernels would have saved about half of this time.
_LONG_READ_SECONDS = 1.5


class _Usage:
    """What the nodes have decoded for this process. A lost update only delays the kernels."""

    byte_count = 0
    # The time in which at least one chunk was under way, and the end of the last one.
    seconds = 0.0
    end_time = 0.0


def has_kernels() -> bool:
    return "shardwire.encoding" in sys.modules


def import_kernels_if_due(is_new_read: bool) -> None:
    """Call this in the reader's own thread, which then cannot fork during the import."""
    is_large = _Usage.byte_count > _LARGE_READ_BYTES
    if has_kernels() or (is_large and (is_new_read or _Usage.seconds > _LONG_READ_SECONDS)):
        check_fork_imports()
        import shardwire.scan.receiving  # noqa: F401


def fetch_batches(
    client: DataClient,
    address: NodeAddress,
    request: ChunkRequest,
    schema: pa.Schema,
    timeout: float,
) -> list[pa.RecordBatch]:
    if not has_kernels():
        start_time = time.monotonic()
        batches = decoded_chunks.fetch_batches(client, address, request, schema, timeout)
        if batches is not None:
            start_time, _Usage.end_time = max(start_time, _Usage.end_time), time.monotonic()
            _Usage.seconds += _Usage.end_time - start_time
            _Usage.byte_count += sum(batch.get_total_buffer_size() for batch in batches)
            return batches
    from shardwire.encoding import decode_batches, list_blocks
    from shardwire.scan.receiving import fetch_chunks

    [chunk] = fetch_chunks(client, address, request, timeout=timeout)
    extents = (list_blocks(chunk.table, index) for index in range(len(chunk.table.entries)))
    return [batch for blocks in extents for batch in decode_batches(blocks, schema)]
