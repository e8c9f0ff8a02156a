"""The wire payload: the padded records, then zstd frames. Each part follows its size."""

import struct
from itertools import pairwise

import numpy as np

from shardwire.encoding.bits import PADDING_BYTES
from shardwire.encoding.jit import Bytes, Words2D
from shardwire.encoding.tables import SIZE, BlockTable
from shardwire.encoding.wire.reader import read_records
from shardwire.encoding.wire.writer import Settings, replace_records, write_records
from shardwire.errors import CorruptDataError
from shardwire.system.zstd import compress_frame, decompress_frame

# The settings and the zstd level of each effort. docs/block-format.md has their sizes and costs.
_EFFORTS = {
    1: (Settings(3.0, 1.0, 0, 1.0, 512, uses_planes=False, uses_keys=False), 1),
    2: (Settings(2.0, 0.15, 1 << 11, 0.03, 64, uses_planes=False, uses_keys=False), 1),
    3: (Settings(0.05, 0.1, 1 << 13, 0.02, 64, uses_planes=True, uses_keys=False), 3),
    4: (Settings(0.02, 0.02, 1 << 15, 0.02, 64, uses_planes=True, uses_keys=True), 6),
}
MAX_EFFORT = max(_EFFORTS)
# A frame widens 2-bit fields to bytes at most.
_MAX_FRAME_EXPANSION = 4
# Smaller inputs share a frame, so that the number of calls does not grow with the columns.
_MIN_FRAME_INPUT_BYTES = 32 << 10
_SIZE = struct.Struct("<Q")


def _compress_frames(candidates: Words2D, inputs: Bytes, level: int) -> tuple[bytes, Words2D]:
    """Return the frames that are smaller than their records, and the candidates in them."""
    input_bounds = np.append(0, candidates[:, 2])
    # A frame ends on both sides of each input that crosses a multiple of the size.
    crossings = np.flatnonzero(np.diff(input_bounds // _MIN_FRAME_INPUT_BYTES))
    cuts = np.unique([0, len(candidates), *crossings, *(crossings + 1)]).tolist()
    frames, is_replaced = [], np.zeros(len(candidates), bool)
    for first, stop in pairwise(cuts):
        frame = compress_frame(inputs[input_bounds[first] : input_bounds[stop]], level)
        if (
            _SIZE.size + len(frame)
            < (candidates[first:stop, 1] - candidates[first:stop, 0] - 1).sum()
        ):
            frames += [_SIZE.pack(len(frame)), frame]
            is_replaced[first:stop] = True
    return b"".join(frames), candidates[is_replaced]


def compress_chunk(table: BlockTable, effort: int) -> memoryview:
    """Return the payload for the blocks of table, in a new buffer."""
    settings, level = _EFFORTS[effort]
    payload, end, candidates, inputs = write_records(table, settings, _SIZE.size)
    frames = b""
    if len(candidates):
        frames, candidates = _compress_frames(candidates, inputs, level)
    if frames:
        end = replace_records(payload[:end], candidates)
        payload[end + PADDING_BYTES :][: len(frames)] = np.frombuffer(frames, np.uint8)
    payload[end : end + PADDING_BYTES] = 0
    _SIZE.pack_into(payload.data, 0, end + PADDING_BYTES - _SIZE.size)
    return payload[: end + PADDING_BYTES + len(frames)].data


def _split_payload(payload: memoryview, max_bytes: int) -> tuple[Bytes, Bytes]:
    """Return the records, and the frames' contents, which have at most max_bytes in total."""
    position = _SIZE.size + _SIZE.unpack_from(payload)[0]
    records, contents = payload[_SIZE.size : position], []
    while position != len(payload):
        start = position + _SIZE.size
        position = start + _SIZE.unpack(payload[position:start])[0]
        contents.append(decompress_frame(payload[start:position], max_bytes))
        max_bytes -= len(contents[-1])
    return np.frombuffer(records, np.uint8), np.frombuffer(b"".join(contents), np.uint8)


def decompress_chunk(payload: memoryview, table: BlockTable) -> None:
    """Restore the stored form into the blocks of table, which must have the original sizes.

    Raises CorruptDataError if payload is malformed. The blocks still need validation.
    """
    if not table.memory.flags.writeable:
        raise ValueError("table.memory must be writable")
    try:
        max_bytes = _MAX_FRAME_EXPANSION * int(table.entries[..., SIZE].sum())
        records, frames = _split_payload(payload, max_bytes)
    except (struct.error, ValueError) as error:
        raise CorruptDataError(f"payload of {len(payload)} bytes is malformed: {error}") from error
    if (index := read_records(records, frames, table)) >= 0:
        raise CorruptDataError(f"payload of {len(payload)} bytes is malformed at block {index}")
