"""A seeded table with every column type, boundary values and unusual names."""

import math
import random
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa

ROW_COUNT = 600
FLOATS = [0.0, -0.0, 0.1, 0.5, -2.5, 1.0, 3.0, 2.0**24, 1e-40, 1e30, math.inf, -math.inf, math.nan]
TEXTS = [
    "",
    "a",
    "A",
    "ab",
    "a b",
    "b",
    "it's",
    "\\",
    "\\x41",
    "%",
    "_",
    "é",
    "東京",
    "😀",
    "\uffff",
]
TEXTS += ["a\0b", "a\nb", "-- now()", '"', "2026-01-01", "12", "x" * 40]
BYTES = [b"", b"a", b"\0", b"a\0", b"\xff", b"\x7f\x80", b"'", b"\\x41", b"A"]
# 1970, before it, 2026, both sides of a clock change in New York, and 2200.
SECONDS = [0, -1, 1_767_225_600, 1_793_511_000, 1_793_514_600, 7_258_118_400]
PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


def list_integers(data_type):
    bounds = np.iinfo(data_type.to_pandas_dtype())
    values = [bounds.min, bounds.min + 1, -1, 0, 1, 2, 100, 2**24 + 1, 2**53 + 1, bounds.max]
    return pa.array([each for each in values if bounds.min <= each <= bounds.max], data_type)


def list_times(data_type, seconds):
    scale = PER_SECOND[data_type.unit]
    return pa.array([each * scale + offset for each in seconds for offset in (0, 1)], data_type)


def list_decimals(data_type):
    largest = 10**data_type.precision - 1
    values = [0, 1, -1, 10**data_type.scale, 15 * 10 ** (data_type.scale - 1), largest, -largest]
    return pa.array([Decimal(f"{each}e-{data_type.scale}") for each in values], data_type)


VALUES = {
    **{f"{sign}int{bits}": None for sign in ("", "u") for bits in (8, 16, 32, 64)},
    "float16": pa.array(np.array([0, 0.1, 0.5, -2.5, math.inf, math.nan], np.float16)),
    "float32": pa.array(FLOATS, pa.float32()),
    "float64": pa.array([*FLOATS, 5e-324, 2.0**53, 1.7976931348623157e308]),
    "boolean": pa.array([True, False]),
    "string": pa.array(TEXTS),
    "large_string": pa.array(TEXTS, pa.large_string()),
    "string_view": pa.array(TEXTS, pa.string_view()),
    "category": pa.array(TEXTS).dictionary_encode(),
    "ordered": pa.DictionaryArray.from_arrays([0, 1, 2], ["b", "a", "ab"], ordered=True),
    "binary": pa.array(BYTES),
    "binary_view": pa.array(BYTES, pa.binary_view()),
    "fixed_binary": pa.array([b"a\0", b"\xff\xff", b"ab"], pa.binary(2)),
    "uuid": pa.array([uuid.UUID(int=each).bytes for each in (0, 1, 2**127)], pa.uuid()),
    "decimal": list_decimals(pa.decimal128(9, 2)),
    "decimal38": list_decimals(pa.decimal128(38, 10)),
    "decimal256": list_decimals(pa.decimal256(60, 4)),
    "date32": pa.array([0, -1, 20_454, -719_162, 2_932_896], pa.date32()),
    "date64": pa.array([0, 20_454 * 86_400_000], pa.date64()),
    **{f"naive_{unit}": list_times(pa.timestamp(unit), SECONDS) for unit in PER_SECOND},
    **{
        f"zoned_{unit}": list_times(pa.timestamp(unit, zone), SECONDS)
        for unit, zone in [("s", "UTC"), ("us", "America/New_York"), ("ns", "Asia/Tokyo")]
    },
    "time_s": list_times(pa.time32("s"), [0, 3_600, 86_398]),
    "time_us": list_times(pa.time64("us"), [0, 3_600, 86_399]),
    "time_ns": list_times(pa.time64("ns"), [0, 3_600, 86_399]),
    "duration": list_times(pa.duration("us"), [0, -5, 86_400]),
    "vector": pa.array([[1.0, 2.0], [0.0, None]], pa.list_(pa.float32(), 2)),
    "null": pa.nulls(1),
}
VALUES |= {name: list_integers(pa.type_for_alias(name)) for name in VALUES if VALUES[name] is None}
ODD_NAMES = [
    "from",
    "a b",
    'q"uote',
    "it's",
    "Mixed",
    "mixed",
    "a.b",
    "東京",
    "now",
    "1",
    "a\\b",
    " ",
]
VALUES |= dict.fromkeys(ODD_NAMES, pa.array([1, 2, 100]))


def generate_table(seed, excluded_names=()):
    """`row` is the row index. A tenth of every other column is null."""
    rng = random.Random(seed)
    columns = {"row": pa.array(range(ROW_COUNT))}
    for name, values in VALUES.items():
        if name not in excluded_names:
            indices = [rng.randrange(len(values)) for _ in range(ROW_COUNT)]
            indices = pa.array([None if rng.random() < 0.1 else each for each in indices])
            if name.endswith("_view"):
                columns[name] = values.cast(pa.binary()).take(indices).cast(values.type)
            else:
                columns[name] = values.take(indices)
    return pa.table(columns)


def choose_value(rng, name, names):
    """Return a value of the column or, less often, one of a similar or of any other column."""
    draw = rng.random()
    if draw > 0.6:
        kind = get_kind(name)
        name = rng.choice([each for each in names if draw > 0.95 or get_kind(each) == kind])
    return rng.choice(VALUES[name])


def get_kind(name):
    data_type = VALUES[name].type
    if pa.types.is_temporal(data_type):
        return "time"
    is_number = pa.types.is_integer(data_type) or pa.types.is_floating(data_type)
    return "number" if is_number or pa.types.is_decimal(data_type) else "other"
