import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import decode_column, encode_column, get_statistics, validate_blocks
from shardwire.encoding.arrow import has_dictionary
from shardwire.query.patching import splice_rows
from shardwire.sample_data import generate_events
from tests.encoding.columns import ENCODED_TYPES, generate_column, list_exact_values


def choose_indices(rng, row_count, count):
    return np.sort(rng.choice(row_count, count, replace=False)).astype(np.int32)


@pytest.mark.parametrize("data_type", ENCODED_TYPES, ids=str)
def test_spliced_block_has_the_new_rows_and_keeps_the_others(data_type):
    for seed in range(12):
        rng = np.random.default_rng(seed)
        row_count = rng.choice([1, 9, 300, 2100])
        indices = choose_indices(rng, row_count, min(row_count, rng.choice([0, 1, 8, 200])))
        old, new = (generate_column(rng, data_type, count) for count in (row_count, len(indices)))
        expected = list_exact_values(old)
        for index, value in zip(indices, list_exact_values(new), strict=True):
            expected[index] = value

        [block] = splice_rows([encode_column(old)], indices, [encode_column(new)])

        validate_blocks([block], row_count, pa.schema([("x", data_type)]))
        is_dictionary = pa.types.is_dictionary(data_type)
        actual = decode_column(block, pa.large_binary() if is_dictionary else data_type)
        assert list_exact_values(actual) == expected, f"{seed=}"
        assert get_statistics(block) == get_statistics(encode_column(actual)), f"{seed=}"


@pytest.mark.parametrize("column", ["site", "message"])
def test_many_small_splices_keep_strings_compressed(column):
    rng, row_count = np.random.default_rng(0), 30_000
    old, new = (generate_events(seed, 0, row_count)[column] for seed in (0, 1))
    block = encode_column(old)
    was_dictionary = has_dictionary(block)

    for start in range(0, 12_000, 20):
        patch = encode_column(new[start : start + 20])
        [block] = splice_rows([block], choose_indices(rng, row_count, 20), [patch])

    assert len(block) < 1.13 * len(encode_column(decode_column(block, old.type)))
    assert has_dictionary(block) == was_dictionary
