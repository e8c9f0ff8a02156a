"""hash() against its documented definition. Users store its results, so they must never change."""

import math
import struct
import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pytest
import xxhash

from shardwire.errors import InvalidRequestError
from shardwire.expressions.data_types import get_unit
from shardwire.expressions.hashing import hash_columns
from shardwire.model.schema import is_vector_type
from tests.encoding.columns import ENCODED_TYPES, INTEGER_TYPES, generate_column
from tests.expressions.evaluation import evaluate_sql

MODULUS = 2**64


def mix_word(word):
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % MODULUS
    word = (word ^ word >> 27) * 0x94D049BB133111EB % MODULUS
    return word ^ word >> 31


def compute_word(scalar):
    if isinstance(scalar, pa.DictionaryScalar) and scalar.is_valid:
        scalar = scalar.value
    if not scalar.is_valid:
        return 0x243F6A8885A308D3
    if pa.types.is_temporal(scalar.type):
        return scalar.value * get_unit(scalar.type)
    match value := scalar.as_py():
        case str():
            return xxhash.xxh3_64_intdigest(value.encode())
        case bytes() | uuid.UUID():
            return xxhash.xxh3_64_intdigest(getattr(value, "bytes", value))
        case float() if math.isnan(value):
            return 0x7FF8000000000000
        case float() if not (value.is_integer() and -(2**63) <= value < 2**64):
            return struct.unpack("<Q", struct.pack("<d", value))[0]
        case Decimal():
            magnitude, word = abs(Fraction(value)), 0
            while magnitude.denominator > 1:
                magnitude, word = magnitude * 10, word + 1
            for shift in (192, 128, 64, 0):
                word = (mix_word(word) + (int(magnitude) >> shift)) % MODULUS
            return -word if value < 0 else word
    return int(value)


def compute_hash(*scalars):
    result = 0
    for scalar in scalars:
        result = mix_word((result + compute_word(scalar) + 0x9E3779B97F4A7C15) % MODULUS)
    return result


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        # The first output of SplitMix64 with the seed 0.
        ("0", 0xE220A8397B1DCDAF),
        ("-1", 0xE4D971771B652C20),
        ("18446744073709551614", 0xF3203E9039F4A821),
        ("NULL", 0x2CB0F69F4ABEA221),
        ("TRUE", 0x910A2DEC89025CC1),
        ("0.5e0", 0xF456984DD1D8CE6D),
        ("-12.5", 0x71A69E31BE50C91F),
        ("1e38", 0x681EBE6B38E7BE6F),
        ("''", 0x59B0ED710B28ABEE),
        ("'sensor-17'", 0x23DBED4306B56CA2),
        ("DATE '2026-01-01'", 0x0E41239F784E15E7),
        ("INTERVAL 1 SECOND", 0x52C0377768F5B26D),
        ("17, 'a'", 0x0F63C24B466ED7C3),
        ("'a', 17", 0x5CE2BE36C07FA34E),
        ("123456789012345678901234567890.5", 0x1D541C69E84986F6),
    ],
)
def test_fixed_vectors(arguments, expected):
    assert evaluate_sql(f"hash({arguments})", x=[1]).to_pylist() == [expected]


@pytest.mark.parametrize("data_type", [t for t in ENCODED_TYPES if not is_vector_type(t)], ids=str)
def test_every_type_follows_the_definition(data_type):
    rng = np.random.default_rng(ENCODED_TYPES.index(data_type))
    for row_count in (1, 9, 300, 300, 300, 300):
        values = generate_column(rng, data_type, row_count + 1)[1:]
        expected = [compute_hash(value, value) for value in values]
        assert hash_columns([values, values], row_count).to_pylist() == expected
        # Generated decimals can exceed their precision, so the narrow types cannot be widened.
        if not pa.types.is_decimal(data_type) or data_type.bit_width >= 128:
            assert evaluate_sql("hash(x, x)", x=values).to_pylist() == expected


NANS = np.array([0x7FF8 << 48, 0xFFF8 << 48, (0x7FF0 << 48) + 1], np.uint64).view(np.float64)
TEXT = "é" * 200


@pytest.mark.parametrize(
    "columns",
    [
        [pa.array([100], each) for each in (*INTEGER_TYPES, pa.float32(), pa.decimal128(9, 3))],
        [pa.array([-100], each) for each in (pa.int8(), pa.float64(), pa.decimal256(70, 40))],
        [pa.array([2**63], pa.uint64()), pa.array([2.0**63]), pa.array([Decimal(2**63)])],
        [pa.array([Decimal("5e2")], pa.decimal128(5, scale)) for scale in (-2, 0, 2)],
        [pa.array([Decimal("-1.5")], each) for each in (pa.decimal32(2, 1), pa.decimal128(38, 30))],
        [pa.array([0.0, -0.0]), pa.array([-0.0], pa.float32()), pa.array([0])],
        [pa.array(NANS), pa.array([math.nan], pa.float32())],
        [pa.nulls(1, each) for each in (pa.null(), pa.int8(), pa.string(), pa.float64())],
        [
            *(
                pa.array([TEXT], each)
                for each in (pa.string(), pa.large_string(), pa.string_view())
            ),
            pa.array([TEXT]).dictionary_encode(),
        ],
        [
            pa.array([date(1960, 1, 2)]),
            pa.array([datetime(1960, 1, 2)], pa.timestamp("s")),
            pa.array([datetime(1960, 1, 2, tzinfo=UTC)], pa.timestamp("ns", "Asia/Tokyo")),
        ],
        [pa.array([time(8, 30)], each) for each in (pa.time32("s"), pa.time64("ns"))],
        [pa.array([timedelta(-3)], pa.duration(unit)) for unit in ("s", "us")],
    ],
)
def test_equal_values_have_one_hash(columns):
    assert len({h for x in columns for h in evaluate_sql("hash(x)", x=x).to_pylist()}) == 1


@pytest.mark.parametrize("key", ["x", "x * 1024", "x / 8", "'sensor-' || x::VARCHAR", "x % 300, x"])
def test_splits_are_even(key):
    ids = np.arange(100_000)
    assert len(evaluate_sql(f"hash({key})", x=ids).unique()) == len(ids)
    for count in (10, 16):
        counts = np.bincount(evaluate_sql(f"(hash({key}) % {count})::INT", x=ids))
        assert counts == pytest.approx([len(ids) / count] * count, rel=0.05)


@pytest.mark.parametrize(("sql", "message"), [("hash()", "at least 1"), ("hash(x)", "vectors")])
def test_invalid_arguments_are_refused(sql, message):
    with pytest.raises(InvalidRequestError, match=message):
        evaluate_sql(sql, x=pa.array([[1, 2]], pa.list_(pa.int8(), 2)))
