"""Literals, aliases and functions mean what they do in DuckDB, or are refused."""

from contextlib import suppress
from datetime import UTC, date, datetime

import duckdb
import pandas as pd
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import list_cases, with_control
from tests.support.rows import read_column

pytestmark = pytest.mark.clusters(lab=3)


@list_cases(
    "day",
    control="date_trunc('day', time AT TIME ZONE 'Asia/Tokyo') AT TIME ZONE 'Asia/Tokyo'",
    third_argument="date_trunc('day', time, 'Asia/Tokyo')",
)
def test_date_trunc_applies_or_refuses_time_zone(client, array_name, day):
    """Q1, Q12: the third argument is PostgreSQL's. Ignoring it deletes other rows."""
    times = [datetime(2026, 1, 1, hour, tzinfo=UTC) for hour in (1, 20)]
    client.write(array_name, {"time": times, "day_in_tokyo": [1, 2]})
    with suppress(shardwire.InvalidRequestError):
        client.delete(array_name, where=f"{day} < '2026-01-02 00:00+09:00'")
    assert 2 in read_column(client, array_name, "day_in_tokyo")


@list_cases(
    ("expression", "expected"),
    control=("CAST(DATE '2026-01-01' AS VARCHAR)", "2026-01-01"),
    offset=("DATE '2026-01-01 23:00:00-05:00'", date(2026, 1, 1)),
    cast=("DATE '2026-01-01'::VARCHAR", "2026-01-01"),
)
def test_typed_literal_equals_that_of_duckdb(client, array_name, expression, expected):
    """Q1: the syntax is DuckDB's."""
    assert duckdb.sql(f"SELECT {expression}").fetchall() == [(expected,)]
    client.write(array_name, {"x": [1]})
    with suppress(shardwire.InvalidRequestError):
        assert client.query(f"SELECT {expression} FROM {array_name}")[0].to_pylist() == [expected]


@list_cases(
    "clause",
    control="WHERE x BETWEEN 1",
    between="WHERE x BETWEEN 1 5",
    empty_item="WHERE x IN (7,,3)",
    case_without_then="WHERE CASE WHEN x = 1 TRUE END",
    extra_argument="WHERE mod(x, 2, 3) = 1",
    two_directions="ORDER BY x ASC DESC",
    clause_order="LIMIT 3 WHERE x > 1",
    empty_group_by="GROUP BY",
)
def test_malformed_sql_is_refused(client, array_name, clause):
    """Q1: unlisted syntax raises InvalidRequestError."""
    client.write(array_name, {"x": [1, 2, 3]})
    with pytest.raises(shardwire.InvalidRequestError):
        client.query(f"SELECT x FROM {array_name} {clause}")


@list_cases("alias", control="value", other_case="Value")
def test_order_by_finds_aggregate_alias_in_another_case(client, array_name, alias):
    """FV5."""
    client.write(array_name, {"site": ["a", "b"], "value": [2, 1]})
    sql = f"SELECT site, sum(value) AS {alias} FROM {array_name} GROUP BY site ORDER BY value"
    assert client.query(sql)["site"].to_pylist() == ["b", "a"]


@list_cases("alias", control="delta", other_case="Delta")
def test_order_by_prefers_unquoted_alias_to_unselected_column(client, array_name, alias):
    """FV5: DuckDB and 0.4.0 return 9."""
    client.write(array_name, {"delta": [-9, 1]})
    sql = f"SELECT abs(delta) AS {alias} FROM {array_name} ORDER BY delta DESC LIMIT 1"
    assert client.query(sql)[0].to_pylist() == [9]


@list_cases("columns", control="g", star="*")
def test_order_by_prefers_alias_to_a_column_of_a_star(client, array_name, columns):
    """FW5."""
    table = pa.table({"g": [1, 2], "delta": [-9, 1]})
    client.write(array_name, table)
    sql = f"SELECT {columns}, abs(delta) AS Delta FROM {array_name} ORDER BY delta DESC LIMIT 1"
    expected = duckdb.connect().register(array_name, table).sql(sql).fetchall()[0][0]
    assert client.query(sql)["g"].to_pylist() == [expected]


@with_control
def test_alias_after_interval_may_be_a_unit_name(client, array_name, has_trigger):
    """XL9 (Q1)."""
    client.write(array_name, {"t": pd.date_range("2026", periods=1)})

    result = client.query(
        f"SELECT t + INTERVAL 1 DAY {'d' if has_trigger else 'x'} FROM {array_name}"
    )

    assert result[0].to_pylist() == [pd.Timestamp("2026-01-02")]
