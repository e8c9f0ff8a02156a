"""Deletion vectors. An extent with deleted rows has one more block than the array has columns.

That block is an ordinary column block: either the sorted indices of the deleted rows, or a boolean
for each row. Compaction later rewrites the extent without those rows.

On a full node, the block can be a deletion filter instead. A vector of the rows that were deleted
earlier then follows it, so such an extent has two more blocks.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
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
from shardwire.errors import ShardwireError
from shardwire.manifest.deletion_filters import (
    Condition,
    DeletionFilter,
    compute_row_checksum,
    decode_deletion_filter,
)
from shardwire.store import BlockStore, StoredObject

GetBlock = Callable[[int], Block]

# Each reader evaluates all of a filter's conditions.
_MAX_CONDITION_COUNT = 16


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


def read_deleted_rows(get_block: GetBlock, column_count: int, row_count: int) -> NDArray[np.bool_]:
    """`get_block` verifies a block of an extent with deleted rows, which `row_count` includes."""
    block = get_block(column_count)
    if (deletion_filter := decode_deletion_filter(block)) is None:
        return decode_deletion_vector(block, row_count)
    is_deleted = decode_deletion_vector(get_block(column_count + 1), row_count)
    deletion_filter.mark_rows(is_deleted, get_block)
    return is_deleted


def build_deletion_filter(
    condition: Condition, base: StoredObject, column_count: int, is_deleted: NDArray[np.bool_]
) -> tuple[dict[int, Block], list[int]] | None:
    """Return the arguments of `BlockStore.derive` that delete the rows of `condition` from `base`.

    None means that no filter reproduces `is_deleted`.
    """
    has_deletions = base.block_count > column_count
    earlier = decode_deletion_filter(base.get_block(column_count)) if has_deletions else None
    if (value_set := condition.value_set) is not None:
        is_added = is_deleted.copy()
        if has_deletions:
            is_added &= ~read_deleted_rows(base.get_block, column_count, len(is_deleted))
        value_set = value_set.collect_values(base.get_block(value_set.column_index), is_added)
        condition = replace(condition, value_set=value_set)
    conditions = (*(earlier.conditions if earlier else ()), condition)
    if len(conditions) > _MAX_CONDITION_COUNT:
        return None
    deletion_filter = DeletionFilter(conditions, compute_row_checksum(is_deleted))
    blocks, vector_index = {column_count: deletion_filter.encode()}, base.block_count - 1
    if has_deletions:
        vector = base.get_block(vector_index)
    else:
        vector = blocks[column_count + 1] = encode_deletion_vector(np.zeros_like(is_deleted))
    try:
        deletion_filter.mark_rows(decode_deletion_vector(vector, len(is_deleted)), base.get_block)
    except (ShardwireError, ValueError):
        return None
    return blocks, [*range(column_count), 0, vector_index]


def list_deletion_blocks(stored: StoredObject, column_count: int) -> list[int]:
    """Return the indices of the blocks that `read_deleted_rows` needs."""
    indices = list(range(column_count, stored.block_count))
    if len(indices) > 1 and (found := decode_deletion_filter(stored.get_block(column_count))):
        indices += found.column_indices
    return indices


def list_live_rows(is_deleted: NDArray[np.bool_]) -> Indices:
    return np.flatnonzero(~is_deleted).astype(np.int32)


@contextmanager
def open_deletion_vectors(
    store: BlockStore, extent_ids: Sequence[str], column_count: int
) -> Iterator[BlockTable]:
    """Provide the unverified `list_deletion_blocks` of each extent, padded with empty blocks."""
    counts, filter_indices = store.count_blocks(extent_ids), {}
    for position in (index for index, count in enumerate(counts) if count > column_count + 1):
        with store.open(extent_ids[position]) as stored:
            filter_indices[position] = list_deletion_blocks(stored, column_count)
    width = max(map(len, filter_indices.values()), default=1)
    entries = np.zeros((len(extent_ids), width, ENTRY_WORDS), np.int64)
    with ExitStack() as resources:
        if positions := [index for index, count in enumerate(counts) if count == column_count + 1]:
            table = store.open_table([extent_ids[index] for index in positions], [column_count])
            entries[positions, :1] = resources.enter_context(table).entries
        for position, indices in filter_indices.items():
            table = store.open_table([extent_ids[position]], indices)
            entries[position, : len(indices)] = resources.enter_context(table).entries[0]
        yield BlockTable(store.memory, entries)


def read_live_rows(table: BlockTable, row_counts: Sequence[int] | NDArray[np.int64]) -> Selections:
    """Return the rows that are not deleted. `row_counts` include the deleted rows.

    Raises:
        CorruptBlockError: A block of `table`, which open_deletion_vectors provides, is corrupt.
    """
    selections = select_all_rows(row_counts)
    bitmaps, word_count = [selections.words], 0
    for index in np.flatnonzero(table.entries[:, 0, SIZE]).tolist():
        entries = table.entries[
            index : index + 1, : np.count_nonzero(table.entries[index, :, SIZE])
        ]
        blocks = list_blocks(copy_verified_blocks(BlockTable(table.memory, entries.copy())), 0)
        is_live = ~_decode_blocks(blocks, row_counts[index])
        bitmap = np.packbits(np.pad(is_live, (0, -len(is_live) % 64)), bitorder="little")
        bitmaps.append(bitmap.view(np.int64))
        selections.offsets[index] = word_count
        word_count += len(bitmaps[-1])
    return selections._replace(words=np.concatenate(bitmaps))


def _decode_blocks(blocks: Sequence[Block], row_count: int) -> NDArray[np.bool_]:
    """`blocks` are those of `list_deletion_blocks`."""
    if (deletion_filter := decode_deletion_filter(blocks[0])) is None:
        return decode_deletion_vector(blocks[0], row_count)
    is_deleted = decode_deletion_vector(blocks[1], row_count)
    columns = dict(zip(deletion_filter.column_indices, blocks[2:], strict=True))
    deletion_filter.mark_rows(is_deleted, columns.__getitem__)
    return is_deleted


def load_live_rows(
    store: BlockStore,
    extent_ids: Sequence[str],
    column_count: int,
    row_counts: Sequence[int] | NDArray[np.int64],
) -> Selections:
    with open_deletion_vectors(store, extent_ids, column_count) as table:
        return read_live_rows(table, row_counts)
