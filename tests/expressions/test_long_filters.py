import gc
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import encode_batch
from shardwire.errors import InvalidRequestError
from shardwire.expressions import compile_filter
from shardwire.expressions.conditions import HasKey
from shardwire.expressions.parsing import parse_sql
from shardwire.limits import MAX_FILTER_LENGTH
from tests.expressions.test_filter_kernels import select_batch

NUMBERS = ", ".join(map(str, range(100, 120)))
STRINGS = ", ".join(f"'2000-01-{day}'" for day in range(10, 30))


def select_rows(where, **columns):
    batch = pa.record_batch(columns)
    return select_batch(compile_filter(where, batch.schema), [encode_batch(batch)])


@pytest.mark.parametrize(
    ("where", "values", "expected"),
    [
        (f"x IN ({NUMBERS}, -3, 999)", pa.array([-3, 3, 110, None], pa.int8()), [0, 2]),
        (f"x not in(\n{NUMBERS} ,\n-3 )", [-3, 3, 110, None], [1]),
        (f"x NOT IN ({NUMBERS}, NULL)", [3, 110], []),
        (f"x IN ({NUMBERS}, 2.0, 3.5, 4e0)", [2, 3, 4], [0, 2]),
        (f"x IN ({NUMBERS} + 1)", [119, 120], [1]),
        (f"x + 1 IN ({NUMBERS})", [99, 119], [0]),
        (f"x IN ({NUMBERS}, 0.1, 0)", pa.array([0.1, 0.2, -0.0], pa.float32()), [0, 2]),
        (f"x IN ({NUMBERS}, 0.1)", [Decimal("0.10"), Decimal("0.11")], [0]),
        (f"x IN ({STRINGS})", [date(2000, 1, 9), date(2000, 1, 10)], [1]),
        (
            f"x IN ({STRINGS}, 'it''s', 'a,b', '', '\\')",
            ["it's", "a", "a,b", "", "\\"],
            [0, 2, 3, 4],
        ),
        (f"x = 'IN ({NUMBERS})'", ["", f"IN ({NUMBERS})"], [1]),
        (f"x = 1 /* x IN ({NUMBERS}) */ OR x IN ({NUMBERS})", [1, 2, 100], [0, 2]),
    ],
)
def test_literal_lists_keep_their_meaning(where, values, expected):
    assert select_rows(where, x=values) == expected


@pytest.mark.parametrize(
    ("where", "message"),
    [
        (f"x IN ({STRINGS})", "type mismatch"),
        (f"(x, x) IN ({NUMBERS})", "TUPLE"),
        (f"x IN (1,\n{NUMBERS})\nAND )", "line 3"),
    ],
)
def test_errors_near_literal_lists(where, message):
    with pytest.raises(InvalidRequestError, match=message):
        select_rows(where, x=[1])


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "NOT ({})",
        "NOT {} AND x < 0",
        "x > 5 AND {} OR y = 'b'",
        "coalesce({}, TRUE)",
        "({}) AND x % 2 = 0",
        "x = 9 -- OR {}",
        "x = 9 /* OR {} OR */",
    ],
)
@pytest.mark.parametrize(
    "term",
    [
        "x = {0}",
        "(x={0} and \"y\" = '{1}')",
        "y = '{1}' AND x = {0}\n",
        "(x = {0}.0 AND y = '{1}')",
    ],
)
def test_runs_of_equalities_match_duckdb(template, term):
    values = [*range(-3, 70), None]
    batch = pa.table({"x": values * 3, "y": [text for text in ("a", "b", None) for _ in values]})
    where = template.format(" OR ".join(term.format(x, "ab"[x % 3 == 0]) for x in range(-2, 60)))
    if "--" in where and "\n" not in where:
        where += "\n OR x = 10"
    rows = batch.append_column("position", pa.array(range(len(batch))))
    relation = duckdb.from_arrow(rows).query(
        "t", f"SELECT position FROM t WHERE {where}\nORDER BY 1"
    )
    assert select_rows(where, **batch.to_pydict()) == [row for (row,) in relation.fetchall()]


def test_long_list_is_one_node_and_compiles_once():
    where, schema = f"x IN {tuple(range(0, 75_000, 3))}", pa.schema({"x": pa.int64()})
    assert len(list(parse_sql(where, "filter", MAX_FILTER_LENGTH).walk())) < 10

    with ThreadPoolExecutor(8) as pool:
        (row_filter,) = set(pool.map(compile_filter, [where] * 8, [schema] * 8))

    blocks = encode_batch(pa.record_batch({"x": np.arange(80_000)}))
    assert select_batch(row_filter, [blocks]) == list(range(0, 75_000, 3))
    assert gc.isenabled()


def test_key_pairs_become_one_lookup():
    where = " OR ".join(f"(x = {3 * index} AND y = {index % 7})" for index in range(5000))
    batch = pa.record_batch({"x": np.arange(20_000), "y": np.arange(20_000) % 7})
    row_filter = compile_filter(where, batch.schema)
    assert len(list(parse_sql(where, "filter", MAX_FILTER_LENGTH).walk())) < 30
    assert isinstance(row_filter.test, HasKey)
    assert select_batch(row_filter, [encode_batch(batch)]) == list(range(0, 15_000, 21))
