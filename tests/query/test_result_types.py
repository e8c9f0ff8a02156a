"""Regressions and gaps of the fixes FV1 to FV15. Each `control` passes."""
# ruff: noqa: F811

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from shardwire.errors import InvalidRequestError
from tests.files.test_connectors import (
    client,  # noqa: F401
    list_cases,
    name,  # noqa: F401
    platform,  # noqa: F401
    read_column,
)
from tests.support.platforms import append_tables


def build_chained_frames(values):
    """Each third of `values` has its predecessor as a category too, which states the order."""
    for part in np.split(np.arange(len(values)), 3):
        categories = values[max(part[0] - 1, 0) : part[-1] + 1]
        yield pd.DataFrame({"k": pd.Categorical(values[part], categories, ordered=True)})


@list_cases("categories_per_append", control=40, beyond_int8=100)
def test_few_rows_of_merged_categories_can_be_sorted(client, name, categories_per_append):
    """FW4."""
    values = np.array([f"v{index:03}" for index in range(3 * categories_per_append)])
    append_tables(client, name, (frame.assign(x=1) for frame in build_chained_frames(values)))
    assert client.read(name, limit=5).read_all().sort_by("x").num_rows == 5


@list_cases("columns", control="g", star="*")
def test_order_by_prefers_alias_to_a_column_of_a_star(client, name, columns):
    """FW5."""
    table = pa.table({"g": [1, 2], "delta": [-9, 1]})
    client.write(name, table)
    sql = f"SELECT {columns}, abs(delta) AS Delta FROM {name} ORDER BY delta DESC LIMIT 1"
    expected = duckdb.connect().register(name, table).sql(sql).fetchall()[0][0]
    assert client.query(sql)["g"].to_pylist() == [expected]


@pytest.mark.parametrize("dtype", ["float32", "int64"])
def test_float_list_that_the_vector_type_cannot_hold_is_refused(client, name, dtype):
    """FW6."""
    frame = pd.DataFrame({"v": [np.ones(2, dtype), [0.1, 0.2]]})
    with pytest.raises(InvalidRequestError, match=f"column 'v'.*{dtype} arrays and a list"):
        client.write(name, frame)
    client.write(name, frame.assign(v=frame["v"].map(lambda row: np.asarray(row, np.float64))))
    assert read_column(client, name, "v") == [[1, 1], [0.1, 0.2]]


@list_cases("expression", control="sum(x) // 2", offset="sum(x) // 2 + 1", remainder="sum(x) % 2")
def test_arithmetic_on_a_sum_is_not_decimal256(client, name, expression):
    """FW7."""
    client.write(name, {"x": [1, 2]})
    assert not pa.types.is_decimal256(client.query(f"SELECT {expression} FROM {name}")[0].type)


def test_only_integer_arithmetic_on_sums_is_narrowed(client, name):
    client.write(name, {"x": [1, 2], "d": pa.array([1, 2], pa.decimal128(9))})
    outputs = "-(sum(x) // 2), sum(x) * 2, sum(d) // 2 + 1, sum(d) + 1, sum(x::DECIMAL(9, 0))"
    table = client.query(f"SELECT {outputs} FROM {name}")
    assert [column[0].as_py() for column in table.columns] == [-1, 6, 2, 4, 3]
    assert list(map(pa.types.is_int64, table.schema.types)) == [True] * 3 + [False] * 2


def test_widened_categories_round_trip(client, name):
    values = np.array([f"v{index:03}" for index in range(300)])
    append_tables(client, name, build_chained_frames(values))
    table = client.read(name).read_all()
    assert table.schema == client.describe(name).schema
    client.write(name, table.combine_chunks(), mode="append")
    assert read_column(client, name, "k") == 2 * list(values)
