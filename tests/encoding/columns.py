"""Seeded generators of columns of every supported type, and a bit-exact comparison."""

from itertools import pairwise

import numpy as np
import pyarrow as pa

from shardwire.encoding import Selections

INTEGER_TYPES = [
    pa.type_for_alias(f"{sign}int{bits}") for sign in ("", "u") for bits in (8, 16, 32, 64)
]
STRING_TYPES = [
    pa.string(),
    pa.large_string(),
    pa.string_view(),
    pa.binary(),
    pa.large_binary(),
    pa.binary_view(),
    pa.dictionary(pa.int32(), pa.string()),
    pa.dictionary(pa.uint16(), pa.large_string(), ordered=True),
    pa.dictionary(pa.uint32(), pa.string_view()),
]
ALL_TYPES = [
    *INTEGER_TYPES,
    pa.float32(),
    pa.float64(),
    pa.bool_(),
    pa.timestamp("ns", "UTC"),
    pa.date32(),
    pa.date64(),
    pa.decimal32(9, 2),
    pa.decimal64(18, 3),
    pa.decimal128(38, 4),
    pa.decimal256(76, 5),
    *STRING_TYPES,
]
# These are stored in the blocks of one of the types above.
MAPPED_TYPES = [
    pa.float16(),
    pa.duration("ns"),
    pa.time32("ms"),
    pa.null(),
    pa.uuid(),
    pa.binary(3),
    pa.list_(pa.float32(), 11),
    pa.list_(pa.int8(), 1),
]
ENCODED_TYPES = [*ALL_TYPES, *MAPPED_TYPES]
ROW_COUNTS = [0, 1, 2, 7, 8, 9, 63, 64, 65, 257, 1000, 2047, 2048, 5000]


def generate_integers(rng, dtype, row_count):
    limits = np.iinfo(dtype)
    values = rng.integers(limits.min, limits.max, row_count + 1, dtype, endpoint=True)
    base, values = values[:1], values[1:]
    match rng.integers(7):
        case 0:
            return values
        case 1:
            return rng.choice(np.array([limits.min, limits.max, 0, 1], dtype), row_count)
        case 2:
            return base + np.cumsum(rng.integers(0, 20, row_count)).astype(dtype)
        case 3:
            return base.repeat(row_count)
        case 4:
            return values[np.minimum(rng.zipf(1.5, row_count), row_count) - 1]
        case 5:
            return rng.integers(-100, 1000, row_count).astype(dtype)
    return base + rng.integers(0, 1 << rng.integers(1, 63), row_count).astype(dtype)


def generate_floats(rng, dtype, row_count):
    bits_dtype = np.dtype(f"u{dtype.itemsize}")
    match rng.integers(4):
        case 0:
            return generate_integers(rng, bits_dtype, row_count).view(dtype)
        case 1:
            values = rng.standard_normal(row_count).astype(dtype)
        case _:
            values = rng.normal(0, 10.0 ** rng.integers(0, 9), row_count)
            values = values.round(rng.integers(0, 5)).astype(dtype)
    special = np.array([-0.0, np.inf, -np.inf, np.nan, np.pi, 1e30, np.inf, -np.inf], dtype)
    special.view(bits_dtype)[-2:] += 12345  # Signalling NaNs with a payload.
    is_special = rng.random(row_count) < rng.choice([0, 0, 0.005, 0.3])
    values[is_special] = rng.choice(special, is_special.sum())
    return values


def generate_strings(rng, row_count):
    def generate_text(max_length):
        return rng.bytes(rng.integers(max_length + 1)).hex()

    words = ["", "東京", "\0", *(generate_text(25) for _ in range(rng.choice([1, 5, 300])))]
    choices = rng.integers(len(words), size=row_count)
    match rng.integers(8):
        case 0:
            return [words[choice] for choice in choices]
        case 1:
            return [f"{words[choice]} {generate_text(4)}" for choice in choices]
        case 2:
            return [generate_text(40_000 if rng.random() < 0.002 else 3) for _ in choices]
        case 3:
            return [words[rng.integers(4)]] * row_count
        case 4:
            return [f"category-{choice}" for choice in choices]
        case 5:
            return [f"{'/long/path' * 30}/{index:08}" for index in range(row_count)]
        case 6:
            tokens = ["", "東京", "a" * 70, *(generate_text(4) for _ in range(50))]
            text = " ".join(rng.choice(tokens, 10 * row_count))
            # The cuts leave spaces at either end of some strings.
            cuts = np.sort(rng.integers(len(text) + 1, size=row_count + 1))
            return [text[start:stop] for start, stop in pairwise(cuts)]
    return [generate_text(30) for _ in choices]


def generate_column(rng, data_type, row_count):
    """Return a sliced array with a random value distribution and null fraction."""
    offset = int(rng.choice([0, 3, 8]))
    length = offset + row_count + int(rng.integers(2))
    is_null = rng.random(length) < rng.choice([0, 0, 0.02, 0.5, 0.97, 1])
    validity = pa.py_buffer(np.packbits(~is_null, bitorder="little"))
    if pa.types.is_dictionary(data_type):
        encoded = pa.array(generate_strings(rng, length), pa.string(), is_null).dictionary_encode()
        return pa.DictionaryArray.from_arrays(
            encoded.indices.cast(data_type.index_type),
            encoded.dictionary.cast(data_type.value_type),
            ordered=data_type.ordered,
        ).slice(offset, row_count)
    if data_type in STRING_TYPES:
        # Null slots keep their bytes, which Arrow allows.
        buffers = pa.array(generate_strings(rng, length), pa.string()).buffers()[1:]
        array = pa.Array.from_buffers(pa.string(), length, [validity, *buffers])
        return array.cast(data_type).slice(offset, row_count)
    if pa.types.is_null(data_type):
        return pa.nulls(row_count)
    if pa.types.is_fixed_size_list(data_type):
        elements = generate_column(rng, data_type.value_type, length * data_type.list_size)
        array = pa.Array.from_buffers(data_type, length, [validity], children=[elements])
        return array.slice(offset, row_count)
    if pa.types.is_fixed_size_binary(data_type) or data_type == pa.uuid():
        values = generate_integers(rng, np.dtype("u1"), length * data_type.byte_width)
    elif pa.types.is_float16(data_type):
        values = generate_integers(rng, np.dtype("u2"), length)
    elif pa.types.is_boolean(data_type):
        values = np.packbits(rng.random(length) < rng.choice([0, 0.03, 0.5, 1]), bitorder="little")
    elif pa.types.is_floating(data_type):
        values = generate_floats(rng, np.dtype(f"f{data_type.byte_width}"), length)
    elif data_type.byte_width > 8:
        low_words = generate_integers(rng, np.dtype("i8"), length)
        values = np.repeat(low_words[:, None] >> 63, data_type.byte_width // 8, axis=1)
        values[:, 0] = low_words
        if rng.random() < 0.4:
            values[:, 1] = rng.integers(-1000, 1000, length)
    else:
        sign = "u" if pa.types.is_unsigned_integer(data_type) else "i"
        values = generate_integers(rng, np.dtype(f"{sign}{data_type.byte_width}"), length)
    array = pa.Array.from_buffers(data_type, length, [validity, pa.py_buffer(values)])
    return array.slice(offset, row_count)


def list_exact_values(array):
    """Return each row's bytes, or None for a null, so that NaN payloads and -0.0 compare."""
    if pa.types.is_dictionary(array.type):
        return array.dictionary.cast(pa.large_binary()).take(array.indices).to_pylist()
    if array.type in (*STRING_TYPES, pa.bool_(), pa.null(), pa.uuid()):
        return array.to_pylist()
    if pa.types.is_fixed_size_list(array.type):
        rows = zip(*[iter(list_exact_values(array.flatten()))] * array.type.list_size, strict=True)
        return [next(rows) if is_valid else None for is_valid in array.is_valid().to_pylist()]
    return array.view(pa.binary(array.type.byte_width)).to_pylist()


def generate_indices(rng, row_count):
    match rng.integers(4):
        case 0:
            return None
        case 1:
            return np.arange(*sorted(rng.integers(row_count + 1, size=2)), dtype=np.int32)
    is_selected = rng.random(row_count) < rng.choice([0, 0.01, 0.075, 0.3, 0.9])
    return np.flatnonzero(is_selected).astype(np.int32)


def select_values(array, indices):
    values = list_exact_values(array)
    return values if indices is None else [values[index] for index in indices]


def build_selections(masks):
    padded = [np.pad(mask, (0, -len(mask) % 64)) for mask in masks]
    words = np.packbits(np.concatenate(padded), bitorder="little").view(np.int64)
    offsets = np.cumsum([0, *map(len, padded[:-1])]) // 64
    return Selections(words, offsets, np.array(list(map(len, masks))))
