"""Columns that the source computes for pulls, reads and refreshes."""

import uuid
from datetime import UTC, datetime

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import shardwire
from shardwire.cli.main import main
from shardwire.limits import MAX_QUERY_LENGTH
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_events,
    throttle_transfers,
    wait_for_progress,
)

COLUMNS = {
    "id": "event_id",
    "scaled": "value * 1.8 + 32",
    "label": "upper(site) || '-' || sensor_id::VARCHAR",
    "level": "CASE WHEN is_alarm THEN 'alarm' WHEN value > 50 THEN 'high' END",
    "bucket": "event_id // 1000",
    "is_odd": "sensor_id % 2 = 1",
    "same id": "EVENT_ID",
    "one": "1",
}
ROW_COUNT = 400_000


def compute_expected(table, columns, schema, where="TRUE"):
    outputs = ", ".join(f'{text} AS "{name}"' for name, text in columns.items())
    with duckdb.connect() as connection:
        connection.register("source", table)
        result = connection.sql(f"SELECT {outputs} FROM source WHERE {where}")
        return pa.table(result.arrow()).cast(schema)


def assert_matches_duckdb(client, name, table, columns, where="TRUE"):
    schema = client.describe(name).schema
    assert_array_equal(client, name, compute_expected(table, columns, schema, where))


@pytest.mark.parametrize("where", ["TRUE", "sensor_id % 10 = 3", "event_id < 0"])
def test_pull_read_and_plan_match_duckdb(clusters, where):
    mother, lab, events = clusters.mother, clusters.lab, build_events(ROW_COUNT)
    mother.write("events", events)
    plan = lab.plan_pull("mother", "events", columns=COLUMNS, where=where)
    lab.pull("mother", "events", columns=COLUMNS, where=where).wait()

    assert_matches_duckdb(lab, "events", events, COLUMNS, where)
    assert_array_equal(
        lab, "events", mother.read("events", columns=COLUMNS, where=where).read_all()
    )
    description = lab.describe("events")
    assert list(description.source.columns.items()) == list(COLUMNS.items())
    assert plan.row_count == description.row_count
    assert plan.logical_bytes == pytest.approx(description.logical_bytes, rel=0.01)
    assert description.stored_bytes <= plan.stored_bytes <= 1.5 * description.stored_bytes


def test_merged_pieces_store_no_more_than_the_plan(clusters):
    """PS1: `bucket` needs 5 bits in each source extent, and 8 in a merged one."""
    mother, lab, columns = clusters.mother, clusters.lab, {"bucket": COLUMNS["bucket"]}
    mother.write("events", build_events(ROW_COUNT))
    plan = lab.plan_pull("mother", "events", columns=columns)

    lab.pull("mother", "events", columns=columns).wait()

    assert lab.describe("events").stored_bytes <= plan.stored_bytes


def test_where_and_keys_read_source_columns(clusters):
    clusters.mother.write("rows", {"a": [1, 2, 3, 4], "b": [10, 20, 30, 40]})
    options = {"columns": {"a": "b", "b": "-a"}, "where": "a > 1", "keys": {"b": [10, 20, 40]}}
    clusters.lab.pull("mother", "rows", **options).wait()
    assert clusters.lab.read("rows").read_all().to_pydict() == {"a": [20, 40], "b": [-2, -4]}


def test_only_results_travel(clusters):
    clusters.mother.write("events", build_events(ROW_COUNT))
    status = clusters.lab.pull("mother", "events", columns={"is_high": "value > 50"}).wait()
    # A value and a validity bit for each row, even without compression.
    assert status.wire_bytes < ROW_COUNT // 3


def test_types_and_pandas_metadata(clusters):
    frame = pd.DataFrame(
        {"count": pd.array([1, None], "Int64"), "kind": pd.Categorical(["b", "a"])}
    )
    clusters.mother.write("frame", frame)
    identifier = uuid.uuid4()
    columns = {"count": "count / 2", "n": "count", "k": "kind", "id": f"'{identifier}'::UUID"}
    clusters.lab.pull("mother", "frame", columns=columns | {"nothing": "NULL"}).wait()

    actual = clusters.lab.read("frame").read_pandas()
    assert actual["count"][0] == 0.5
    pd.testing.assert_series_equal(actual["n"], frame["count"], check_names=False)
    pd.testing.assert_series_equal(actual["k"], frame["kind"], check_names=False)
    assert clusters.lab.read("frame").read_all()["id"].to_pylist() == [identifier] * 2


@pytest.mark.parametrize("expression", ["text::INT", "text::INT::VARCHAR"])
def test_evaluation_error_needs_a_selected_row(clusters, expression):
    mother, lab, columns = clusters.mother, clusters.lab, {"number": expression}
    texts = [str(index) for index in range(1000)]
    texts[600] = "bad"
    mother.write("rows", {"text": texts, "n": range(1000)})
    message = f"column 'number' = `{expression}`.*'bad'"
    with pytest.raises(shardwire.TransferFailedError, match=message):
        # A failover would last until this timeout, which the wait does not reach.
        lab.pull("mother", "rows", columns=columns, stall_timeout=600).wait(60)
    with pytest.raises(shardwire.EvaluationError, match=message):
        mother.read("rows", columns=columns).read_all()
    with pytest.raises(shardwire.EvaluationError, match=message):
        lab.plan_pull("mother", "rows", columns=columns)
    assert lab.list_arrays() == []

    def assert_row_count(row_count, **options):
        transfer = lab.pull("mother", "rows", columns=columns, replace=True, **options)
        assert transfer.wait().row_count == row_count
        assert mother.read("rows", columns=columns, **options).read_all().num_rows == row_count

    assert_row_count(999, where="n <> 600")
    assert_row_count(500, rows=range(1, 1000, 2))
    assert_row_count(599, where="n > 0", limit=599)
    mother.delete("rows", where="n = 600")
    assert_row_count(999)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({}, "non-empty"),
        ({"x": "missing + 1"}, "column 'x'.*unknown column 'missing'"),
        ({"x": "a", "y": "x"}, "column 'y'.*unknown column 'x'"),
        ({"x": "sum(a)"}, "aggregate function is not allowed"),
        ({"x": "a +"}, "column 'x'.*syntax error"),
        ({"x": "TIME '24:00'"}, "column 'x'.*not within the acceptable range"),
        ({"x": ""}, "column 'x'"),
        ({"x": "*"}, "column 'x'"),
        ({"x": 1}, "needs a str name and a str of SQL"),
        ({"": "a"}, "a column name needs"),
        ({"x": "a", "y": "a".ljust(MAX_QUERY_LENGTH)}, "total length"),
        ([("x", "a")], "invalid argument columns"),
    ],
)
def test_invalid_columns_are_refused(clusters, columns, message):
    clusters.mother.write("rows", {"a": [1]})
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        clusters.lab.pull("mother", "rows", columns=columns)
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        clusters.mother.read("rows", columns=columns)


def test_transfer_id_names_the_expressions_and_their_order(clusters, array_name):
    clusters.mother.write("rows", {"a": [1]})
    options = {"transfer_id": array_name}
    for _ in range(2):
        clusters.lab.pull("mother", "rows", columns={"x": "a", "y": "-a"}, **options).wait()
    for columns in ({"y": "-a", "x": "a"}, {"x": "a", "y": "a"}):
        with pytest.raises(shardwire.TransferConflictError):
            clusters.lab.pull("mother", "rows", columns=columns, **options)


def test_refresh_reuses_rows_of_identical_expressions(clusters):
    mother, lab, events = clusters.mother, clusters.lab, build_events(ROW_COUNT)
    columns = COLUMNS | {"note": "'not now'"}
    mother.write("events", events[:300_000])
    lab.pull("mother", "events", columns=columns).wait()
    mother.write("events", events[300_000:], mode="append")
    assert lab.refresh("events").wait().reused_row_count > 200_000
    assert_matches_duckdb(lab, "events", events, columns)

    mother.update("events", {"value": "value + 1"}, where="event_id BETWEEN 1000 AND 1010")
    mother.delete("events", where="event_id BETWEEN 200000 AND 200010")
    assert lab.refresh("events").wait().reused_row_count > 200_000
    assert_matches_duckdb(lab, "events", mother.read("events").read_all(), columns)


def test_refresh_notices_that_the_source_swapped_names(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("rows", {"a": np.arange(100_000), "b": -np.arange(100_000)})
    lab.pull("mother", "rows", columns={"x": "a + 1", "y": "b"}).wait()
    for name, new_name in (("a", "c"), ("b", "a"), ("c", "b")):
        mother.alter_column("rows", name, new_name=new_name)
    lab.refresh("rows").wait()
    assert_array_equal(lab, "rows", pa.table({"x": 1 - np.arange(100_000), "y": range(100_000)}))


def test_refresh_after_changes_of_columns(clusters):
    mother, lab, numbers = clusters.mother, clusters.lab, np.arange(50_000)
    columns = {"x": "a + 1", "y": "b"}
    mother.write("rows", {"unused": numbers, "a": numbers, "b": -numbers})
    lab.pull("mother", "rows", columns=columns).wait()

    def refresh_rows():
        status = lab.refresh("rows").wait()
        assert_array_equal(lab, "rows", mother.read("rows", columns=columns).read_all())
        return status.reused_row_count

    mother.drop_columns("rows", ["unused"])
    assert refresh_rows() == len(numbers)
    for name in ("a", "b"):
        mother.drop_columns("rows", [name])
        mother.add_columns("rows", [pa.field(name, pa.int64())])
        assert refresh_rows() == 0


def test_equal_schemas_with_other_values_reuse_nothing(clusters):
    table = pa.table({"a": np.arange(100_000), "b": -np.arange(100_000)})
    clusters.mother.write("rows", table)
    for columns in (["a"], {"a": "b"}, {"a": "a + 1"}, {"a": "a + 2"}, ["a"]):
        transfer = clusters.lab.pull("mother", "rows", columns=columns, replace=True)
        assert transfer.wait().reused_row_count == 0
        expressions = columns if isinstance(columns, dict) else {"a": "a"}
        assert_matches_duckdb(clusters.lab, "rows", table, expressions)


def test_each_refresh_has_one_current_time(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("rows", {"a": np.arange(100_000)})
    start_time = datetime.now(UTC)
    lab.pull("mother", "rows", columns={"a": "a", "x": "now()", "y": "current_timestamp"}).wait()
    for _ in range(2):
        table, pull_time = lab.read("rows").read_all(), lab.describe("rows").source.pulled_at
        assert pc.unique(table["x"]).to_pylist() == pc.unique(table["y"]).to_pylist() == [pull_time]
        assert pull_time > start_time
        start_time = pull_time
        assert lab.refresh("rows").wait().reused_row_count == 0


def test_faults_and_a_dropped_source_change_no_value(clusters):
    mother, lab, events = clusters.mother, clusters.lab, build_events(2 * ROW_COUNT)
    mother.write("events", events)

    def get_used_bytes():
        return sum(node.used_bytes for node in mother.get_status().nodes)

    used_bytes = get_used_bytes()
    with throttle_transfers(mother, node_mbit=1):
        transfer = lab.pull("mother", "events", columns=COLUMNS | {"time": "now()"})
        mother.drop("events")
        # Collection keeps only the columns that the expressions read.
        wait_until(lambda: get_used_bytes() < 0.9 * used_bytes)
        wait_for_progress(transfer, 0.01)
        clusters.get_node("mother", 1).kill()
        coordinator = clusters.get_node("lab", transfer.last_status.coordinator)
        coordinator.kill(wipe=True)
        coordinator.start()
    transfer.wait(120)

    actual = lab.read("events").read_all()
    assert pc.unique(actual["time"]).to_pylist() == [lab.describe("events").source.pulled_at]
    actual = actual.drop_columns("time")
    assert actual.equals(compute_expected(events, COLUMNS, actual.schema))


def test_command_line(clusters, tmp_path, capsys):
    clusters.mother.write("rows", {"a": [1, 2], 'odd "name"': ["x", "y"]})
    lab = ["--profile", str(clusters.platform.get_profile_path("lab"))]
    options = ["--columns", 'odd "name"', "--compute", "is_two = a = 2"]
    assert main(["pull", "mother", "rows", *options, *lab]) == 0
    path = tmp_path / "rows.parquet"
    assert main(["export", "rows", str(path), "--compute", "x=NOT is_two", *lab]) == 0

    expected = {'odd "name"': ["x", "y"], "is_two": [False, True]}
    assert clusters.lab.read("rows").read_all().to_pydict() == expected
    assert pq.read_table(path).to_pydict() == {"x": [True, False]}
    assert main(["pull", "mother", "rows", "--columns", "a", "--compute", "a=1", *lab]) != 0
    assert "duplicate columns: ['a']" in capsys.readouterr().err


@pytest.mark.parametrize("condition", ["a>=1", "a != 1", "a > 0 and b = 1", "is_new OR b = 1"])
def test_command_line_refuses_a_condition_without_a_name(condition, capsys):
    with pytest.raises(SystemExit):
        main(["pull", "mother", "rows", "--compute", condition])
    assert "expected a name and = before the condition" in capsys.readouterr().err


def test_refresh_keeps_a_split_by_hash(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("rows", {"id": np.arange(10_000, dtype=np.int32)})
    lab.pull("mother", "rows", name="train", where="hash(id) % 10 < 8").wait()
    train_ids = set(lab.read("train").read_all()["id"].to_pylist())
    assert len(train_ids) == pytest.approx(8000, rel=0.02)

    mother.write("rows", {"id": np.arange(5000, 20_000)[::-1]}, mode="replace")
    lab.refresh("train").wait()
    refreshed_ids = set(lab.read("train").read_all()["id"].to_pylist())
    assert {i for i in refreshed_ids if i < 10_000} == {i for i in train_ids if i >= 5000}
