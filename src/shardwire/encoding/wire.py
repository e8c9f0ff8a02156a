"""Compression of blocks for the wire: one length-prefixed zstd frame per block."""

from collections.abc import Sequence

import zstandard

from shardwire.encoding.plain import Block
from shardwire.errors import CorruptDataError

_ZSTD_LEVELS = {1: -5, 2: 1, 3: 3}
MAX_EFFORT = max(_ZSTD_LEVELS)


def compress_blocks(blocks: Sequence[Block], effort: int) -> list[memoryview]:
    """Return buffers whose concatenation is the payload for decompress_blocks."""
    compressor = zstandard.ZstdCompressor(_ZSTD_LEVELS[effort])
    buffers = []
    for block in blocks:
        frame = compressor.compress(block.data)
        buffers += [memoryview(len(frame).to_bytes(8, "little")), memoryview(frame)]
    return buffers


def decompress_blocks(payload: memoryview, outputs: Sequence[Block]) -> None:
    """Restore the blocks into outputs, which must have the original lengths."""
    decompressor = zstandard.ZstdDecompressor()
    for index, output in enumerate(outputs):
        stop = 8 + int.from_bytes(payload[:8], "little")
        try:
            size = decompressor.stream_reader(payload[8:stop]).readinto(output.data)
        except zstandard.ZstdError as error:
            raise CorruptDataError(f"block {index} does not decompress: {error}") from error
        if size != len(output):
            raise CorruptDataError(f"block {index} has {size} bytes, expected {len(output)}")
        payload = payload[stop:]
