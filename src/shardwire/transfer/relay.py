"""Passes a slice of a few kilobytes through the coordinator.

Its one or two senders then answer one call, and not one from every receiver. The receivers verify
the sender's checksums as usual, and pull whatever the coordinator did not get.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import groupby

import numpy as np

from shardwire.checksum import compute_checksum
from shardwire.context import ControlContext
from shardwire.encoding import get_logical_bytes
from shardwire.errors import ShardwireError
from shardwire.model import generate_id
from shardwire.scan.fetch import verify_chunk
from shardwire.scan.messages import (
    FETCH_BATCH,
    MAX_BATCH_ROW_COUNT,
    BatchRequest,
    ChunkRequest,
    Piece,
    RowRange,
)
from shardwire.scan.pieces import count_rows, get_piece_row_count, select_pieces
from shardwire.store import BlockStore
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.ledger import LedgerEntry, encode_entry, load_ledger
from shardwire.transfer.receiver.messages import Part, ReceiveRequest, RelayedChunk
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.tasks import gather_results

_MAX_STORED_BYTES = 64 << 10
_MAX_SHARD_COUNT = 4
_TIMEOUT_SECONDS = 0.5


async def fetch_relayed_chunks(
    context: ControlContext, snapshot: Snapshot, counter: SliceCounter, parts: Sequence[Part]
) -> dict[Part, list[RelayedChunk]]:
    """Return any of the parts' chunks, and none unless the slice is small."""
    listings = list(filter(None, map(counter.pieces.get, snapshot.shards)))
    if len(listings) > _MAX_SHARD_COUNT or parts[-1].stop > MAX_BATCH_ROW_COUNT:
        return {}
    pieces = [piece for listing in listings for piece in listing]
    is_listed = sum(map(get_piece_row_count, pieces)) == parts[-1].stop
    if not is_listed or sum(piece.stored_bytes for piece in pieces) > _MAX_STORED_BYTES:
        return {}
    suspects = {*snapshot.suspects, *counter.suspects}
    addresses = {item.node: item for item in snapshot.addresses if item.node not in suspects}

    def choose_holder(piece: Piece) -> int | None:
        return next((node for node in piece.holders if node in addresses), None)

    batches = defaultdict[int, list[tuple[Part, int, tuple[RowRange, ...]]]](list)
    for part in parts:
        start = part.start
        for node, group in groupby(select_pieces(pieces, part.start, part.stop), choose_holder):
            ranges = tuple(piece.rows for piece in group)
            if node is not None:
                batches[node].append((part, start, ranges))
            start += count_rows(ranges)
    chunks = defaultdict[Part, list[RelayedChunk]](list)

    async def fetch_batch(node: int) -> None:
        request = BatchRequest(snapshot.ticket, tuple(ranges for _, _, ranges in batches[node]))
        with suppress(ShardwireError):
            response = await context.rpc.call_data(
                addresses[node], FETCH_BATCH, request, timeout=_TIMEOUT_SECONDS
            )
            for (part, start, ranges), chunk in zip(batches[node], response.chunks, strict=False):
                chunks[part].append(RelayedChunk(start, ranges, chunk))

    await gather_results(map(fetch_batch, batches))
    return chunks


def seal_relayed_chunks(store: BlockStore, request: ReceiveRequest) -> None:
    """Add the valid chunks to the part's ledger, if it is empty and no job writes to it."""
    if request.chunks and not load_ledger(store, request.fence.intent_id, request.part):
        for chunk in request.chunks:
            with suppress(ShardwireError):
                _seal_chunk(store, request, chunk)


def _seal_chunk(store: BlockStore, request: ReceiveRequest, chunk: RelayedChunk) -> None:
    sizes, row_count = list(map(len, chunk.content.blocks)), count_rows(chunk.ranges)
    with store.allocate(request.fence.intent_id, sizes) as allocation:
        blocks = allocation.blocks
        for block, content in zip(blocks, chunk.content.blocks, strict=True):
            block[:] = np.frombuffer(content, np.uint8)
        checksums = [compute_checksum(block) for block in blocks]
        chunk_request = ChunkRequest(request.ticket, chunk.ranges)
        verify_chunk(chunk_request, blocks, checksums, chunk.content.checksum, "the coordinator")
        entry = LedgerEntry(
            part_id=request.part.id,
            start=chunk.start,
            stop=chunk.start + row_count,
            extent_id=generate_id(),
            logical_bytes=sum(map(get_logical_bytes, blocks)),
            stored_bytes=sum(sizes),
            wire_bytes=sum(sizes),
        )
        store.seal(allocation, entry.extent_id, checksums, encode_entry(entry))
