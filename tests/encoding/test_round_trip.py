"""Seeded properties: every path from an array to an array preserves each bit."""

import numpy as np
import pyarrow as pa
import pytest

from shardwire import encoding
from tests.encoding.columns import (
    ENCODED_TYPES,
    ROW_COUNTS,
    STRING_TYPES,
    generate_column,
    generate_indices,
    list_exact_values,
    select_values,
)

pytestmark = pytest.mark.parametrize("data_type", ENCODED_TYPES, ids=str)


def generate_cases(data_type, case_count):
    for seed in range(case_count):
        rng = np.random.default_rng([seed, ENCODED_TYPES.index(data_type)])
        yield seed, rng, generate_column(rng, data_type, rng.choice(ROW_COUNTS))


def test_decode_returns_selected_rows(data_type):
    for seed, rng, array in generate_cases(data_type, 60):
        block = encoding.encode_column(array)
        encoding.validate_blocks([block], len(array), pa.schema({"x": data_type}))
        indices = generate_indices(rng, len(array))
        decoded = encoding.decode_column(block, data_type, indices)
        block[:] = 0xFF  # The result must not alias the block.
        assert decoded.type == data_type
        assert list_exact_values(decoded) == select_values(array, indices), f"{seed=}"


def test_gather_concatenates_selected_rows(data_type):
    for seed, rng, array in generate_cases(data_type, 50):
        pieces, expected = [], []
        for _ in range(rng.integers(1, 5)):
            indices = generate_indices(rng, len(array))
            block = encoding.encode_column(array)
            block.flags.writeable = False
            pieces.append(([block], indices))
            expected += select_values(array, indices)
            if rng.random() < 0.6:
                array = generate_column(rng, data_type, rng.choice(ROW_COUNTS))
        [block] = encoding.gather_blocks(pieces)
        encoding.validate_blocks([block], len(expected), pa.schema({"x": data_type}))
        batch = encoding.decode_batch([block], pa.schema({"column": data_type}))
        assert list_exact_values(batch[0]) == expected, f"{seed=}"
        assert encoding.get_statistics(block).null_count == expected.count(None)


def assert_wire_round_trip(blocks):
    for effort in range(1, encoding.MAX_EFFORT + 1):
        payload = encoding.compress_chunk(encoding.borrow_table([blocks]), effort)
        outputs = [np.full_like(block, 0xAA) for block in blocks]
        encoding.decompress_chunk(payload, encoding.borrow_table([outputs]))
        for seed, (output, block) in enumerate(zip(outputs, blocks, strict=True)):
            assert np.array_equal(output, block), f"{seed=}, {effort=}"


def test_decompress_restores_stored_form(data_type):
    cases = generate_cases(data_type, 60)
    assert_wire_round_trip([encoding.encode_column(array) for _, _, array in cases])


def test_decompress_restores_columns_that_depend_on_a_key(data_type):
    for _, rng, lookup in generate_cases(data_type, 20):
        if data_type in STRING_TYPES:
            lookup = pa.array(list_exact_values(lookup), pa.binary())
        row_count = rng.choice([300, 5000]) if len(lookup) else 0
        keys = rng.zipf(1.2, row_count) % max(len(lookup), 1)
        is_null = rng.random(row_count) < rng.choice([0, 0, 0, 0.1])
        columns = [pa.array(keys * rng.choice([1, 1, 1000]), mask=is_null), lookup.take(keys)]
        assert_wire_round_trip(list(map(encoding.encode_column, columns * 2)))
