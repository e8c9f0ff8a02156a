"""pandas, Polars, DuckDB and NumPy data goes in and comes out in one line each."""

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from polars.testing import assert_frame_equal

from shardwire import InvalidRequestError


def test_pandas(lab, array_name):
    frame = pd.DataFrame(
        {
            "count": pd.array([1, None, 3], "Int32"),
            "site": ["north", None, "東京"],
            "kind": pd.Categorical(["a", "b", "a"]),
            "time": pd.date_range("2026-01-01", periods=3, tz="Europe/Berlin"),
        }
    )
    lab.write(array_name, frame)
    pd.testing.assert_frame_equal(lab.read(array_name).read_pandas(), frame)

    lab.write(array_name, frame[frame["kind"] == "a"], mode="append")
    lab.write(array_name, frame.iloc[[2, 0, 1]], mode="append")
    assert lab.read(array_name, columns=["kind"]).read_pandas()["kind"].tolist() == list("abaaaaab")


def test_category_order_survives_a_pull_and_an_append(mother, lab, array_name):
    levels = ["low", "unused", "médium", "high"]
    frame = pd.DataFrame({"level": pd.Categorical(["high", None, "low", "médium"], levels, True)})
    mother.write(array_name, frame)
    lab.pull("mother", array_name).wait()

    assert lab.read(array_name).read_all() == pa.table(frame)
    schemas = [
        lab.describe(array_name).schema,
        lab.read(array_name).schema,
        lab.read(array_name).read_next_batch().schema,
        lab.read(array_name, columns=["level"], where="level = 'unused'").read_all().schema,
        lab.query(f"SELECT * FROM {array_name}").schema,
        lab.query(f"SELECT level, count(*) FROM {array_name} GROUP BY level").schema,
    ]
    assert [schema.field("level").metadata for schema in schemas] == [None] * len(schemas)

    lab.write(array_name, {"level": ["new"]}, mode="append")
    actual = lab.read(array_name).read_pandas()["level"]
    assert list(actual.cat.categories) == [*levels, "new"]
    assert actual.dropna().tolist() == ["high", "low", "médium", "new"]


def test_pandas_named_index_is_a_column(lab, array_name):
    frame = pd.DataFrame({"key": ["x", "y"], "value": [1.5, 2.5]}).set_index("key")
    lab.write(array_name, frame)
    pd.testing.assert_frame_equal(lab.read(array_name).read_pandas(), frame)


def test_polars(lab, array_name):
    frame = pl.DataFrame(
        {"value": [1.5, None], "site": ["north", "a long name that is not inline"]}
    )
    frame = frame.with_columns(kind=pl.col("site").cast(pl.Categorical))
    lab.write(array_name, frame)
    assert_frame_equal(pl.DataFrame(lab.read(array_name)), frame)


def test_duckdb(lab, array_name):
    with duckdb.connect() as connection:
        lab.write(array_name, connection.sql("SELECT range AS id FROM range(1000000)"))
        relation = connection.from_arrow(lab.read(array_name))
        assert relation.aggregate("count(*), max(id)").fetchall() == [(1_000_000, 999_999)]


def test_duckdb_shards_from_one_connection(lab, array_name):
    with duckdb.connect() as connection:
        queries = [f"SELECT range AS id FROM range({i}, {i + 5000})" for i in (0, 5000, 10_000)]
        lab.write_shards(array_name, [connection.sql(query) for query in queries])
    assert lab.read(array_name).read_all()["id"].to_pylist() == list(range(15_000))


def test_numpy(lab, array_name):
    columns = {
        "strided": np.arange(20, dtype=np.float32)[::2],
        "big_endian": np.arange(10, dtype=">i4"),
        "flag": np.arange(10) % 3 == 0,
        "time": np.arange(10).astype("datetime64[ms]"),
        "text": np.array(list("abcdefghij")),
    }
    lab.write(array_name, columns)
    table = lab.read(array_name).read_all()
    for name, expected in columns.items():
        np.testing.assert_array_equal(table[name].to_numpy(), expected)


@pytest.mark.parametrize("values", ["north", b"north", {0: 1.5, 1: 2.5}])
def test_column_that_is_a_string_or_a_mapping_is_refused(lab, array_name, values):
    with pytest.raises(InvalidRequestError, match="column 'site' must be an array"):
        lab.write(array_name, {"site": values})


def test_numpy_and_pandas_values_as_arguments(mother, lab, array_name):
    frame = pd.DataFrame({"id": [1, 2], "value": [1.5, 2.5]})
    mother.write(array_name, frame, replicas=np.int64(1))
    options = {"columns": frame.columns, "replicas": np.int64(1), "stall_timeout": np.float64(60)}
    lab.pull("mother", array_name, **options).wait()

    assert lab.describe(array_name).replicas == 1
    assert lab.read(array_name, columns=np.array(["id"])).read_all().to_pydict() == {"id": [1, 2]}


@pytest.mark.parametrize("row_count", [0, 2])
def test_pandas_result_without_rows_keeps_its_categories(mother, array_name, row_count):
    sizes = pd.Categorical(["large", "small"], ["small", "medium", "large"], ordered=True)
    frame = pd.DataFrame({"id": [1, 2], "size": sizes})
    mother.write(array_name, frame[:row_count])
    pd.testing.assert_frame_equal(mother.read(array_name, where="id > 2").read_pandas(), frame[:0])
