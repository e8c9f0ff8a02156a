"""Updates and deletes through a real client."""

import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from shardwire import ArrayNotFoundError, InvalidRequestError
from shardwire.query import messages
from shardwire.sample_data import generate_events

NODE_COUNT = 5


def write_counters(client, name, rows_per_shard=10):
    schema = pa.schema([("id", pa.int64()), pa.field("counter", pa.int16(), nullable=False)])
    ids = np.arange(NODE_COUNT * rows_per_shard).reshape(NODE_COUNT, -1)
    shards = [pa.table({"id": shard_ids, "counter": shard_ids * 0}, schema) for shard_ids in ids]
    client.write_shards(name, shards)
    return pa.concat_tables(shards)


def test_updates_and_deletes_match_duckdb(mother, array_name):
    table = pa.table(generate_events(3, 0, 150_000))
    bounds = [(0, 2000), (2000, 0), (2000, 140_000), (142_000, 1), (142_001, None)]
    mother.write_shards(array_name, [table.slice(*bound) for bound in bounds])
    oracle = duckdb.connect(config={"threads": 1})
    oracle.execute("SET TimeZone = 'UTC'")
    oracle.from_arrow(table).create("events")
    steps = [
        ({"value": "value * 2 + channel"}, "is_alarm"),
        ({"channel": "sensor_id", "sensor_id": "channel"}, "true"),
        ({"site": "site || '/old'", "message": "NULL"}, "value > 900"),
        (None, "value < 100"),
        ({"event_time": "event_time + INTERVAL 1 HOUR"}, "event_id BETWEEN 1990 AND 2010"),
        (None, "event_id < 2000"),
        ({"is_alarm": "NOT is_alarm", "raw_signal": "0.1"}, "message IS NULL"),
        ({"channel": "0"}, "event_id < 0"),
        (None, "true"),
    ]
    for assignments, where in steps:
        if assignments is None:
            row_count = mother.delete(array_name, where=where)
            statement = "DELETE FROM events"
        else:
            row_count = mother.update(array_name, assignments, where=where)
            statement = f"UPDATE events SET {', '.join(map(' = '.join, assignments.items()))}"

        assert (row_count,) == oracle.execute(f"{statement} WHERE {where}").fetchone()
        expected = oracle.sql("FROM events ORDER BY event_id").to_arrow_table().cast(table.schema)
        assert mother.read(array_name).read_all().equals(expected), statement
        assert mother.describe(array_name).row_count == expected.num_rows


def test_update_keeps_every_column_type(mother, array_name):
    noon = datetime(2026, 1, 2, 12, tzinfo=UTC)
    cases = [
        (pa.uint64(), 1, "18446744073709551615", 2**64 - 1),
        (pa.int8(), 1, "2.6", 3),
        (pa.float32(), 1.0, "1 / 2", 0.5),
        (pa.decimal32(5, 2), Decimal(1), "1.005", Decimal("1.01")),
        (pa.decimal256(50, 2), Decimal(1), "7", Decimal(7)),
        (pa.large_string(), "a", "'b'", "b"),
        (pa.string_view(), "a", "'b'", "b"),
        (pa.dictionary(pa.int8(), pa.string()), "a", "'b'", "b"),
        (pa.binary(), b"a", r"'\xFF'", b"\xff"),
        (pa.date64(), date(2020, 1, 1), "'2026-01-02'", noon.date()),
        (pa.timestamp("s", "UTC"), noon.replace(year=2020), "'2026-01-02 12:00'", noon),
        (pa.bool_(), True, "NULL", None),
    ]
    columns = {f"c{index}": case for index, case in enumerate(cases)}
    arrays = {
        name: pa.array([old] * 2, data_type) for name, (data_type, old, *_) in columns.items()
    }
    table = pa.table({"id": [0, 1], **arrays})
    mother.write(array_name, table)

    mother.update(array_name, {name: case[2] for name, case in columns.items()}, where="id = 1")

    expected = {"id": [0, 1]} | {name: [old, new] for name, (_, old, _, new) in columns.items()}
    actual = mother.read(array_name).read_all()
    assert actual.schema == table.schema
    assert actual.to_pydict() == expected
    assert mother.query(f"SELECT * FROM {array_name}").to_pydict() == expected


def test_update_that_outgrows_an_extent(mother, array_name):
    table = pa.table({"id": range(3000), "text": [""] * 3000})
    mother.write_shards(array_name, [table, *[table.slice(0, 0)] * (NODE_COUNT - 1)])
    suffix = "x" * 10_000

    mother.update(array_name, {"text": f"id || '{suffix}'"})

    actual = mother.read(array_name).read_all()["text"].to_pylist()
    assert actual == [f"{index}{suffix}" for index in range(3000)]
    mother.drop(array_name)


def test_failed_update_changes_nothing(mother, array_name):
    expected = write_counters(mother, array_name)
    for assignments, message in [
        ({"counter": "id * 700"}, "column 'counter'.*not in range"),
        ({"counter": "nullif(id, 49)"}, "NULL to non-nullable 'counter'"),
        ({"counter": "'a'"}, "column 'counter': type mismatch"),
        ({"countr": "1"}, "did you mean 'counter'"),
        ({"counter": "1", "COUNTER": "2"}, "duplicate columns"),
        ({"counter": "1 +"}, "syntax error"),
        ({"counter": 1}, "must be SQL text"),
        ({}, "at least one column"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            mother.update(array_name, assignments)
    with pytest.raises(InvalidRequestError, match="where must be SQL text"):
        mother.delete(array_name, where=None)
    with pytest.raises(ArrayNotFoundError):
        mother.delete(f"{array_name}_absent", where="true")

    assert mother.read(array_name).read_all().equals(expected)


def test_repeated_request_is_applied_once(mother, array_name):
    write_counters(mother, array_name)
    session = mother._session
    mutation = messages.Mutation(None, (("counter", "counter + 1"),))
    request = messages.MutateRequest(array_name, session.open_intent(array_name), mutation)

    with ThreadPoolExecutor(3) as pool:
        receipts = list(pool.map(session.commit_intent, [messages.UPDATE] * 6, [request] * 6))

    assert len(set(receipts)) == 1
    assert mother.read(array_name).read_all()["counter"].to_pylist() == [1] * 50


def test_concurrent_writers_lose_no_update_and_queries_see_one_version(
    platform, mother, array_name
):
    schema = write_counters(mother, array_name).schema
    updater_count, update_count = 4, 6
    is_finished = threading.Event()

    def increment_counters():
        client = platform.connect("mother")
        for _ in range(update_count):
            assert client.update(array_name, {"counter": "counter + 1"}, where="id < 50") == 50

    def append_and_delete_rows():
        kept_ids = []
        while not is_finished.is_set():
            kept_ids.append(100 + len(kept_ids))
            rows = pa.table({"id": [kept_ids[-1], 99], "counter": [0, 0]}, schema)
            mother.write(array_name, rows, mode="append")
            assert mother.delete(array_name, where="id = 99") == 1
        return kept_ids

    def check_snapshots():
        sql = f"SELECT count(*) AS n FROM {array_name} WHERE id < 50 GROUP BY counter"
        while not is_finished.is_set():
            assert mother.query(sql)["n"].to_pylist() == [50]

    with ThreadPoolExecutor(updater_count + 2) as pool:
        appender, checker = pool.submit(append_and_delete_rows), pool.submit(check_snapshots)
        try:
            for updater in [pool.submit(increment_counters) for _ in range(updater_count)]:
                updater.result()
        finally:
            is_finished.set()
        checker.result()

    actual = mother.read(array_name).read_all()
    assert actual["id"].to_pylist() == [*range(50), *appender.result()]
    assert actual["counter"].to_pylist()[:50] == [updater_count * update_count] * 50
