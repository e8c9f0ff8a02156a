"""Seeded generators of nested types, and of arrays with every layout that Arrow allows."""

import numpy as np
import pyarrow as pa

from tests.encoding.columns import ENCODED_TYPES, generate_column, list_exact_values

LEAF_TYPES = [each for each in ENCODED_TYPES if not getattr(each, "ordered", False)]
# The generator gives the others values that `validate(full=True)` refuses.
VALID_LEAF_TYPES = [
    each
    for each in LEAF_TYPES
    if each not in (pa.date64(), pa.time32("ms")) and not pa.types.is_decimal(each)
]
LIST_FACTORIES = [pa.list_, pa.large_list, pa.list_view, pa.large_list_view]


def choose_item(rng, items):
    return items[rng.integers(len(items))]


def generate_nested_type(rng, leaf_types, depth=3):
    def generate_child():
        is_leaf = depth == 1 or rng.random() < 0.5
        return (
            choose_item(rng, leaf_types)
            if is_leaf
            else generate_nested_type(rng, leaf_types, depth - 1)
        )

    match rng.integers(5):
        case 0:
            return pa.struct(
                [(f"f{index}", generate_child()) for index in range(rng.integers(1, 4))]
            )
        case 1:
            return pa.map_(choose_item(rng, [pa.string(), pa.int16()]), generate_child())
        case 2:
            return pa.list_(pa.struct([("x", generate_child())]), int(rng.integers(1, 4)))
    return choose_item(rng, LIST_FACTORIES)(generate_child())


def generate_nested_column(rng, data_type, row_count):
    """Return a slice, in which null rows keep their children."""
    if data_type in ENCODED_TYPES:
        return generate_column(rng, data_type, row_count)
    offset = int(rng.choice([0, 3, 8]))
    length = offset + row_count + int(rng.integers(2))
    is_null = rng.random(length) < rng.choice([0, 0, 0.1, 0.5, 1], p=[0.25, 0.25, 0.3, 0.15, 0.05])
    buffers = [np.packbits(~is_null, bitorder="little")]
    if pa.types.is_struct(data_type):
        children = [generate_nested_column(rng, field.type, length) for field in data_type]
    elif pa.types.is_fixed_size_list(data_type):
        children = [generate_nested_column(rng, data_type.value_type, length * data_type.list_size)]
    else:
        lengths = rng.integers(0, 3, length)
        lengths[rng.integers(length, size=int(length > 0))] = rng.choice([1, 1, 254, 255, 300])
        offsets = np.cumsum([2, *lengths], dtype="i8" if "large" in str(data_type)[:5] else "i4")
        is_view = pa.types.is_list_view(data_type) or pa.types.is_large_list_view(data_type)
        order = rng.permutation(length)
        buffers += [offsets[order], np.diff(offsets)[order]] if is_view else [offsets]
        if pa.types.is_map(data_type):
            keys = pa.array(rng.integers(99, size=offsets[-1])).cast(data_type.key_type)
            items = generate_nested_column(rng, data_type.item_type, int(offsets[-1]))
            children = [
                pa.StructArray.from_arrays([keys, items], fields=list(data_type.field(0).type))
            ]
        else:
            children = [generate_nested_column(rng, data_type.value_type, int(offsets[-1]))]
    buffers = list(map(pa.py_buffer, buffers))
    return pa.Array.from_buffers(data_type, length, buffers, children=children).slice(
        offset, row_count
    )


def list_nested_values(array):
    """Like list_exact_values, through Arrow's own scalars."""
    if isinstance(array, pa.ChunkedArray):
        return [value for chunk in array.chunks for value in list_nested_values(chunk)]
    if not array.type.num_fields:
        return list_exact_values(array)
    if pa.types.is_struct(array.type):
        fields = [list_nested_values(array.field(i)) for i in range(array.type.num_fields)]
        return [
            row if each.is_valid else None
            for each, row in zip(array, zip(*fields, strict=True), strict=True)
        ]
    return [list_nested_values(each.values) if each.is_valid else None for each in array]
