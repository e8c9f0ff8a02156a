"""Queries through a real client, with DuckDB as the oracle."""

import math
import random
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from shardwire import ArrayNotFoundError, InvalidRequestError
from shardwire.sample_data import generate_events

ARRAY = "query_events"
# Covers an empty shard, a single row, and a shard of several extents.
SHARD_ROW_COUNTS = (3000, 0, 1, 140_000, 5000)


@pytest.fixture(scope="module")
def oracle(mother):
    offsets = np.cumsum([0, *SHARD_ROW_COUNTS])
    table = pa.table(generate_events(7, 0, int(offsets[-1])))
    table = table.append_column("price", table["value"].cast(pa.decimal128(9, 2)))
    mother.write_shards(ARRAY, list(map(table.slice, offsets, SHARD_ROW_COUNTS)))
    connection = duckdb.connect(config={"threads": 1})
    connection.execute("SET TimeZone = 'UTC'")
    connection.from_arrow(table).create(ARRAY)
    yield connection
    mother.drop(ARRAY)


def assert_matches_oracle(client, oracle, sql):
    actual, expected = client.query(sql), oracle.sql(sql).to_arrow_table()
    assert actual.shape == expected.shape, sql
    for actual_column, expected_column in zip(actual.columns, expected.columns, strict=True):
        if actual_column.equals(expected_column):
            continue
        expected_values = expected_column.to_pylist()
        if pa.types.is_floating(expected_column.type):
            expected_values = pytest.approx(expected_values, rel=1e-9, abs=1e-9)
        assert actual_column.to_pylist() == expected_values, sql


@pytest.mark.parametrize(
    "template",
    [
        "SELECT * FROM {}",
        "SELECT * FROM {} LIMIT 10 OFFSET 2995;",
        "SELECT * FROM {} LIMIT 0",
        "SELECT event_id FROM {} OFFSET 147990",
        "SELECT * FROM {} WHERE event_id < 0",
        "select EVENT_ID, Value * 2, 'a', NULL from {} where Is_Alarm limit 200",
        "SELECT e.*, e.site FROM {} AS e WHERE e.event_id BETWEEN 2990 AND 3010",
        "SELECT channel + 1 AS next, next * 2 FROM {} WHERE next = 5",
        "SELECT * FROM {} ORDER BY value DESC, event_id LIMIT 20 OFFSET 3",
        "SELECT event_id FROM {} ORDER BY channel, raw_signal DESC LIMIT 20",
        "SELECT event_id FROM {} ORDER BY value NULLS FIRST, 1 DESC LIMIT 20",
        "SELECT event_id FROM {} ORDER BY event_time DESC, event_id LIMIT 5",
        "SELECT message FROM {} ORDER BY message DESC LIMIT 5",
        "SELECT -channel AS channel FROM {} ORDER BY channel LIMIT 3",
        "SELECT count(*) FROM {}",
        pytest.param(f"SELECT max(value), count(*) FROM {{}} -- {'long' * 2000}", id="batched"),
        "SELECT count(*) + 1, count(1), count(message), count(NULL) FROM {} WHERE channel < 75",
        "SELECT count(*), sum(value), min(site), count(DISTINCT site) FROM {} WHERE channel < 0",
        "SELECT site, count(*) FROM {} WHERE channel < 0 GROUP BY site",
        "SELECT 1 FROM {} HAVING count(*) > 5",
        "SELECT max(event_time) - min(event_time) > INTERVAL 1 SECOND FROM {}",
        "SELECT sum(channel) / count(*), sum(channel) % 7, round(avg(price), 3) FROM {}",
        "SELECT count(DISTINCT event_id), count(DISTINCT message), count(DISTINCT value) FROM {}",
        "SELECT sum(site LIKE 'lab%'), sum(site LIKE 'LAB%') FROM {}",
        "SELECT event_id, max(message) FROM {} GROUP BY event_id ORDER BY event_id",
        "SELECT date_trunc('second', event_time) AS t, count(*) FROM {} GROUP BY t ORDER BY t",
        "SELECT (channel % 3) + 1, avg(value) FROM {} GROUP BY Channel % 3 ORDER BY 1",
        "SELECT is_alarm, 'a', count(*) FROM {} GROUP BY ALL ORDER BY 1",
        "SELECT site, sum(channel) AS channel FROM {} GROUP BY 1 HAVING channel > 1e5 ORDER BY 1",
        "SELECT site FROM {} GROUP BY site ORDER BY count(*) DESC, site LIMIT 7",
        "SELECT DISTINCT is_alarm, channel % 4 FROM {} ORDER BY 1, 2",
        "SELECT DISTINCT count(*) AS n FROM {} GROUP BY channel ORDER BY n",
    ],
)
def test_query_matches_duckdb(mother, oracle, template):
    assert_matches_oracle(mother, oracle, template.format(ARRAY))


@pytest.mark.parametrize("seed", range(3))
def test_random_aggregations_match_duckdb(mother, oracle, seed):
    rng = random.Random(seed)
    numbers = ["event_id", "channel", "value", "raw_signal", "price", "price * channel"]
    values = [*numbers, "site", "message", "event_time", "is_alarm"]
    key_choices = ["is_alarm", "channel % 5", "floor(value / 300)", "substring(message, 1, 2)"]
    aggregate_choices = [
        "count(*)",
        *(f"{name}({argument})" for name in ("sum", "avg") for argument in numbers),
        *(f"{name}({argument})" for name in ("min", "max", "count") for argument in values),
        *(f"count(DISTINCT {argument})" for argument in values),
    ]
    for _ in range(25):
        keys = ", ".join(rng.sample(key_choices, rng.randrange(3)))
        aggregates = ", ".join(rng.sample(aggregate_choices, rng.randrange(1, 5)))
        start = rng.choice([0, 3000, 3001, rng.randrange(150_000)])
        where = rng.choice(
            ["is_alarm", "value > 900", f"event_id BETWEEN {start} AND {start + 900}"]
        )
        sql = f"SELECT {aggregates} FROM {ARRAY} WHERE {where}"
        if keys:
            sql = (
                f"SELECT {keys}, {aggregates} FROM {ARRAY} WHERE {where} GROUP BY {keys} "
                f"HAVING count(*) > {rng.randrange(20)} ORDER BY {keys} DESC LIMIT 30"
            )
        assert_matches_oracle(mother, oracle, sql)


@pytest.mark.parametrize(
    ("template", "message"),
    [
        ("SELECT * FROM {0} a JOIN {0} b USING (event_id)", "JOIN is not supported"),
        ("WITH t AS (SELECT 1) SELECT * FROM {}", "WITH is not supported"),
        ("SELECT site FROM {0} UNION SELECT site FROM {0}", "UNION is not supported"),
        ("SELECT * FROM (SELECT * FROM {})", "subquery is not supported"),
        ("SELECT sum(value) OVER () FROM {}", "window function"),
        ("SELECT median(value) FROM {}", "function median is not supported"),
        ("SELECT sum(DISTINCT value) FROM {}", "DISTINCT is not supported"),
        ("SELECT count(*) FILTER (WHERE is_alarm) FROM {}", "FILTER is not supported"),
        ("SELECT site FROM {} GROUP BY ROLLUP (site)", "ROLLUP is not supported"),
        ("SELECT DISTINCT ON (site) site FROM {}", "ON is not supported"),
        ("SELECT * EXCLUDE (site) FROM {}", "EXCLUDE is not supported"),
        ("SELECT * FROM {} USING SAMPLE 5", "SAMPLE is not supported"),
        ("SELECT * FROM {} LIMIT 5 PERCENT", "PERCENT is not supported"),
        ("SELECT * FROM {} LIMIT -1", "non-negative integer"),
        ("DELETE FROM {}", "DELETE is not supported"),
        ("SELECT 1 FROM {0}; DROP TABLE {0}", "2 statements"),
        ("SELECT 1", "FROM with an array name"),
        ("SELECT site FROM {} WHERE", "syntax error"),
        ("SELECT stie FROM {}", "unknown column 'stie'; did you mean 'site'"),
        ("SELECT other.site FROM {}", "unknown qualifier"),
        ("SELECT site, count(*) FROM {}", "must be in GROUP BY.*`site`"),
        ("SELECT sum(site) FROM {}", "expected a number, got string"),
        ("SELECT sum(count(*)) FROM {}", "aggregate function is not allowed"),
        ("SELECT site FROM {} ORDER BY 2", "position 2 is outside"),
        ("SELECT DISTINCT site FROM {} ORDER BY value", "must be in the SELECT DISTINCT list"),
        ("SELECT max(event_id * 9223372036854775807) FROM {}", "overflow"),
    ],
)
def test_invalid_query_is_refused_by_name(mother, oracle, template, message):
    with pytest.raises(InvalidRequestError, match=message):
        mother.query(template.format(ARRAY))


def test_query_cannot_read_or_write_files(mother, oracle, tmp_path):
    source, target = tmp_path / "source.csv", tmp_path / "target.csv"
    source.write_text("a\n1\n")
    for sql in [
        f"SELECT * FROM read_csv('{source}')",
        f"SELECT * FROM '{source}'",
        f"SELECT read_text('{source}') FROM {ARRAY}",
        f"COPY {ARRAY} TO '{target}'",
    ]:
        with pytest.raises(InvalidRequestError):
            mother.query(sql)
    assert not target.exists()


def test_unknown_array_names_the_nearest(mother, oracle):
    with pytest.raises(ArrayNotFoundError, match=f"did you mean '{ARRAY}'"):
        mother.query(f"SELECT count(*) FROM {ARRAY}s")


def test_result_names_and_types(mother, oracle):
    result = mother.query(f"SELECT SITE, count(*), sum(channel) AS Total FROM {ARRAY} GROUP BY 1")

    assert result.schema == pa.schema(
        {"site": pa.string(), "count(*)": pa.int64(), "Total": pa.int64()}
    )


def test_query_past_its_time_limit_fails(mother, oracle):
    with pytest.raises(InvalidRequestError, match="time limit"):
        mother.query(f"SELECT count(DISTINCT upper(message)) FROM {ARRAY}", timeout=1e-6)


def test_long_scan_keeps_row_order_across_threads(mother, array_name):
    ids = np.arange(1_500_000)
    table = pa.table({"id": ids})
    mother.write_shards(array_name, [table, *[table.slice(0, 0)] * 4])
    where = "CAST(id AS VARCHAR) LIKE '%777'"

    first_rows = mother.query(f"SELECT id FROM {array_name} WHERE {where} LIMIT 1000")
    deleted_count = mother.delete(array_name, where=where)

    assert first_rows["id"].to_pylist() == ids[777::1000][:1000].tolist()
    assert deleted_count == 1500
    assert np.array_equal(mother.read(array_name).read_all()["id"], ids[ids % 1000 != 777])
    mother.drop(array_name)


def test_cached_shard_statistics_skip_no_matching_row(mother, array_name):
    shards = [[1.0, 2.0], [None], [math.nan], [5.0, math.nan], [5.0, None]]
    mother.write_shards(array_name, [pa.table({"x": pa.array(x, pa.float64())}) for x in shards])
    expected_counts = {"x = 5": 2, "x <> 5": 4, "NOT x < 9": 2, "x IS NULL": 2, "x > 9": 0}

    def count_rows(where):
        return mother.query(f"SELECT x FROM {array_name} WHERE {where}").num_rows

    assert {where: count_rows(where) for where in expected_counts} == expected_counts
    mother.update(array_name, {"x": "10"}, where="x = 1")
    assert count_rows("x > 9") == 1


def test_sums_do_not_overflow(mother, array_name):
    row = {"signed": 2**63 - 1, "unsigned": 2**64 - 1, "wide": Decimal(10**38 - 1)}
    schema = pa.schema({"signed": pa.int64(), "unsigned": pa.uint64(), "wide": pa.decimal128(38)})
    mother.write_shards(array_name, [pa.Table.from_pylist([row] * 3, schema)] * 5)

    result = mother.query(f"SELECT sum(signed), sum(unsigned), sum(wide) FROM {array_name}")

    assert [int(column[0].as_py()) for column in result] == [
        15 * int(value) for value in row.values()
    ]


def test_nan_and_negative_zero_in_aggregates(mother, array_name):
    values = [math.nan, -0.0, -math.nan, 0.0, 2.0]
    mother.write_shards(array_name, [pa.table({"x": [value]}) for value in values])

    totals = mother.query(f"SELECT min(x), max(x), count(DISTINCT x) FROM {array_name}")
    groups = mother.query(f"SELECT count(*) AS n FROM {array_name} GROUP BY x ORDER BY x")

    assert [column[0].as_py() for column in totals] == [0.0, 2.0, 3]
    assert groups["n"].to_pylist() == [2, 1, 2]
