"""Conversion between Arrow arrays and whole blocks."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.encoding.bits import PADDING_BYTES, allocate_words, view_words
from shardwire.encoding.jit import Bytes, Words
from shardwire.encoding.layout import (
    FLAGS,
    FLOAT,
    HEADER_WORDS,
    KEEPS_DICTIONARY,
    KIND,
    MAX_ROW_COUNT,
    NULL_COUNT,
    ROW_COUNT,
    SCALED_FLOAT,
    SIGNED,
    STRING,
    STRING_VALUE_BITS,
    SUFFIX_TEXT,
    TEXT_BYTES,
    UNSIGNED,
    VALUE_BITS,
    Block,
    get_stream,
    read_header,
)
from shardwire.encoding.numbers import decode_numbers, encode_numbers
from shardwire.encoding.streams import COUNT, STREAM_HEADER_WORDS
from shardwire.encoding.strings import (
    DECODE_PADDING_BYTES,
    MAX_KEPT_DICTIONARY_BYTES,
    decode_strings,
    encode_strings,
    read_prefixes,
    split_strings,
)
from shardwire.errors import CorruptDataError, InvalidRequestError
from shardwire.schema import is_string_type, is_supported_type

# Sorted dictionaries compress better, and are often equal between extents, which makes merging
# them free. Large ones are rarely equal and take long to sort.
_MAX_SORTED_ENTRY_COUNT = 8192
_BITMAP_OFFSET = 8 * (HEADER_WORDS + STREAM_HEADER_WORDS)
_NO_WORDS = np.empty(0, np.int64)
_NO_TEXT = np.zeros(PADDING_BYTES, np.uint8)
_formats: dict[int, tuple[int, int]] = {}


class TypeOverflowError(InvalidRequestError):
    """The rows do not fit in one array with the type's offsets or dictionary indices."""


def _get_format(data_type: pa.DataType) -> tuple[int, int]:
    """Return the kind and value bits that store data_type."""
    # Hashing a type formats it as text, which is too slow for every column of every chunk.
    if data_type.id not in _formats or pa.types.is_dictionary(data_type):
        _formats[data_type.id] = _choose_format(data_type)
    return _formats[data_type.id]


def _choose_format(data_type: pa.DataType) -> tuple[int, int]:
    if not is_supported_type(data_type):
        raise InvalidRequestError(f"type {data_type} is not supported")
    if is_string_type(data_type):
        return STRING, STRING_VALUE_BITS
    if pa.types.is_floating(data_type):
        return FLOAT, data_type.bit_width
    is_unsigned = pa.types.is_unsigned_integer(data_type) or pa.types.is_boolean(data_type)
    return UNSIGNED if is_unsigned else SIGNED, data_type.bit_width


def _view_buffer(array: pa.Array, index: int) -> Bytes:
    return np.frombuffer(array.buffers()[index] or b"", np.uint8)


def _unpack_bitmap(array: pa.Array, buffer_index: int) -> Words:
    first_byte, first_bit = divmod(array.offset, 8)
    data = _view_buffer(array, buffer_index)[first_byte:]
    bits = np.unpackbits(data, count=first_bit + len(array), bitorder="little")
    return bits[first_bit:].astype(np.int64)


def _unpack_validity(array: pa.Array) -> Words:
    return _unpack_bitmap(array, 0) if array.null_count else _NO_WORDS


def _unpack_numbers(array: pa.Array, kind: int, value_bits: int) -> Words:
    if value_bits == 1:
        return _unpack_bitmap(array, 1)
    size = value_bits // 8
    data = _view_buffer(array, 1)[array.offset * size : (array.offset + len(array)) * size]
    if size >= 8:
        return data.view(np.int64)
    return data.view(f"{'u' if kind == UNSIGNED else 'i'}{size}").astype(np.int64)


def _has_small_offsets(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string(data_type) or pa.types.is_binary(data_type))


def _unpack_strings(array: pa.Array) -> tuple[Words, Bytes]:
    """Return offsets that start at zero, and a padded copy of the text."""
    if len(array) == 0:
        return np.zeros(1, np.int64), _NO_TEXT
    size = 4 if _has_small_offsets(array.type) else 8
    if size == 8:
        array = array.cast(pa.large_binary())
    data = _view_buffer(array, 1)[array.offset * size : (array.offset + len(array) + 1) * size]
    offsets, text = data.view(f"i{size}"), _view_buffer(array, 2)
    if offsets[0] < 0 or offsets[-1] > len(text) or (offsets[1:] < offsets[:-1]).any():
        raise InvalidRequestError("string array has offsets that are out of order or out of range")
    padded_text = np.concatenate([text[offsets[0] : offsets[-1]], _NO_TEXT])
    return np.subtract(offsets, offsets[0], dtype=np.int64), padded_text


def _build_strings(
    data_type: pa.DataType, offsets: Words, text: Bytes, validity: pa.Buffer | None = None
) -> pa.Array:
    text_buffer = pa.py_buffer(text[: offsets[-1]])
    is_view = pa.types.is_string_view(data_type) or pa.types.is_binary_view(data_type)
    if not is_view and not _has_small_offsets(data_type):
        offset_buffer = pa.py_buffer(offsets)
    elif text_buffer.size < 2**31:
        offset_buffer = pa.py_buffer(offsets.astype(np.int32))
    else:
        raise TypeOverflowError(f"{text_buffer.size} bytes do not fit in one {data_type} array")
    array = pa.Array.from_buffers(
        pa.binary() if is_view else data_type,
        len(offsets) - 1,
        [validity, offset_buffer, text_buffer],
    )
    return array.cast(pa.binary_view()).view(data_type) if is_view else array


def _encode_plain_strings(array: pa.Array) -> Block:
    validity = _unpack_validity(array)
    offsets, text = _unpack_strings(array)
    codes, prefix_offsets, prefix_text, starts, lengths = split_strings(offsets, text, validity)
    if 1 < len(prefix_offsets) - 1 <= _MAX_SORTED_ENTRY_COUNT:
        dictionary = _build_strings(pa.large_binary(), prefix_offsets, prefix_text)
        order = pc.array_sort_indices(dictionary)
        prefix_offsets, prefix_text = _unpack_strings(dictionary.take(order))
        codes = np.argsort(_unpack_numbers(order, UNSIGNED, 64))[codes]
    return encode_strings(validity, codes, prefix_offsets, prefix_text, starts, lengths, text)


def _encode_dictionary(array: pa.DictionaryArray) -> Block:
    """Store the writer's dictionary in its own order, which an ordered type gives meaning to."""
    dictionary, validity = array.dictionary, _unpack_validity(array.indices)
    codes = _unpack_numbers(array.indices, *_get_format(array.type.index_type))
    if len(validity):
        codes = codes[validity != 0]
    if len(codes) and not 0 <= codes.min() <= codes.max() < len(dictionary):
        raise InvalidRequestError(
            f"dictionary indices span {codes.min()} to {codes.max()}, but the dictionary has "
            f"{len(dictionary)} entries"
        )
    if dictionary.null_count:
        is_null = np.asarray(dictionary.is_null())
        indices = pa.array(np.cumsum(~is_null) - 1, mask=is_null).take(array.indices)
        entries = dictionary.cast(pa.large_binary()).drop_null()
        return _encode_dictionary(pa.DictionaryArray.from_arrays(indices, entries))
    is_kept = dictionary.nbytes <= MAX_KEPT_DICTIONARY_BYTES
    if not is_kept:
        used_codes, codes = np.unique(codes, return_inverse=True)
        dictionary = dictionary.cast(pa.large_binary()).take(used_codes)
    offsets, text = _unpack_strings(dictionary)
    block = encode_strings(validity, codes, offsets, text, _NO_WORDS, _NO_WORDS, _NO_TEXT)
    view_words(block)[FLAGS] = KEEPS_DICTIONARY if is_kept else 0
    return block


def encode_column(array: pa.Array) -> Block:
    """Return the stored form of array. The encoding depends only on the values."""
    kind, value_bits = _get_format(array.type)
    if len(array) > MAX_ROW_COUNT:
        raise InvalidRequestError(f"array has {len(array)} rows; a block holds {MAX_ROW_COUNT}")
    if pa.types.is_dictionary(array.type):
        return _encode_dictionary(array)
    if kind == STRING:
        return _encode_plain_strings(array)
    rows = _unpack_numbers(array, kind, value_bits)
    return encode_numbers(rows, _unpack_validity(array), kind, value_bits)


def encode_batch(batch: pa.RecordBatch) -> list[Block]:
    return [encode_column(column) for column in batch.columns]


def has_dictionary(block: Block) -> bool:
    """Return whether block holds strings that decode to a dictionary type without hashing."""
    is_string = read_header(block)[KIND] == STRING
    return is_string and not get_stream(view_words(block), SUFFIX_TEXT)[COUNT]


def _allocate_output(byte_count: int) -> Bytes:
    # Arrow's pool recycles pages that malloc would return to the kernel.
    return np.frombuffer(pa.allocate_buffer(byte_count + DECODE_PADDING_BYTES), np.uint8)


def _decode_validity(block: Block, header: tuple[int, ...]) -> pa.Buffer | None:
    if header[NULL_COUNT] == 0:
        return None
    byte_count = (header[ROW_COUNT] + 7) // 8
    if header[NULL_COUNT] == header[ROW_COUNT]:
        return pa.py_buffer(bytes(byte_count))
    return pa.py_buffer(block[_BITMAP_OFFSET : _BITMAP_OFFSET + byte_count].tobytes())


def _decode_fixed_width(block: Block, header: tuple[int, ...], data_type: pa.DataType) -> pa.Array:
    byte_count = (header[ROW_COUNT] * data_type.bit_width + 7) // 8
    output = _allocate_output(byte_count)
    decode_numbers(block, data_type.bit_width, output)
    buffers = [_decode_validity(block, header), pa.py_buffer(output[:byte_count])]
    return pa.Array.from_buffers(data_type, header[ROW_COUNT], buffers, header[NULL_COUNT])


def _decode_dictionary(block: Block, header: tuple[int, ...], data_type: pa.DataType) -> pa.Array:
    capacity = np.iinfo(str(data_type.index_type)).max + 1
    offsets, text = read_prefixes(block)
    if has_dictionary(block) and len(offsets) - 1 <= capacity:
        indices = _decode_fixed_width(block, header, data_type.index_type)
    else:
        encoded = decode_block(block, pa.large_binary()).dictionary_encode()
        if len(encoded.dictionary) > capacity:
            raise TypeOverflowError(
                f"{len(encoded.dictionary)} distinct values do not fit in one {data_type} array"
            )
        offsets, text = _unpack_strings(encoded.dictionary)
        indices = encoded.indices.cast(data_type.index_type)
    dictionary = _build_strings(data_type.value_type, offsets, text)
    return pa.DictionaryArray.from_arrays(
        indices, dictionary, ordered=data_type.ordered, safe=False
    )


def validate_type(block: Block, data_type: pa.DataType) -> None:
    """Raise CorruptDataError unless block decodes as data_type."""
    header = read_header(block)
    kind = FLOAT if header[KIND] == SCALED_FLOAT else header[KIND]
    if (kind, header[VALUE_BITS]) != _get_format(data_type):
        raise CorruptDataError(
            f"block of kind {kind} with {header[VALUE_BITS]}-bit values cannot hold {data_type}"
        )


def decode_block(block: Block, data_type: pa.DataType) -> pa.Array:
    validate_type(block, data_type)
    header = read_header(block)
    if header[KIND] != STRING:
        return _decode_fixed_width(block, header, data_type)
    if pa.types.is_dictionary(data_type):
        return _decode_dictionary(block, header, data_type)
    offsets, text = allocate_words(header[ROW_COUNT] + 1), _allocate_output(header[TEXT_BYTES])
    decode_strings(block, offsets, text)
    return _build_strings(data_type, offsets, text, _decode_validity(block, header))
