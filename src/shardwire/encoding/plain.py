"""Blocks that hold plain Arrow buffers after a fixed header."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.errors import CorruptDataError, InvalidRequestError, VersionMismatchError
from shardwire.schema import is_string_type

Block = npt.NDArray[np.uint8]
Indices = npt.NDArray[np.int32]

FORMAT_VERSION = 1
# Version, type, flags, row count, null count, logical bytes, min/max, three buffer sizes.
_HEADER = struct.Struct("<HHIqqq16s3q")
_HAS_RANGE, _HAS_NAN = 1, 2
_PHYSICAL_TYPES = [
    *(pa.type_for_alias(f"{sign}int{bits}") for sign in ("", "u") for bits in (8, 16, 32, 64)),
    pa.float32(),
    pa.float64(),
    pa.bool_(),
    pa.binary(16),
    pa.binary(32),
    pa.binary(),
    pa.large_binary(),
]


class Statistics(NamedTuple):
    """Bounds on the physical values that are neither null nor NaN. None means unknown."""

    row_count: int
    null_count: int
    minimum: int | float | None
    maximum: int | float | None
    has_nan: bool


class _DictionaryOverflowError(InvalidRequestError):
    """The rows have more distinct values than their dictionary index type can address."""


def _get_range_format(physical_type: pa.DataType) -> str:
    if pa.types.is_floating(physical_type):
        return "<dd"
    return "<QQ" if pa.types.is_unsigned_integer(physical_type) else "<qq"


def _convert_to_physical(array: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(array.type):
        array = array.dictionary.cast(pa.large_binary()).take(array.indices)
    if is_string_type(array.type):
        array = pa.concat_arrays([array.cast(pa.large_binary())])
        return array.cast(pa.binary()) if array.nbytes < 2**31 else array
    if array.type not in _PHYSICAL_TYPES:
        width = array.type.byte_width
        array = array.view(pa.binary(width) if width > 8 else pa.type_for_alias(f"int{width * 8}"))
    return pa.concat_arrays([array])


def _build_block(array: pa.Array) -> Block:
    """Serialize a compact array of a physical type."""
    flags, bounds = 0, b""
    if pa.types.is_primitive(array.type):
        minimum, maximum = pc.min_max(array).as_py().values()
        if minimum is not None and minimum == minimum:
            flags, bounds = _HAS_RANGE, struct.pack(_get_range_format(array.type), minimum, maximum)
        if pa.types.is_floating(array.type) and pc.any(pc.is_nan(array)).as_py():
            flags |= _HAS_NAN
    buffers = [np.frombuffer(buffer or b"", np.uint8) for buffer in [*array.buffers(), None][:3]]
    if not array.null_count:
        buffers[0] = buffers[0][:0]
    sizes = [len(buffer) for buffer in buffers]
    type_code = _PHYSICAL_TYPES.index(array.type)
    header = _HEADER.pack(
        FORMAT_VERSION, type_code, flags, len(array), array.null_count, sum(sizes), bounds, *sizes
    )
    parts = [np.frombuffer(header, np.uint8)]
    for buffer in buffers:
        parts += [buffer, np.zeros(-len(buffer) % 8, np.uint8)]
    return np.concatenate(parts)


def _view_block(block: Block) -> pa.Array:
    _, type_code, _, row_count, null_count, _, _, *sizes = _HEADER.unpack_from(block.data)
    physical_type = _PHYSICAL_TYPES[type_code]
    buffers, offset = [], _HEADER.size
    for size in sizes[: physical_type.num_buffers]:
        buffers.append(pa.py_buffer(block[offset : offset + size]))
        offset += size + -size % 8
    if not null_count:
        buffers[0] = None
    return pa.Array.from_buffers(physical_type, row_count, buffers, null_count)


def _select_rows(block: Block, indices: Indices | None) -> pa.Array:
    array = _view_block(block)
    return array if indices is None else array.take(indices)


def encode_column(array: pa.Array) -> Block:
    return _build_block(_convert_to_physical(array))


def encode_batch(batch: pa.RecordBatch) -> list[Block]:
    return [encode_column(column) for column in batch.columns]


def decode_column(block: Block, type: pa.DataType, indices: Indices | None = None) -> pa.Array:
    """Return the rows at the sorted indices (all if None). The result never aliases block."""
    array = _select_rows(block, indices)
    if indices is None:
        array = pa.concat_arrays([array])
    if pa.types.is_dictionary(type):
        array = array.dictionary_encode()
        if len(array.dictionary) - 1 > np.iinfo(str(type.index_type)).max:
            raise _DictionaryOverflowError(f"{len(array.dictionary)} values do not fit in {type}")
        return pa.DictionaryArray.from_arrays(
            array.indices.cast(type.index_type),
            array.dictionary.cast(type.value_type),
            ordered=type.ordered,
        )
    return array.cast(type) if is_string_type(type) else array.view(type)


def decode_batch(
    blocks: Sequence[Block], schema: pa.Schema, indices: Indices | None = None
) -> pa.RecordBatch:
    columns = [
        decode_column(block, field.type, indices)
        for block, field in zip(blocks, schema, strict=True)
    ]
    return pa.RecordBatch.from_arrays(columns, schema=schema)


def decode_batches(
    blocks: Sequence[Block], schema: pa.Schema, indices: Indices | None = None
) -> list[pa.RecordBatch]:
    """Like decode_batch, but split the rows if merged dictionaries overflow their index type."""
    try:
        return [decode_batch(blocks, schema, indices)]
    except _DictionaryOverflowError:
        if indices is None:
            indices = np.arange(get_row_count(blocks[0]), dtype=np.int32)
        halves = np.array_split(indices, 2)
        return [batch for half in halves for batch in decode_batches(blocks, schema, half)]


def get_row_count(block: Block) -> int:
    return int(_HEADER.unpack_from(block.data)[3])


def get_logical_bytes(block: Block) -> int:
    return int(_HEADER.unpack_from(block.data)[5])


def get_statistics(block: Block) -> Statistics:
    _, type_code, flags, row_count, null_count, _, bounds, *_ = _HEADER.unpack_from(block.data)
    minimum = maximum = None
    if flags & _HAS_RANGE:
        minimum, maximum = struct.unpack(_get_range_format(_PHYSICAL_TYPES[type_code]), bounds)
    return Statistics(row_count, null_count, minimum, maximum, bool(flags & _HAS_NAN))


def measure_selection(blocks: Sequence[Block], indices: Indices | None) -> tuple[int, int]:
    """Return the logical bytes and the estimated stored bytes of the selected rows."""
    if indices is None:
        return sum(map(get_logical_bytes, blocks)), sum(map(len, blocks))
    logical_bytes = 0
    for array in map(_view_block, blocks):
        logical_bytes += (len(indices) + 7) // 8 if array.null_count else 0
        if is_string_type(array.type):
            offsets = np.frombuffer(array.buffers()[1], "i4" if array.type == pa.binary() else "i8")
            logical_bytes += int((offsets[1:][indices] - offsets[indices]).sum()) + 4 * len(indices)
        else:
            logical_bytes += (len(indices) * array.type.bit_width + 7) // 8
    return logical_bytes, logical_bytes + len(blocks) * (_HEADER.size + 32)


def gather_blocks(pieces: Sequence[tuple[Sequence[Block], Indices | None]]) -> list[Block]:
    """Return one block per column with the selected rows of all pieces, concatenated."""
    if len(pieces) == 1 and pieces[0][1] is None:
        return list(pieces[0][0])
    gathered = []
    for column in range(len(pieces[0][0])):
        arrays = [_select_rows(blocks[column], indices) for blocks, indices in pieces]
        if len({array.type for array in arrays}) > 1:
            arrays = [array.cast(pa.large_binary()) for array in arrays]
        gathered.append(_build_block(pa.concat_arrays(arrays)))
    return gathered


def validate_block(block: Block, row_count: int) -> None:
    """Raise CorruptDataError unless block is well-formed and has row_count rows."""
    try:
        version = _HEADER.unpack_from(block.data)[0]
        if version != FORMAT_VERSION:
            raise VersionMismatchError(f"block has format {version}, expected {FORMAT_VERSION}")
        array = _view_block(block)
        array.validate(full=True)
    except (struct.error, IndexError, ValueError, pa.ArrowException) as error:
        raise CorruptDataError(f"block is malformed: {error}") from error
    if len(array) != row_count:
        raise CorruptDataError(f"block has {len(array)} rows, expected {row_count}")


def warm_up() -> None:
    """Load the compute kernels, so that the first request does not wait for them."""
    block = encode_column(pa.nulls(1, pa.int64()))
    gather_blocks([([block], np.zeros(1, np.int32))])
