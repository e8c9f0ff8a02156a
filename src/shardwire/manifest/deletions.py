"""Deletion vectors. An extent with deleted rows has one more block than the array has columns.

That block is an ordinary column block: either the sorted indices of the deleted rows, or a boolean
for each row. Compaction later rewrites the extent without those rows.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import Block, Indices, decode_column, encode_column, list_blocks
from shardwire.encoding.layout import VALUE_BITS, read_header
from shardwire.encoding.tables import (
    ENTRY_WORDS,
    SIZE,
    BlockTable,
    Selections,
    copy_verified_blocks,
    select_all_rows,
)
from shardwire.store import BlockStore


def encode_deletion_vector(is_deleted: NDArray[np.bool_]) -> Block:
    if np.count_nonzero(is_deleted) * len(is_deleted).bit_length() < len(is_deleted):
        return encode_column(pa.array(np.flatnonzero(is_deleted), pa.int32()))
    return encode_column(pa.array(is_deleted))


def decode_deletion_vector(block: Block, row_count: int) -> NDArray[np.bool_]:
    """`row_count` includes the deleted rows."""
    data_type = pa.bool_() if read_header(block)[VALUE_BITS] == 1 else pa.int32()
    is_deleted = np.zeros(row_count, np.bool_)
    is_deleted[decode_column(block, data_type).to_numpy(zero_copy_only=False)] = True
    return is_deleted


def list_live_rows(is_deleted: NDArray[np.bool_]) -> Indices:
    return np.flatnonzero(~is_deleted).astype(np.int32)


@contextmanager
def open_deletion_vectors(
    store: BlockStore, extent_ids: Sequence[str], column_count: int
) -> Iterator[BlockTable]:
    """Provide one unverified block for each extent. It is empty if no row is deleted."""
    entries = np.zeros((len(extent_ids), 1, ENTRY_WORDS), np.int64)
    counts = store.count_blocks(extent_ids)
    if not (positions := [index for index, count in enumerate(counts) if count > column_count]):
        yield BlockTable(store.memory, entries)
        return
    with store.open_table([extent_ids[index] for index in positions], [column_count]) as table:
        entries[positions] = table.entries
        yield BlockTable(table.memory, entries)


def read_live_rows(table: BlockTable, row_counts: Sequence[int] | NDArray[np.int64]) -> Selections:
    """Return the rows that are not deleted. `row_counts` include the deleted rows.

    Raises:
        CorruptBlockError: A block of `table`, which open_deletion_vectors provides, is corrupt.
    """
    selections = select_all_rows(row_counts)
    bitmaps, word_count = [selections.words], 0
    for index in np.flatnonzero(table.entries[:, 0, SIZE]).tolist():
        copy = copy_verified_blocks(BlockTable(table.memory, table.entries[index : index + 1]))
        is_live = ~decode_deletion_vector(list_blocks(copy, 0)[0], row_counts[index])
        bitmap = np.packbits(np.pad(is_live, (0, -len(is_live) % 64)), bitorder="little")
        bitmaps.append(bitmap.view(np.int64))
        selections.offsets[index] = word_count
        word_count += len(bitmaps[-1])
    return selections._replace(words=np.concatenate(bitmaps))


def load_live_rows(
    store: BlockStore,
    extent_ids: Sequence[str],
    column_count: int,
    row_counts: Sequence[int] | NDArray[np.int64],
) -> Selections:
    with open_deletion_vectors(store, extent_ids, column_count) as table:
        return read_live_rows(table, row_counts)
