"""Column blocks: the stored form of Arrow arrays, and its compression for the wire."""

from shardwire.encoding.plain import (
    Block,
    Indices,
    Statistics,
    decode_batch,
    decode_batches,
    decode_column,
    encode_batch,
    encode_column,
    gather_blocks,
    get_logical_bytes,
    get_row_count,
    get_statistics,
    measure_selection,
    validate_block,
    warm_up,
)
from shardwire.encoding.wire import MAX_EFFORT, compress_blocks, decompress_blocks

__all__ = [
    "MAX_EFFORT",
    "Block",
    "Indices",
    "Statistics",
    "compress_blocks",
    "decode_batch",
    "decode_batches",
    "decode_column",
    "decompress_blocks",
    "encode_batch",
    "encode_column",
    "gather_blocks",
    "get_logical_bytes",
    "get_row_count",
    "get_statistics",
    "measure_selection",
    "validate_block",
    "warm_up",
]
