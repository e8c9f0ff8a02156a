"""Wrong answers and refusals of documented SQL. Each case has a passing control."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire

NODE_MEMORY_BYTES = 256 << 20


@pytest.fixture(scope="module")
def platform():
    clusters = {"mother": 2, "lab": 2}
    with shardwire.LocalPlatform(clusters, node_memory_bytes=NODE_MEMORY_BYTES) as platform:
        yield platform


@pytest.fixture
def client(platform):
    with platform.connect("mother") as client:
        yield client


@pytest.mark.parametrize(
    "comment",
    [pytest.param("sensor 0 or", id="trailing_or"), pytest.param("sensor 0", id="control")],
)
def test_comment_does_not_change_selected_rows(platform, client, comment):
    columns = {"site": np.repeat([1, 2], 30), "sensor": np.tile(np.arange(30), 2)}
    client.write("events", columns, mode="replace")
    equalities = " OR ".join(f"sensor = {sensor}" for sensor in range(20))
    where = f"site = 1 AND -- {comment}\n{equalities}"
    with platform.connect("lab") as lab:
        row_counts = {
            "query": client.query(f"SELECT sensor FROM events WHERE {where}").num_rows,
            "read": client.read("events", where=where).read_all().num_rows,
            "pull": lab.pull("mother", "events", where=where, replace=True).wait(60).row_count,
            "delete": client.delete("events", where=where),
        }
    # AND binds only the first equality: one row for sensor 0, and two for each other sensor.
    assert row_counts == dict.fromkeys(row_counts, 39)


@pytest.mark.parametrize(
    ("data_type", "digit_count", "values", "expected"),
    [
        pytest.param(pa.float64(), 2, [1.005, 0.285, -1.015], [1.01, 0.29, -1.02], id="float64"),
        pytest.param(pa.float32(), 1, [1.05, 0.35], [1.1, 0.4], id="float32"),
        pytest.param(pa.float64(), 2, [2.675, 1.115], [2.68, 1.12], id="control"),
    ],
)
def test_float_nearest_to_tie_rounds_away_from_zero(
    client, data_type, digit_count, values, expected
):
    client.write("readings", {"x": pa.array(values, data_type)}, mode="replace")
    result = client.query(f"SELECT round(x, {digit_count}) FROM readings")
    assert result[0].to_pylist() == pa.array(expected, data_type).to_pylist()


@pytest.mark.parametrize(
    ("value", "expected"),
    [pytest.param(1.005, "1.01", id="inexact_product"), pytest.param(2.675, "2.68", id="control")],
)
def test_update_rounds_float_nearest_to_tie_away_from_zero(client, value, expected):
    columns = {"x": [value], "price": pa.nulls(1, pa.decimal128(9, 2))}
    client.write("prices", columns, mode="replace")
    client.update("prices", {"price": "x"})
    assert str(client.read("prices").read_all()["price"][0].as_py()) == expected


@pytest.mark.parametrize(
    "dividend",
    [pytest.param("sum(x)", id="bare_sum"), pytest.param("sum(x)::BIGINT", id="control")],
)
def test_integer_sum_supports_integer_division(client, dividend):
    client.write("sizes", {"x": [1000, 2000, 3000]}, mode="replace")
    assert client.query(f"SELECT {dividend} // 1024 FROM sizes")[0].to_pylist() == [5]


@pytest.mark.parametrize(
    "operand", [pytest.param("'n/a'", id="constant"), pytest.param("text", id="control")]
)
def test_case_guards_failing_cast(client, operand):
    client.write("labels", {"text": ["n/a"]}, mode="replace")
    sql = f"SELECT CASE WHEN {operand} = 'n/a' THEN 0 ELSE {operand}::INT END FROM labels"
    assert client.query(sql)[0].to_pylist() == [0]
