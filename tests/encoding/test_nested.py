"""Lists, structs and maps in string blocks."""

import tracemalloc

import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import decode_column, encode_column
from shardwire.encoding.nested import measure_nested, pack_nested, unpack_nested
from shardwire.errors import ShardwireError
from tests.encoding.nested_columns import (
    LEAF_TYPES,
    generate_nested_column,
    generate_nested_type,
    list_nested_values,
)
from tests.template_process import call_in_new_process


def generate_case(seed):
    rng = np.random.default_rng(seed)
    row_count = int(rng.choice([0, 1, 9, 100]))
    return rng, generate_nested_column(rng, generate_nested_type(rng, LEAF_TYPES), row_count)


@pytest.mark.parametrize("seed", range(150))
def test_random_column_round_trips(seed):
    rng, column = generate_case(seed)
    expected, block = list_nested_values(column), encode_column(column)

    decoded = decode_column(block, column.type)

    decoded.validate()
    assert (decoded.type, list_nested_values(decoded)) == (column.type, expected)
    assert np.array_equal(encode_column(decoded), block)
    assert measure_nested(column)[-1] == pack_nested(column).total_values_length
    indices = np.flatnonzero(rng.random(len(column)) < 0.3).astype(np.int32)
    selected = decode_column(block, column.type, indices)
    assert list_nested_values(selected) == [expected[index] for index in indices]


@pytest.mark.parametrize("seed", range(60))
def test_damaged_value_is_refused_or_gives_a_valid_array(seed):
    rng, column = generate_case(seed)
    values = pack_nested(column).to_pylist()
    for index in [index for index, value in enumerate(values) if value][:10]:
        damaged = bytearray(values[index])
        damaged[rng.integers(len(damaged))] = rng.choice([0, 1, 127, 255])
        strings = pa.array([*values[:index], bytes(damaged)], pa.large_binary())
        try:
            unpack_nested(strings, column.type).validate()
        except ShardwireError:
            continue
    with pytest.raises(ShardwireError):
        unpack_nested(pa.array([b""], pa.large_binary()), column.type)


def test_stored_form_is_stable():
    data_type = pa.struct([("a", pa.list_(pa.int16())), ("b", pa.string())])
    column = pa.array([{"a": [1, None], "b": "xy"}, {"a": None, "b": "z" * 255}, None], data_type)

    assert pack_nested(column).to_pylist() == [
        bytes.fromhex("00 02 01 0100 0100") + b"\0\2xy",
        bytes.fromhex("01 00 00") + b"\0\xff" + (255).to_bytes(8, "little") + b"z" * 255,
        None,
    ]


def measure_slice_packing(value_type, row_count):
    values = pa.array(np.arange(row_count), mask=np.arange(row_count) % 2 == 0).cast(value_type)
    lists = pa.ListArray.from_arrays(np.arange(row_count + 1, dtype=np.int32), values)[-10:]
    pack_nested(lists)

    tracemalloc.start()
    try:
        packed = pack_nested(lists)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert unpack_nested(packed, lists.type) == lists
    return peak_bytes


@pytest.mark.parametrize("value_type", [pa.int64(), pa.string()])
def test_packing_a_slice_allocates_nothing_for_other_rows(value_type):
    row_count = 1_000_000
    assert call_in_new_process(measure_slice_packing, value_type, row_count) < row_count // 10
