"""Replaces some rows of blocks, without decoding the others."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa

from shardwire.concurrency.working_memory import reserve_working_memory
from shardwire.encoding import (
    Block,
    Indices,
    build_table,
    decode_column,
    encode_batch,
    encode_column,
    gather_blocks,
    get_logical_bytes,
    get_row_count,
    list_blocks,
)
from shardwire.encoding.arrow import decode_blocks, has_dictionary
from shardwire.encoding.layout import FLAGS, KIND, STRING, read_header
from shardwire.encoding.permutation import Permutation, permute_rows
from shardwire.model.schema import has_string_blocks

# New strings keep the prefixes that were chosen for them alone. A block is encoded again if they
# are this share of its rows, and whenever its size passes a power of this factor.
_MAX_SPLICED_SHARE, _MAX_GROWTH = 1 / 16, 1.125


def decode_values(blocks: Sequence[Block], stored_types: Sequence[pa.DataType]) -> pa.RecordBatch:
    """Return the values in types that encode to the same kinds of blocks."""
    types = [pa.large_binary() if has_string_blocks(each) else each for each in stored_types]
    return pa.record_batch(decode_blocks(blocks, types), [""] * len(types))


def measure_taken_bytes(values: pa.RecordBatch, indices: Indices) -> int:
    """Return the size of `values.take(indices)`. `values` is from decode_values, and has rows."""
    byte_count = 0
    for column in values.columns:
        if column.type == pa.large_binary():
            offsets = np.frombuffer(
                column.buffers()[1], np.int64, len(column) + 1, 8 * column.offset
            )
            byte_count += int((offsets[indices + 1] - offsets[indices]).sum())
        else:
            byte_count += column.get_total_buffer_size() * len(indices) // len(column)
    return byte_count


def splice_rows(
    blocks: Sequence[Block], indices: Indices | None, patches: Sequence[Block]
) -> list[Block]:
    """Return `blocks` with the rows of `patches` at the sorted `indices`, which default to all."""
    if indices is None or not blocks:
        return list(patches)
    if not len(indices):
        return list(blocks)
    reserve_working_memory(3 * sum(map(len, [*blocks, *patches])))
    table = build_table([blocks, list(map(_match_encoding, blocks, patches))])
    # The old rows swap positions with the new ones, and so form a second extent.
    bounds = np.cumsum([0, get_row_count(blocks[0]), len(indices)])
    positions = np.arange(bounds[2], dtype=np.int32)
    positions[indices], positions[bounds[1] :] = positions[bounds[1] :], indices
    spliced = list_blocks(permute_rows(table, Permutation(positions=positions), bounds), 0)
    is_large = len(indices) > _MAX_SPLICED_SHARE * bounds[1]
    return [
        _encode_strings(new)
        if _has_strings(new) and (is_large or _get_size_class(new) > _get_size_class(old))
        else new
        for old, new in zip(blocks, spliced, strict=True)
    ]


def replace_values(
    blocks: Mapping[int, Block], schema: pa.Schema, indices: Indices | None, values: pa.RecordBatch
) -> dict[int, Block]:
    """Return the blocks, by column index, whose rows `indices` lack the bits of `values`."""
    selected = gather_blocks([(list(blocks.values()), indices)])
    reserve_working_memory(sum(map(get_logical_bytes, selected)) + values.get_total_buffer_size())
    old_values = decode_values(selected, [schema.field(index).type for index in blocks])
    patches = {
        index: new
        for index, old, new in zip(blocks, *map(encode_batch, (old_values, values)), strict=True)
        if not np.array_equal(old, new)
    }
    spliced = splice_rows([blocks[index] for index in patches], indices, list(patches.values()))
    return dict(zip(patches, spliced, strict=True))


def _has_strings(block: Block) -> bool:
    return read_header(block)[KIND] == STRING


def _get_size_class(block: Block) -> int:
    return int(math.log(len(block), _MAX_GROWTH))


def _encode_strings(block: Block) -> Block:
    reserve_working_memory(get_logical_bytes(block))
    return encode_column(decode_column(block, pa.large_binary()))


def _match_encoding(block: Block, patch: Block) -> Block:
    """Filters and groups are faster on a dictionary, which a single suffix would end."""
    if not _has_strings(block):
        return patch
    if has_dictionary(block) and not has_dictionary(patch):
        patch = encode_column(decode_column(patch, pa.large_binary()).dictionary_encode())
    # Without KEEPS_DICTIONARY, the result drops the replaced values.
    words = patch.view(np.int64).copy()
    words[FLAGS] = 0
    return words.view(np.uint8)
