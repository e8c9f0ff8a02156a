"""Seeded random filters select the same rows as DuckDB."""

import random
from decimal import Decimal
from string import Formatter

import duckdb
import pyarrow as pa
import pytest

from shardwire.encoding import encode_batch
from shardwire.expressions import compile_filter
from tests.expressions.test_filter_kernels import select_batch

SECONDS_AT_2026 = 1_767_225_600
DAYS_AT_2026 = SECONDS_AT_2026 // 86_400
SECOND_OFFSETS = [-86_400 * 40, -1, 0, 1, 3600, 43_200, 86_400]
STRINGS = ["", "a", "ab", "Ab", "b a", " a ", "a%", "a_b", "a\\b", "a\nb", "a.b", "東京", "münchen"]
COLUMNS = {
    "i8": (pa.int8(), [-128, -3, -1, 0, 1, 2, 7, 127]),
    "i32": (pa.int32(), list(range(-9, 10))),
    "i64": (pa.int64(), [-(2**63), -1, 0, 2, 2**53, 2**53 + 1, 2**63 - 1]),
    "u16": (pa.uint16(), [0, 1, 2, 100, 65_535]),
    "u64": (pa.uint64(), [0, 1, 2, 2**63 - 1, 2**63, 2**64 - 1]),
    "f32": (pa.float32(), [-1.5, -0.0, 0.1, 0.5, 2.0, 7.25]),
    "f64": (pa.float64(), [-2.5, -0.0, 0.0, 0.1, 0.5, 1.0, 2.0, 99.99]),
    "price": (pa.decimal128(9, 2), [Decimal(text) for text in ("-1.5", "0", "0.1", "2", "99.99")]),
    "flag": (pa.bool_(), [False, True]),
    "name": (pa.string(), STRINGS),
    "label": (pa.large_string(), STRINGS),
    "data": (pa.binary(), [b"", b"a", b"\xff"]),
    "on_day": (pa.date32(), [DAYS_AT_2026 + offset for offset in (-40, -1, 0, 1, 2)]),
    "at_s": (pa.timestamp("s"), [SECONDS_AT_2026 + offset for offset in SECOND_OFFSETS]),
    "at_us": (
        pa.timestamp("us", "UTC"),
        [(SECONDS_AT_2026 + offset) * 10**6 + tick for offset in SECOND_OFFSETS for tick in (0, 1)],
    ),
}
# Each symbol has its terminal productions, then its recursive ones, separated by " | ".
GRAMMAR = {
    "op": ("= | <> | < | <= | > | >=", ""),
    "not": (" | NOT", ""),
    "constant": ("0 | 1 | 2 | -1 | 7 | 100 | -128 | 300 | 0.1 | 0.5 | -1.5 | 99.99 | 2.0", ""),
    "constants": (f"{{constant}}, {{constant}} | {{constant}}, NULL | {'{constant}, ' * 9}0", ""),
    "exact": ("i8 | i64 | u16 | u64 | price | 9007199254740993 | 9223372036854775808 | -1", ""),
    "integer": (
        "i32 | i32 | CAST(i8 AS BIGINT) | 2 | -3 | length(name) | CAST(price AS INTEGER)",
        "({integer} + {integer}) | ({integer} - {integer}) | ({integer} * i32) | ({integer} % 3)"
        " | ({integer} // 2) | abs({integer}) | (- ({integer})) | coalesce({integer}, {integer})"
        " | nullif({integer}, {integer}) | hour({time}) | extract(month FROM {time})"
        " | CASE WHEN {boolean} THEN {integer} WHEN {boolean} THEN 1 ELSE {integer} END"
        " | CASE {integer} WHEN 1 THEN 5 WHEN 2 THEN i32 END | (on_day - DATE '2026-01-01')",
    ),
    "decimal": (
        "price | price | 0.25 | -1.5",
        "({decimal} + {decimal}) | ({decimal} - {integer}) | ({decimal} * 1.5) | (price % 0.3)"
        " | round({decimal}, 1) | floor({decimal}) | ceil({decimal}) | coalesce(price, {integer})",
    ),
    "float": (
        "f64 | CAST(f32 AS DOUBLE) | 5e-1",
        "({float} + {float}) | ({float} * {integer}) | ({integer} / 4) | ({float} - price)"
        " | round({float}) | floor({float}) | ({float} % 2) | sqrt(abs({float}))",
    ),
    "number": ("{integer} | {decimal} | {float}", ""),
    "text": ("'' | 'a' | 'ab' | 'b' | '東京' | 'a%'", ""),
    "pattern": (r"'a%' | '%b' | '%a%' | '%' | '' | '_' | 'a_b' | '__' | 'a\b' | 'a.%' | 'a%b'", ""),
    "string": (
        "name | label | name | {text}",
        "lower({string}) | upper({string}) | trim({string}) | ({string} || {string})"
        " | substring({string}, 2, 1) | coalesce({string}, {text}) | CAST({integer} AS VARCHAR)",
    ),
    "time": (
        "at_s | at_us | on_day | DATE '2026-01-02' | TIMESTAMP '2026-01-01 00:00:00.000001'"
        " | TIMESTAMPTZ '2026-01-01 03:00:00+02:00'",
        "({time} + INTERVAL 12 HOUR) | ({time} - INTERVAL '1 day') | date_trunc('day', {time})"
        " | date_trunc('week', {time}) | (on_day + i32) | CAST({time} AS DATE)",
    ),
    "boolean": (
        "flag | ({exact} {op} {exact}) | ({exact} {op} {constant}) | ({constant} {op} f32)"
        " | ({number} {op} {number}) | ({number} {op} {constant}) | ({string} {op} {string})"
        " | ({time} {op} {time}) | (at_us {op} '2026-01-01 12:00:00') | (data {op} 'a')"
        " | ({number} {not} IN ({constants})) | ({exact} {not} IN ({constants}))"
        " | ({string} {not} IN ({text}, {text}, {string})) | ({string} {not} LIKE {pattern})"
        " | ({string} ILIKE {pattern}) | ({string} {not} LIKE 'a!%' ESCAPE '!')"
        " | ({number} {not} BETWEEN {constant} AND {number}) | ({exact} IS {not} NULL)"
        " | ({integer} IS {not} DISTINCT FROM {integer}) | starts_with({string}, {text})"
        " | ends_with({string}, {text}) | contains({string}, {text}) | (i32 = NULL)",
        "({boolean} AND {boolean}) | ({boolean} OR {boolean}) | (NOT {boolean})"
        " | ({boolean} AND {boolean} OR {boolean}) | ({boolean} IS {not} NULL)"
        " | ({boolean} IS {not} TRUE) | ({boolean} IS FALSE) | ({boolean} {op} flag)",
    ),
}


def generate_sql(rng, symbol, depth):
    terminal, recursive = GRAMMAR[symbol]
    is_recursive = recursive and depth > 0 and rng.random() < 0.6
    production = rng.choice((recursive if is_recursive else terminal).split(" | "))
    return "".join(
        text + (generate_sql(rng, child, depth - bool(is_recursive)) if child else "")
        for text, child, _, _ in Formatter().parse(production)
    )


def generate_batch(rng, start_row, row_count):
    """Draw each column from a few values, so that statistics decide many blocks."""
    columns = {"row_index": pa.array(range(start_row, start_row + row_count))}
    for name, (data_type, values) in COLUMNS.items():
        candidates = rng.choices([*values, None], k=rng.choice([1, 2, 20]))
        columns[name] = pa.array(rng.choices(candidates, k=row_count), data_type)
    return pa.record_batch(columns)


@pytest.mark.parametrize("seed", range(6))
def test_random_filters_match_duckdb(seed):
    rng = random.Random(seed)
    row_count = 301
    batches = [generate_batch(rng, index * row_count, row_count) for index in range(8)]
    extents = list(map(encode_batch, batches))
    oracle = duckdb.connect(config={"threads": 1})
    oracle.execute("SET TimeZone = 'UTC'")
    oracle.from_arrow(pa.Table.from_batches(batches)).create("rows")

    for _ in range(250):
        where = generate_sql(rng, "boolean", depth=3)
        row_filter = compile_filter(where, batches[0].schema)
        actual = select_batch(row_filter, extents)

        expected = oracle.sql(f"SELECT row_index FROM rows WHERE {where} ORDER BY 1").fetchall()
        assert actual == [row for (row,) in expected], where
