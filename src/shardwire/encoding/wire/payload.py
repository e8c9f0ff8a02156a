"""The wire payload: a frame count, the frames' sizes, the zstd frames, records and padding."""

import struct
from collections.abc import Sequence

import numpy as np

from shardwire.encoding.bits import PADDING_BYTES
from shardwire.encoding.jit import Bytes, build_buffer_list, get_buffer
from shardwire.encoding.layout import Block
from shardwire.encoding.tables import ENTRY_WORDS, SIZE, BlockTable, borrow_table, list_blocks
from shardwire.encoding.wire.modes import FRAME
from shardwire.encoding.wire.reader import read_records
from shardwire.encoding.wire.writer import Settings, write_records
from shardwire.errors import CorruptDataError
from shardwire.zstd import compress_frame, decompress_frame

# The settings and the zstd level of each effort. docs/block-format.md has their sizes and costs.
_EFFORTS = {
    1: (Settings(5.7, 0.25, 1 << 10, 0.4, uses_planes=False, uses_keys=False), 1),
    2: (Settings(2.0, 0.15, 1 << 11, 0.03, uses_planes=False, uses_keys=False), 1),
    3: (Settings(0.05, 0.1, 1 << 13, 0.02, uses_planes=True, uses_keys=False), 3),
    4: (Settings(0.02, 0.02, 1 << 15, 0.02, uses_planes=True, uses_keys=True), 6),
}
MAX_EFFORT = max(_EFFORTS)
# A frame widens 2-bit fields to bytes at most.
_MAX_FRAME_EXPANSION = 4
_FRAME_RECORD = memoryview(bytes([FRAME]))
_PADDING = memoryview(bytes(PADDING_BYTES))


def compress_blocks(blocks: Sequence[Block], effort: int) -> list[memoryview]:
    """Return buffers, which may alias blocks, that concatenate to the payload."""
    settings, level = _EFFORTS[effort]
    attachments = build_buffer_list(())
    records, record_bounds = write_records(build_buffer_list(blocks), settings, attachments)
    frames, parts, position = [], [], 0
    for index, (start, stop) in enumerate(record_bounds.reshape(-1, 2).tolist()):
        raw_data = get_buffer(attachments, 2 * index).data
        frame_input = get_buffer(attachments, 2 * index + 1).data
        frame = compress_frame(frame_input, level) if frame_input else b""
        if 0 < len(frame) < stop - start + len(raw_data) - 8:
            frames.append(memoryview(frame))
            parts += [records.data[position:start], _FRAME_RECORD]
        else:
            parts += [records.data[position:stop], raw_data]
        position = stop
    sizes = memoryview(struct.pack(f"<I{len(frames)}Q", len(frames), *map(len, frames)))
    return [part for part in (sizes, *frames, *parts, records.data[position:], _PADDING) if part]


def _read_frames(payload: memoryview, max_bytes: int) -> tuple[list[Bytes], int]:
    """Return the decompressed frames, at most max_bytes in total, and where the records start."""
    (frame_count,) = struct.unpack_from("<I", payload)
    position = 4 + 8 * frame_count
    frames = []
    for size in struct.unpack_from(f"<{frame_count}Q", payload, 4):
        content = decompress_frame(payload[position : position + size], max_bytes)
        frames.append(np.frombuffer(content, np.uint8))
        max_bytes -= len(content)
        position += size
    return frames, position


def compress_chunk(table: BlockTable, effort: int) -> list[memoryview]:
    extents = range(len(table.entries))
    return compress_blocks([block for e in extents for block in list_blocks(table, e)], effort)


def decompress_blocks(payload: memoryview, outputs: Sequence[Block]) -> None:
    decompress_chunk(payload, borrow_table([outputs]))


def decompress_chunk(payload: memoryview, table: BlockTable) -> None:
    """Restore the stored form into the blocks of table, which must have the original sizes.

    Raises CorruptDataError if payload is malformed. The blocks still need validation.
    """
    if not table.memory.flags.writeable:
        raise ValueError("table.memory must be writable")
    entries = table.entries.reshape(-1, ENTRY_WORDS)
    try:
        frames, position = _read_frames(payload, _MAX_FRAME_EXPANSION * int(entries[:, SIZE].sum()))
    except (struct.error, ValueError) as error:
        raise CorruptDataError(f"payload of {len(payload)} bytes is malformed: {error}") from error
    records = np.frombuffer(payload[position:], np.uint8)
    index = read_records(records, build_buffer_list(frames), table.memory, entries)
    if index >= 0:
        raise CorruptDataError(
            f"payload of {len(payload)} bytes is malformed at block {index} of {len(entries)}"
        )
