"""Column blocks: the stored form of Arrow arrays, and its compression for the wire."""

from shardwire.encoding import sort_keys, summaries
from shardwire.encoding.arrow import encode_batch, encode_column
from shardwire.encoding.filtering.program import run_program
from shardwire.encoding.gather import gather_chunk, gather_extent
from shardwire.encoding.grouping import aggregate_groups
from shardwire.encoding.jit import Indices, warm_up
from shardwire.encoding.layout import (
    Block,
    Statistics,
    get_logical_bytes,
    get_row_count,
    get_statistics,
)
from shardwire.encoding.measure import (
    FIXED_BYTES,
    LOGICAL_BYTES,
    SELECTED_ROWS,
    STORED_BYTES,
    measure_selections,
)
from shardwire.encoding.reduction import BlockReducer, Reduction, Value
from shardwire.encoding.selection import (
    decode_batch,
    decode_batches,
    decode_column,
    decode_dictionary,
    gather_blocks,
    list_set_bits,
)
from shardwire.encoding.tables import (
    ALL_ROWS,
    CHECKSUM,
    NO_ROWS,
    OFFSET,
    SIZE,
    BlockTable,
    CorruptBlockError,
    Selections,
    borrow_table,
    build_entries,
    build_table,
    copy_verified_blocks,
    count_selected_rows,
    list_blocks,
    select_all_rows,
    verify_blocks,
    write_checksums,
)
from shardwire.encoding.utf8 import is_valid_utf8
from shardwire.encoding.validation import validate_blocks, validate_chunk
from shardwire.encoding.wire.payload import (
    MAX_EFFORT,
    compress_chunk,
    decompress_chunk,
)

__all__ = [
    "ALL_ROWS",
    "CHECKSUM",
    "FIXED_BYTES",
    "LOGICAL_BYTES",
    "MAX_EFFORT",
    "NO_ROWS",
    "OFFSET",
    "SELECTED_ROWS",
    "SIZE",
    "STORED_BYTES",
    "Block",
    "BlockReducer",
    "BlockTable",
    "CorruptBlockError",
    "Indices",
    "Reduction",
    "Selections",
    "Statistics",
    "Value",
    "aggregate_groups",
    "borrow_table",
    "build_entries",
    "build_table",
    "compress_chunk",
    "copy_verified_blocks",
    "count_selected_rows",
    "decode_batch",
    "decode_batches",
    "decode_column",
    "decode_dictionary",
    "decompress_chunk",
    "encode_batch",
    "encode_column",
    "gather_blocks",
    "gather_chunk",
    "gather_extent",
    "get_logical_bytes",
    "get_row_count",
    "get_statistics",
    "is_valid_utf8",
    "list_blocks",
    "list_set_bits",
    "measure_selections",
    "run_program",
    "select_all_rows",
    "sort_keys",
    "summaries",
    "validate_blocks",
    "validate_chunk",
    "verify_blocks",
    "warm_up",
    "write_checksums",
]
