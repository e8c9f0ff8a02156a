"""Every input value is stored exactly, or refused with the name of its column."""

import random
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from fractions import Fraction
from itertools import product
from uuid import UUID
from zoneinfo import ZoneInfo

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from shardwire import InvalidRequestError
from shardwire.client.sources import open_source
from tests.arrays.helpers import read_table
from tests.encoding.columns import INTEGER_TYPES, generate_column, list_exact_values

# Any list of the values of one group must load.
ORDINARY_GROUPS = [
    [True, np.False_],
    [0, -7, 2**53 + 1, np.int8(-3), np.uint8(200), np.int64(2**62 + 1)],
    [0.1, float("inf"), 2**24 + 1, np.int16(2049), np.float16(0.5), np.float32(0.1)],
    [Decimal("1.50"), Decimal("-1e-20"), 12345],
    ["", "東京", "a\0b", np.str_("text")],
    [b"\xff\0", bytearray(b"ab")],
    [UUID(int=1)],
    [date(1, 1, 1), date(2026, 1, 1)],
    [datetime(2026, 1, 1, 8, 30), pd.Timestamp(1), pd.Timestamp("2026-01-01")],
    [
        datetime(2026, 1, 1, tzinfo=UTC),
        datetime(2026, 10, 25, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Berlin")),
        pd.Timestamp(1, tz="Asia/Tokyo"),
    ],
    [time(23, 59, 59, 999_999)],
    [timedelta(days=-1, microseconds=1), pd.Timedelta(1), pd.Timedelta(np.timedelta64(-5, "s"))],
]
UNUSUAL_VALUES = [
    *(2**63 + 1, 2**64, np.uint64(2**63 + 1), np.longdouble(1) / 3, Fraction(1, 3), 1j),
    *(Decimal("inf"), Decimal("1e80"), "\ud800", time(5, tzinfo=UTC), datetime.max, object()),
    *(np.datetime64(7, "10s"), np.datetime64(1, "ns"), np.timedelta64(1, "ns")),
    pd.Timestamp(np.datetime64("20000-01-01", "s")),
    pd.Timedelta(np.timedelta64(2**50, "s")),
]
ALL_VALUES = [value for group in ORDINARY_GROUPS for value in group] + UNUSUAL_VALUES
CONTAINERS = {
    "list": lambda values: {"x": values},
    "iterator": lambda values: {"x": iter(values)},
    "numpy": lambda values: {"x": np.fromiter(values, object)},
    "series": lambda values: {"x": pd.Series(values, dtype=object)},
    "frame": lambda values: pd.DataFrame({"x": pd.Series(values, dtype=object)}),
    "index": lambda values: pd.DataFrame({"y": 1}, pd.Index(values, object, name="x")),
    "polars": lambda values: pl.DataFrame({"x": pl.Series(values, dtype=pl.Object), "y": 1}),
}


def normalize_value(value):
    """Return a form that is equal only for equal values of one kind."""
    if isinstance(value, np.datetime64 | np.timedelta64):
        create_scalar = pd.Timestamp if value.dtype.kind == "M" else pd.Timedelta
        value = create_scalar(value.astype(f"{value.dtype.kind}8[ns]"))
    value = value.item() if isinstance(value, np.generic) else value
    if isinstance(value, datetime) and value.tzinfo:
        value = value.astimezone(UTC)
    return isinstance(value, bool), value


def assert_converts_exactly(container, values):
    [batch] = open_source(CONTAINERS[container](values)).batches
    assert list(map(normalize_value, batch["x"].to_pylist())) == list(map(normalize_value, values))


@pytest.mark.parametrize("container", CONTAINERS)
def test_ordinary_objects_convert_exactly(container):
    rng = random.Random(0)
    for group in ORDINARY_GROUPS * 25:
        assert_converts_exactly(container, rng.choices([*group, None], k=rng.randint(1, 4)))


@pytest.mark.parametrize("container", CONTAINERS)
def test_any_two_objects_convert_exactly_or_are_refused(container):
    for values in product(ALL_VALUES, repeat=2):
        try:
            assert_converts_exactly(container, list(values))
        except InvalidRequestError as error:
            assert "'x'" in str(error)


@pytest.mark.parametrize("null", [pd.NA, pd.NaT, np.ma.masked])
def test_missing_value_markers_are_null(null):
    for value, *_ in ORDINARY_GROUPS:
        assert open_source({"x": [value, null]}).batches[0]["x"].to_pylist() == [value, None]


LIBRARY_TYPES = [
    *INTEGER_TYPES,
    *(pa.float32(), pa.float64(), pa.bool_(), pa.string(), pa.binary(), pa.date32()),
    *(pa.timestamp("ns"), pa.timestamp("ns", "UTC"), pa.duration("ns"), pa.list_(pa.float32(), 3)),
]
LIBRARIES = {
    "polars_frame": pl.DataFrame,
    "polars_series": lambda table: pl.DataFrame(table).to_dict(),
    "pandas_frame": lambda table: table.to_pandas(types_mapper=pd.ArrowDtype),
    "pandas_series": lambda table: dict(table.to_pandas(types_mapper=pd.ArrowDtype).items()),
    "stream": lambda table: map(pl.DataFrame, table.to_batches(7)),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("library", LIBRARIES)
def test_typed_columns_read_back_bit_for_bit(lab, array_name, library, seed):
    rng = np.random.default_rng(seed)
    columns = {str(each): generate_column(rng, each, 50) for each in LIBRARY_TYPES}
    lab.write(array_name, LIBRARIES[library](pa.table(columns)))
    actual = read_table(lab, array_name)
    for name, expected in columns.items():
        assert list_exact_values(actual[name].combine_chunks()) == list_exact_values(expected)


def test_pandas_vectors_keep_null_rows_and_masks():
    rows = [None, np.ma.array([1.0, 2.0], mask=[0, 1]), np.nan, np.array([np.nan, 3.0])]
    [batch] = open_source(pd.DataFrame({"x": rows})).batches
    assert str(batch["x"].to_pylist()) == "[None, [1.0, None], None, [nan, 3.0]]"


@pytest.mark.parametrize(
    "expression",
    [
        f"{2**128 - 5}::UHUGEINT",
        f"{2**127 - 1}::HUGEINT",
        "'101'::BIT",
        "'12:00:00+05'::TIMETZ",
        "'24:00:00'::TIME",
    ],
)
def test_duckdb_value_without_arrow_form_is_refused(lab, array_name, expression):
    with duckdb.connect() as connection, pytest.raises(InvalidRequestError, match="column 'x'"):
        lab.write(array_name, connection.sql(f"SELECT {expression} AS x"))


def test_duckdb_sum_of_integers_is_stored(lab, array_name):
    with duckdb.connect() as connection:
        lab.write(array_name, connection.sql("SELECT -sum(range) AS x FROM range(4)"))
    assert read_table(lab, array_name)["x"].to_pylist() == [-6]
