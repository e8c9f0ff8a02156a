"""Values of Polars, pandas, DuckDB and NumPy are stored exactly, or refused."""

import uuid
from contextlib import suppress
from datetime import UTC, date, datetime

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import shardwire
from shardwire import InvalidRequestError
from tests.support.cases import list_cases, with_control
from tests.support.commands import check_command, write_text
from tests.support.rows import is_write_refused, read_column

pytestmark = pytest.mark.clusters(lab=3)


@with_control
def test_polars_object_column_is_stored_or_refused(client, array_name, has_trigger):
    """A5: Polars gives a list of UUIDs the Object type, and exports it as memory addresses."""
    identifiers = [uuid.UUID(int=1), uuid.UUID(int=2)]
    frame = (pl.DataFrame if has_trigger else pd.DataFrame)({"id": identifiers})
    if is_write_refused(client, array_name, frame) and has_trigger:
        return
    assert read_column(client, array_name, "id") == identifiers


@list_cases(
    "bound",
    control="'2026-01-02'",
    least="least('2026-01-02', now())",
    cast="date(time)::TIMESTAMPTZ",
)
def test_time_without_offset_is_refused_beside_local_zone(client, array_name, bound):
    """Q8: 05:00 in Tokyo is not before that day's midnight."""
    times = pa.array([datetime(2026, 1, 1, 20, tzinfo=UTC)], pa.timestamp("us", "Asia/Tokyo"))
    client.write(array_name, {"time": times})
    with suppress(shardwire.InvalidRequestError):
        assert client.delete(array_name, where=f"time < {bound}") == 0


@list_cases(
    "values",
    control=[datetime(2026, 1, 1), datetime(2026, 1, 1, 8, 30)],
    date_and_timestamp=[date(2026, 1, 1), datetime(2026, 1, 1, 8, 30)],
    zones=[datetime(2026, 1, 1), pd.Timestamp("2026-01-01 08:30+09:00").to_pydatetime()],
    nanoseconds=[pd.Timestamp(1), pd.Timestamp(2)],
)
def test_pandas_index_keeps_times_or_is_refused(client, array_name, values):
    """A5: an index has the checks of a column."""
    frame = pd.DataFrame({"x": [1, 2]}, pd.Index(values, dtype=object, name="time"))
    if not is_write_refused(client, array_name, frame):
        assert read_column(client, array_name, "time") == values


@list_cases(
    ("expression", "expected"),
    control=("5::UHUGEINT", "5"),
    uhugeint=(f"{2**128 - 1}::UHUGEINT", str(2**128 - 1)),
    timetz=("'12:00:00+05'::TIMETZ", "12:00:00+05:00"),
)
def test_duckdb_values_are_stored_or_refused(client, array_name, expression, expected):
    """A5: DuckDB's default Arrow export changes these values."""
    if not is_write_refused(client, array_name, duckdb.sql(f"SELECT {expression} AS x")):
        assert str(read_column(client, array_name, "x")[0]) == expected


@list_cases("number_type", control=np.float32, float16=np.float16)
def test_list_of_numpy_floats_and_integers_keeps_fractions(client, array_name, number_type):
    """A5: for example `[value if is_valid else 0 for ...]`."""
    if not is_write_refused(client, array_name, {"x": [number_type(0.5), 0]}):
        assert read_column(client, array_name, "x") == [0.5, 0]


@list_cases(
    ("vector", "expected"),
    control=(np.array([1.0, 2.0]), "[1.0, 2.0]"),
    nan=(np.array([1.0, np.nan]), "[1.0, nan]"),
    masked=(np.ma.array([1.0, 2.0], mask=[False, True]), "[1.0, None]"),
)
def test_pandas_vectors_keep_their_elements(client, array_name, vector, expected):
    """A5: the same rows as a 2-D array give `expected`."""
    client.write(array_name, {"x": vector.reshape(1, 2)})
    client.write(array_name, pd.DataFrame({"x": [vector]}), mode="append")
    assert list(map(str, read_column(client, array_name, "x"))) == [expected] * 2


def create_nanosecond_frame():
    times = [1_700_000_000_000_000_000 + offset for offset in (0, 1, 2, 1001)]
    return pl.DataFrame({"t": pl.Series(times, dtype=pl.Datetime("ns")), "id": range(4)})


@with_control
def test_dict_of_polars_series_keeps_nanoseconds(client, array_name, has_trigger):
    """A5: the error for a single column tells the user to pass {'column_name': data}."""
    frame = create_nanosecond_frame()
    client.write(array_name, {"t": frame["t"]} if has_trigger else frame.select("t"))
    assert client.read(array_name).read_all()["t"].combine_chunks().equals(frame["t"].to_arrow())


@with_control
def test_polars_series_keys_select_their_own_rows(client, array_name, has_trigger):
    """A14: keys compare exactly."""
    frame = create_nanosecond_frame()
    client.write(array_name, frame)
    keys = {"t": frame["t"][2:]} if has_trigger else frame.select("t")[2:]
    assert client.read(array_name, keys=keys).read_all()["id"].to_pylist() == [2, 3]


@with_control
def test_appended_enum_value_reads_back_in_polars(client, array_name, has_trigger):
    """A5, A6: values that the first dictionary lacks follow its own."""
    categories = ["a", "b", "c"]
    first_type = pl.Enum(categories[:2] if has_trigger else categories)
    client.write(array_name, pl.DataFrame({"s": pl.Series(["a", "b"], dtype=first_type)}))
    appended = pl.DataFrame({"s": pl.Series(["c", "a"], dtype=pl.Enum(categories))})
    client.write(array_name, appended, mode="append")
    assert pl.DataFrame(client.read(array_name))["s"].to_list() == ["a", "b", "c", "a"]


@list_cases("text", control="149597.8707", distance="149597870.7", exponent="6.02214076e23")
def test_large_measurement_appends_to_float32(client, array_name, tmp_path, text):
    """FV3."""
    client.write(array_name, {"x": np.ones(1, np.float32)})
    path = write_text(tmp_path / "rows.csv", f"x\n{text}\n")
    check_command("load", array_name, path, "--mode", "append")
    assert read_column(client, array_name, "x") == [1, np.float32(text)]


@pytest.mark.parametrize("vector", [[0.5, 1], [300, 1], ["1", "2"], [None, 1], {1, 2}])
def test_inexact_list_among_vectors_is_refused(client, array_name, vector):
    with pytest.raises(InvalidRequestError, match="column 'x'"):
        client.write(array_name, pd.DataFrame({"x": [np.ones(2, np.int8), vector]}))


def test_shorter_list_among_vectors_keeps_its_length(client, array_name):
    client.write(array_name, pd.DataFrame({"x": [np.ones(2, np.int8), [1]]}))
    assert read_column(client, array_name, "x") == [[1, 1], [1]]


@list_cases("default", control=np.zeros(2), plain_list=[0.0, 0.0])
def test_pandas_vectors_accept_a_list_among_arrays(client, array_name, default):
    """FV10."""
    client.write(array_name, pd.DataFrame({"x": [np.ones(2), default]}))
    assert read_column(client, array_name, "x") == [[1, 1], [0, 0]]


@pytest.mark.parametrize("dtype", ["float32", "int64"])
def test_float_list_that_the_vector_type_cannot_hold_is_refused(client, array_name, dtype):
    """FW6."""
    frame = pd.DataFrame({"v": [np.ones(2, dtype), [0.1, 0.2]]})
    with pytest.raises(InvalidRequestError, match=f"column 'v'.*{dtype} arrays and a list"):
        client.write(array_name, frame)
    client.write(
        array_name, frame.assign(v=frame["v"].map(lambda row: np.asarray(row, np.float64)))
    )
    assert read_column(client, array_name, "v") == [[1, 1], [0.1, 0.2]]
