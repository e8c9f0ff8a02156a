"""Nodes accept only valid UTF-8 in text columns."""

from itertools import product

import numpy as np
import pyarrow as pa
import pytest

from shardwire import InvalidRequestError
from shardwire.encoding import encode_column, is_valid_utf8
from tests.encoding.columns import STRING_TYPES, generate_column


def test_kernel_agrees_with_python():
    leading_bytes = b"a\x80\xc1\xc2\xdf\xe0\xe1\xed\xef\xf0\xf1\xf4\xf5"
    for length in range(4):
        for value in map(
            bytes, product(leading_bytes, *[b"a\x80\x8f\x90\x9f\xa0\xbf\xc2"] * length)
        ):
            expected = value.decode(errors="ignore").encode() == value
            assert is_valid_utf8(encode_column(pa.array([value]))) == expected, value


def test_prefixes_may_end_inside_a_character():
    rng = np.random.default_rng(0)
    columns = [generate_column(rng, data_type, 1000) for data_type in STRING_TYPES * 5]
    columns += [pa.array([f"{'a' * n}東{chr(0x4E00 + i)}" for i in range(999)]) for n in range(20)]
    assert all(is_valid_utf8(encode_column(column)) for column in columns)


@pytest.mark.parametrize("repeat_count", [1, 5000], ids=["inline", "staged"])
@pytest.mark.parametrize("is_unused", [False, True])
def test_character_split_across_values_is_refused(lab, array_name, repeat_count, is_unused):
    column = pa.array([b"a", b"\xc3", b"\xa9"] * repeat_count).view(pa.string())
    if is_unused:
        column = pa.DictionaryArray.from_arrays([0] * repeat_count, column[:3])
    lab.write(array_name, {"x": ["é"]})
    with pytest.raises(InvalidRequestError, match="column 'x' has text that is not valid UTF-8"):
        lab.write(array_name, {"x": column}, mode="append")
    assert lab.describe(array_name).row_count == 1
