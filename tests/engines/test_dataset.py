"""Client.dataset and shardwire.polars: what is pushed down, native consumers, pins and pickles."""

import gc
import pickle
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from operator import methodcaller

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

import shardwire
from shardwire.sample_data import generate_events
from tests.polling import wait_until

EVENTS = pa.table(generate_events(0, 0, 100_000))
IS_LOW = ds.field("channel") < 10


@pytest.fixture(scope="module")
def events(lab):
    lab.write("events", EVENTS)
    with lab.dataset("events") as dataset:
        yield dataset


def list_pinned_arrays(client):
    gc.collect()
    return [pin.array for pin in client.list_outbound()]


def test_duckdb_pushes_columns_and_filters_down(events, reads):
    sql = (
        "SELECT site, max(value) FROM {} WHERE channel IN (1, 2) AND is_alarm GROUP BY 1 ORDER BY 1"
    )
    expected = duckdb.sql(sql.format("EVENTS")).fetchall()
    connection = duckdb.connect()
    connection.register("remote", events)

    for _ in range(2):
        assert connection.sql(sql.format("remote")).fetchall() == expected
    assert '"channel" IN (1, 2)' in reads[0]["where"]
    assert {"site", "value"} <= set(reads[0]["columns"]) <= {"site", "value", "channel", "is_alarm"}
    assert connection.sql("SELECT count(*) FROM remote").fetchall() == [(len(EVENTS),)]
    assert len(reads[-1]["columns"]) == 1


def test_polars_pushes_columns_filters_and_limits_down(lab, events, reads):
    frame, expected = shardwire.polars.scan_array(lab, "events"), pl.DataFrame(EVENTS).lazy()
    is_low = pl.col("channel") < 10
    queries = [
        lambda each: each.filter(is_low).select("value"),
        lambda each: each.head(500).filter(is_low),
        lambda each: each.filter(is_low).head(3),
        lambda each: each.filter(is_low, pl.col("event_id") % 2 == 0).slice(5, 7),
        lambda each: each.filter(pl.col("channel") < 0),
        lambda each: each.select(pl.len()),
        lambda each: each.head(0),
        lambda each: each.with_row_index().filter(is_low).tail(4),
        # These need no column of the array.
        lambda each: each.with_row_index().select("index"),
        lambda each: each.with_row_index().filter(pl.col("index") % 3 > 0).select(pl.len()),
        lambda each: each.filter(is_low).join(each.head(50), on="channel").sort(pl.all()),
    ]

    for engine in ("in-memory", "streaming"):
        for query in queries:
            assert query(frame).collect(engine=engine).equals(query(expected).collect())
    assert (reads[0]["columns"], reads[0]["where"]) == (["channel", "value"], '("channel" < 10)')
    assert reads[1]["rows"] == range(500)


@pytest.mark.parametrize(
    "scan",
    [
        lambda each: each.to_table(["site", "event_id", "site"], IS_LOW),
        lambda each: each.to_table({"twice": ds.field("channel") * 2, "one": ds.scalar(1)}, IS_LOW),
        lambda each: each.to_table([], IS_LOW).num_rows,
        lambda each: each.to_table(["site"], IS_LOW & (ds.field("event_id") * 2 > 9_000)),
        lambda each: each.to_table(filter=ds.field("channel") < 0),
        lambda each: each.filter(IS_LOW).filter(ds.field("is_alarm")).to_table(),
        lambda each: [len(batch) <= 7 for batch in each.to_batches(None, IS_LOW, 7)][:9],
        lambda each: each.count_rows(),
        lambda each: each.count_rows(IS_LOW),
        lambda each: each.head(5, ["site"], IS_LOW),
        lambda each: each.head(5, filter=ds.field("channel") * 2 < 10),
        lambda each: each.take([99_999, 3], filter=None),
        lambda each: each.filter(IS_LOW).sort_by([("event_id", "descending")]).to_table(),
        lambda each: ds.dataset([each, each]).count_rows(IS_LOW),
        lambda each: ds.Scanner.from_dataset(each, filter=IS_LOW).to_table(),
        lambda each: sum(fragment.count_rows() for fragment in each.get_fragments()),
        lambda each: (
            ds.dataset(pa.table({"event_id": [7]})).join(each, "event_id").to_table().to_pylist()
        ),
        lambda each: pl.scan_pyarrow_dataset(each).filter(channel=3).collect().to_dicts(),
    ],
)
def test_operations_equal_those_of_an_arrow_table(events, scan):
    assert isinstance(events, ds.Dataset)
    assert scan(events) == scan(ds.dataset(EVENTS))


def test_polars_enums_and_categories_keep_their_order(lab, array_name):
    levels = ["low", "high", "medium", None] * 3
    schema = {"enum": pl.Enum(["low", "medium", "high"]), "category": pl.Categorical}
    expected = pl.DataFrame({"enum": levels, "category": levels}, schema).with_row_index()
    lab.write(array_name, expected)
    frame = shardwire.polars.scan_array(lab, array_name)

    assert frame.collect_schema() == expected.schema
    for column in map(pl.col, schema):
        for predicate in (
            column > "low",
            column <= "medium",
            column != "low",
            column.is_in(["low"]),
        ):
            assert frame.filter(predicate).collect().equals(expected.filter(predicate))


def test_dataset_keeps_its_version_through_column_changes(lab, array_name):
    lab.write(array_name, {"a": [1, 2], "b": [3, 4]})
    dataset = lab.dataset(array_name)

    lab.drop_columns(array_name, ["a"])
    lab.alter_column(array_name, "b", new_name="a")
    lab.rename(array_name, f"{array_name}_renamed")

    assert dataset.to_table(filter=ds.field("a") > 1).to_pylist() == [{"a": 2, "b": 4}]


def test_unavailable_rows_fail_every_engine():
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client = shardwire.connect(platform.get_profile_path("lab"), timeout=2)
        client.write_shards("events", [EVENTS, EVENTS], replicas=1)
        dataset, frame = client.dataset("events"), shardwire.polars.scan_array(client, "events")
        platform.get_node("lab", 1).kill()

        with pytest.raises(shardwire.DataUnavailableError):
            dataset.to_table()
        with pytest.raises(shardwire.DataUnavailableError):
            ds.Scanner.from_dataset(dataset).to_table()
        with pytest.raises(duckdb.Error, match="cannot read the shard"):
            duckdb.from_arrow(dataset).aggregate("max(value)").fetchall()
        with pytest.raises(Exception, match="cannot read the shard"):
            frame.select(pl.max("value")).collect()


def test_pickle_keeps_the_filter(events):
    assert pickle.loads(pickle.dumps(events.filter(IS_LOW))).to_table() == EVENTS.filter(IS_LOW)


def test_dataset_can_be_written(lab, events, array_name, tmp_path):
    ds.write_dataset(events.filter(IS_LOW), tmp_path, format="parquet", preserve_order=True)
    lab.write(array_name, events.filter(IS_LOW))

    assert ds.dataset(tmp_path).to_table() == EVENTS.filter(IS_LOW)
    assert lab.read(array_name).read_all() == EVENTS.filter(IS_LOW)


def test_empty_array(lab, array_name):
    lab.write(array_name, EVENTS.slice(0, 0))

    assert lab.dataset(array_name).to_table() == EVENTS.slice(0, 0)
    assert ds.Scanner.from_dataset(lab.dataset(array_name)).count_rows() == 0
    assert shardwire.polars.scan_array(lab, array_name).collect().shape == (0, len(EVENTS.schema))


def test_invalid_arguments(lab, events):
    with pytest.raises(shardwire.ArrayNotFoundError):
        lab.dataset("missing")
    with pytest.raises(shardwire.InvalidRequestError, match="client"):
        shardwire.polars.scan_array("events", lab)
    with pytest.raises(pa.ArrowInvalid, match="missing"):
        events.scanner(["missing"])


def test_version_is_pinned_until_the_dataset_is_closed(lab, array_name):
    lab.write(array_name, {"id": [1, 2]})
    lab.create_tag(array_name, "first")
    lab.write(array_name, {"name": ["a"]}, mode="replace")

    with lab.dataset(array_name, version="first") as dataset:
        lab.delete_tag(array_name, "first")
        lab.drop(array_name)
        assert list_pinned_arrays(lab).count(array_name) == 1
        assert dataset.to_table()["id"].to_pylist() == [1, 2]

    assert array_name not in list_pinned_arrays(lab)
    with pytest.raises(shardwire.InvalidRequestError, match="closed"):
        dataset.to_table()


def test_running_scan_keeps_the_pin_of_a_closed_dataset(lab, array_name):
    lab.write(array_name, EVENTS)
    with lab.dataset(array_name):
        reader = lab.read(array_name)
        assert list_pinned_arrays(lab).count(array_name) == 1
    lab.drop(array_name)

    assert array_name in list_pinned_arrays(lab)
    assert reader.read_all() == EVENTS
    assert array_name not in list_pinned_arrays(lab)


@pytest.mark.parametrize("open_array", [shardwire.Client.dataset, shardwire.polars.scan_array])
def test_garbage_collection_releases_the_pin(lab, array_name, open_array):
    lab.write(array_name, {"id": [1, 2]})
    opened = open_array(lab, array_name)
    assert array_name in list_pinned_arrays(lab)

    del opened

    wait_until(lambda: array_name not in list_pinned_arrays(lab))


def test_unpickled_dataset_has_its_own_pin(lab, array_name):
    lab.write(array_name, {"id": [1, 2]})
    with lab.dataset(array_name) as original:
        copies = [pickle.loads(pickle.dumps(original)) for _ in range(3)]
        wait_until(lambda: list_pinned_arrays(lab).count(array_name) == 2)
    lab.write(array_name, {"id": [3]}, mode="replace")
    copies[0].close()

    assert len(copies[1].to_table()) == 2
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        assert list(map(len, pool.map(methodcaller("to_table"), copies))) == [2, 2, 2]
    assert lab.profile.credentials.token not in repr(copies[0])


def test_process_exits_cleanly_during_a_scan(platform, lab, array_name):
    lab.write(array_name, (generate_events(0, start, 20_000) for start in range(0, 10**6, 20_000)))
    script = f"""if True:
        import shardwire
        client = shardwire.connect({str(platform.get_profile_path("lab"))!r})
        reader = client.dataset({array_name!r}).scanner().to_reader()
        reader.read_next_batch()
    """

    result = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=120)

    assert (result.returncode, result.stderr) == (0, b"")


@pytest.mark.parametrize("engine", ["dask", "polars"])
def test_missing_engine_names_its_extra(engine):
    script = f"import sys; sys.modules[{engine!r}] = None; import shardwire.{engine}"

    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)

    assert f"pip install 'shardwire[{engine}]'" in result.stderr
