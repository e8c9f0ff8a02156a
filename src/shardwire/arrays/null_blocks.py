"""Blocks for the columns that rows do not have."""

from collections.abc import Sequence

import pyarrow as pa

from shardwire.encoding import Block, encode_column, get_row_count
from shardwire.model.schema import has_string_blocks


def encode_nulls(data_type: pa.DataType, row_count: int) -> Block:
    # Arrow would allocate the full size of each vector.
    return encode_column(
        pa.nulls(row_count, pa.binary() if has_string_blocks(data_type) else data_type)
    )


def arrange_blocks(
    blocks: Sequence[Block], sources: Sequence[int | None], schema: pa.Schema
) -> list[Block]:
    """Return a block for each column of `schema`: blocks[source], or nulls if source is None."""
    return [
        encode_nulls(data_type, get_row_count(blocks[0])) if source is None else blocks[source]
        for source, data_type in zip(sources, schema.types, strict=True)
    ]
