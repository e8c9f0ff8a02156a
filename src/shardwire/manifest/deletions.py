"""Deletion vectors. An extent with deleted rows has one more block than the array has columns.

That block is an ordinary column block: either the sorted indices of the deleted rows, or a boolean
for each row. Compaction later rewrites the extent without those rows.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardwire.encoding import Block, Indices, decode_column, encode_column
from shardwire.encoding.layout import VALUE_BITS, read_header
from shardwire.encoding.tables import Selections, select_all_rows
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


def load_live_rows(
    store: BlockStore,
    extent_ids: Sequence[str],
    column_count: int,
    row_counts: Sequence[int] | NDArray[np.int64],
) -> Selections:
    """Return the rows that are not deleted. `row_counts` include the deleted rows."""
    selections = select_all_rows(row_counts)
    bitmaps, word_count = [selections.words], 0
    for index in np.flatnonzero(np.asarray(store.count_blocks(extent_ids)) > column_count).tolist():
        with store.open(extent_ids[index]) as stored:
            is_live = ~decode_deletion_vector(stored.get_block(column_count), row_counts[index])
        bitmap = np.packbits(np.pad(is_live, (0, -len(is_live) % 64)), bitorder="little")
        bitmaps.append(bitmap.view(np.int64))
        selections.offsets[index] = word_count
        word_count += len(bitmaps[-1])
    return selections._replace(words=np.concatenate(bitmaps))
