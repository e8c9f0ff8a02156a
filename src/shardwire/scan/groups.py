"""Groups: consecutive pieces that are stored together, whichever chunks and holders bring them.

Each piece is gathered alone, and the results are merged. A group's stored size thus depends only
on its rows and their extents, so the source can compute it before the receiver reserves it.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

import numpy as np

from shardwire.encoding import gather_chunk
from shardwire.encoding.jit import Words
from shardwire.encoding.tables import OFFSET, BlockTable, select_all_rows
from shardwire.scan.chunks import MAX_CHUNK_LOGICAL_BYTES, MAX_CHUNK_RANGE_COUNT
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count

# Both ends must list the same groups, so these are part of the protocol.
MAX_GROUP_BYTES = 16 << 20
# A receiver cannot cut a grouped piece to suit its link.
_MAX_PIECE_BYTES = MAX_GROUP_BYTES // 2

# Adjacent blocks that fill their memory, and the row count of each extent.
Extents = tuple[BlockTable, Sequence[int] | Words]


def list_groups(pieces: Iterable[Piece]) -> list[list[Piece]]:
    """Cut and group the pieces that one part takes from one shard."""
    groups: list[list[Piece]] = []
    stored_bytes = logical_bytes = 0
    for piece in _cut_pieces(pieces):
        stored_bytes += piece.stored_bytes
        logical_bytes += piece.logical_bytes
        is_full = stored_bytes > MAX_GROUP_BYTES or logical_bytes > MAX_CHUNK_LOGICAL_BYTES // 2
        if not groups or is_full or len(groups[-1]) == MAX_CHUNK_RANGE_COUNT:
            groups.append([])
            stored_bytes, logical_bytes = piece.stored_bytes, piece.logical_bytes
        groups[-1].append(piece)
    return groups


def _cut_pieces(pieces: Iterable[Piece]) -> Iterator[Piece]:
    for piece in pieces:
        row_count = get_piece_row_count(piece)
        count = min(piece.stored_bytes // _MAX_PIECE_BYTES + 1, row_count)
        for start, stop in pairwise(row_count * index // count for index in range(count + 1)):
            yield piece.slice_rows(start, stop)


def merge_group(
    chunks: Sequence[Extents], max_bytes: Words | None = None
) -> tuple[BlockTable, Words]:
    """Return the extents to store for a group. `max_bytes` is as in gather_chunk."""
    entries, offset = [], 0
    for table, _ in chunks:
        entries.append(table.entries.copy())
        entries[-1][..., OFFSET] += offset
        offset += len(table.memory)
    memory = np.concatenate([table.memory for table, _ in chunks])
    selections = select_all_rows(np.concatenate([row_counts for _, row_counts in chunks]))
    return gather_chunk(
        BlockTable(memory, np.concatenate(entries)), selections, max_bytes=max_bytes
    )
