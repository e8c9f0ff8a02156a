import math
import operator
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import encode_batch
from shardwire.errors import InvalidRequestError
from shardwire.expressions import compile_filter, resolve_columns
from shardwire.expressions.literals import build_physical_array
from shardwire.expressions.masks import find_true_rows
from shardwire.limits import MAX_FILTER_DEPTH, MAX_FILTER_LENGTH
from tests.expressions.test_filter_kernels import select_batch

OPERATORS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
SCHEMA = pa.schema(
    {"value": pa.float64(), "site": pa.string(), "is_alarm": pa.bool_(), "time": pa.timestamp("us")}
)


def select_rows(where, values):
    batch = pa.record_batch({"x": values})
    return select_batch(compile_filter(where, batch.schema), [encode_batch(batch)])


@pytest.mark.parametrize(
    ("where", "values", "expected"),
    [
        ("x = 9007199254740993", pa.array([2**53, 2**53 + 1]), [1]),
        ("x > 9007199254740992.5", pa.array([2**53, 2**53 + 1]), [1]),
        ("x > 9007199254740992e0", pa.array([2**53, 2**53 + 1]), [1]),
        ("x = -9223372036854775808", pa.array([-(2**63), 0]), [0]),
        ("x = 18446744073709551615", pa.array([2**64 - 2, 2**64 - 1], pa.uint64()), [1]),
        ("x > -1", pa.array([0, None, 2**64 - 1], pa.uint64()), [0, 2]),
        ("x < 1000", pa.array([-128, 127], pa.int8()), [0, 1]),
        ("x + x > 200", pa.array([100, 127], pa.int8()), [1]),
        ("x / 2 = 0.5", pa.array([0, 1]), [1]),
        ("x % 0 IS NULL", pa.array([0, 1]), [0, 1]),
        ("x = 0.1", pa.array([0.1, 0.2], pa.float32()), [0]),
        ("x * 3 = 0.3", pa.array([Decimal("0.1"), Decimal("0.2")], pa.decimal32(5, 2)), [0]),
        ("x * x > 2", pa.array([Decimal(1), Decimal(2)], pa.decimal128(38, 10)), [1]),
        ("x > 5", build_physical_array([-3, 12], pa.decimal128(5, -2)), [1]),
        ("x <> 1200", build_physical_array([-3, 12], pa.decimal256(50, -2)), [0]),
        (f"x > {10**60}", pa.array([10**60, 10**60 + 1], pa.decimal256(76, 0)), [1]),
        ("x = '1970-01-01 00:00:00.000000001'", pa.array([0, 1], pa.timestamp("ns")), [1]),
        ("x < TIMESTAMP '1970-01-01 00:00:00.000000001'", pa.array([0, 1], pa.timestamp("s")), [0]),
        ("x < DATE '9999-12-31'", pa.array([0, 2**63 - 1], pa.timestamp("ns")), [0, 1]),
        ("x = '1970-01-01T02:00:01+02:00'", pa.array([0, 1], pa.timestamp("s", "Asia/Tokyo")), [1]),
        ("x >= '2026-01-01 00:00:01'", pa.array([date(2026, 1, 1), date(2026, 1, 2)]), [1]),
        ("x = '2026-01-02'", pa.array([date(2026, 1, 1), date(2026, 1, 2)], pa.date64()), [1]),
        (r"x = '\xFF\x00'", pa.array([b"\xff", b"\xff\x00"], pa.large_binary()), [1]),
        ("x LIKE 'a%'", pa.array(["ab", None, "b"], pa.string_view()), [0]),
        ("x NOT IN ('a', 'c')", pa.array(["a", None, "b"]).dictionary_encode(), [2]),
        ("x IN (0, 1, 2, 3, 4, 5, 6, 7, 8)", pa.array([-0.0, math.nan, 9.0]), [0]),
        ("CASE WHEN x < 9 THEN x * 2 END = 2", pa.array([1, 2**63 - 1]), [0]),
        ("X between 1 AnD 2", pa.array([0, 1, 2, 3]), [1, 2]),
    ],
)
def test_boundary_values(where, values, expected):
    assert select_rows(where, values) == expected


@pytest.mark.parametrize("symbol", OPERATORS)
@pytest.mark.parametrize(
    "types",
    [
        (pa.decimal128(5, -2), pa.decimal128(5, -2)),
        (pa.decimal32(5, -2), pa.decimal64(5, -3)),
        (pa.decimal128(5, -1), pa.decimal128(5, 1)),
        (pa.decimal256(76, -80), pa.decimal128(38, -81)),
    ],
    ids=str,
)
def test_decimal_columns_with_negative_scales_compare_exactly(symbol, types):
    rows = [(10, 1), (1, 100), (7, 7), (-30, -3), (500, 5)]
    columns = map(build_physical_array, zip(*rows, strict=True), types)
    batch = pa.record_batch(list(columns), names=["x", "y"])
    units = [Decimal(10) ** -data_type.scale for data_type in types]
    expected = [
        index for index, (x, y) in enumerate(rows) if OPERATORS[symbol](x * units[0], y * units[1])
    ]

    row_filter = compile_filter(f"x {symbol} y", batch.schema)

    assert select_batch(row_filter, [encode_batch(batch)]) == expected


@pytest.mark.parametrize("symbol", OPERATORS)
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    "values", [[math.nan], [1, math.nan], [-math.inf, -0.0, math.nan, math.inf]]
)
def test_nan_follows_ieee_754(symbol, dtype, values):
    values = np.array(values, dtype)
    for constant in (0.0, 1.0, 1e300, math.inf, math.nan):
        mask = OPERATORS[symbol](values.astype(np.float64), constant)
        where = f"x {symbol} CAST('{constant}' AS DOUBLE)"
        assert select_rows(where, pa.array(values)) == np.flatnonzero(mask).tolist()
        assert select_rows(f"NOT {where}", pa.array(values)) == np.flatnonzero(~mask).tolist()


@pytest.mark.parametrize(
    ("where", "expected_count"),
    [
        ("x > 199", 0),
        ("x BETWEEN 100 AND 199", 100),
        ("x < 0 OR NOT x < 500", 0),
        ("x = 150 OR x IS NOT NULL", 100),
        ("x % 7 = 0 AND x IS NULL", 0),
        ("x IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 200)", 0),
    ],
)
def test_statistics_decide_blocks_without_decoding(monkeypatch, where, expected_count):
    monkeypatch.delattr("shardwire.expressions.filters.BlockRows")
    assert len(select_rows(where, pa.array(range(100, 200)))) == expected_count


@pytest.mark.parametrize(
    ("where", "message"),
    [
        ("valeu > 1", "unknown column 'valeu'; did you mean 'value'"),
        ('site = "JFK"', "unknown column 'JFK'; a string literal needs single quotes"),
        ("(value > 1) & is_alarm", "operator & .use AND"),
        ("site > 5", "cannot compare string with int64, in `site > 5`"),
        ("value IN (1, 'a')", "cannot compare double with string"),
        ("value + 1", "expected a boolean, got double"),
        ("is_alarm + 1 > 0", "expected a number, got bool"),
        ("value LIKE 'a'", "expected a string, got double"),
        ("time > '2026-02-30'", "invalid date or timestamp '2026-02-30'"),
        ("time > 5", "cannot compare timestamp"),
        ("time > time - INTERVAL 1 CENTURY", "an interval needs"),
        ("value >", "syntax error near '>' at line 1"),
        ("site = 'a", "syntax error"),
        ("", "0 statements"),
        ("is_alarm; DROP TABLE events", "2 statements"),
        ("random() < 0.5", "function random is not supported"),
        ("getenv('HOME') = site", "function getenv is not supported"),
        ("value IN (SELECT 1)", "subquery is not supported"),
        ("sum(value) > 1", "aggregate function is not allowed"),
        ("site[1] = 'a'", "expected a list"),
        ("site = ['a']", "list and struct literals are not supported"),
        ("trim(LEADING 'a' FROM site) = ''", "'a' is not supported at line 1"),
        ("x" * (MAX_FILTER_LENGTH + 1), "filter length"),
        ("(" * 5000 + "is_alarm" + ")" * 5000, "depth"),
        ("NOT " * 5000 + "is_alarm", "depth"),
        ("value" + " + 1" * 5000 + " > 0", "depth"),
        ("date(" * 60 + "1" + ")" * 60, "date"),
    ],
    ids=lambda text: text[:32],
)
def test_invalid_filter_names_the_cause(where, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_filter(where, SCHEMA)


def test_overflow_is_an_error():
    with pytest.raises(InvalidRequestError, match="overflow"):
        select_rows("x + 1 > 0", pa.array([2**63 - 1]))
    for value in (2.0**63, math.nan):
        with pytest.raises(InvalidRequestError, match="int64"):
            select_rows("CAST(x AS BIGINT) > 0", pa.array([value]))


def test_large_filters_within_the_limits_are_accepted():
    values = pa.array([-1, 5, 100_000])
    nested_between = "x = 5"
    for _ in range(MAX_FILTER_DEPTH - 2):
        nested_between = f"({nested_between}) BETWEEN true AND true"

    assert select_rows(nested_between, values) == [1]
    assert select_rows("(" * MAX_FILTER_DEPTH + "x = 5" + ")" * MAX_FILTER_DEPTH, values) == [1]
    assert select_rows(" OR ".join(f"x = {value}" for value in range(2000)), values) == [1]
    assert select_rows(f"x IN {tuple(range(10_000))}", values) == [1]


def test_columns_match_in_any_case_where_unambiguous():
    schema = pa.schema({"id": pa.int8(), "ID": pa.int8(), "Site": pa.string()})

    assert resolve_columns(schema, ["site", "ID", "id"]) == [2, 1, 0]
    assert resolve_columns(schema, None) == [0, 1, 2]
    for names, message in [(["Id"], "ambiguous"), (["site", "Site"], "duplicate"), ([], "empty")]:
        with pytest.raises(InvalidRequestError, match=message):
            resolve_columns(schema, names)


@pytest.mark.parametrize("row_count", [0, 1, 7, 8, 9, 1000])
@pytest.mark.parametrize("offset", [0, 3])
def test_find_true_rows_ignores_nulls_and_padding(row_count, offset):
    values, is_null = np.random.default_rng(row_count).random((2, 1100)) < [[0.8], [0.2]]
    mask = pa.array(values, mask=is_null).slice(offset, row_count)

    expected = np.flatnonzero((values & ~is_null)[offset : offset + row_count])
    assert find_true_rows(mask).tolist() == expected.tolist()


@pytest.mark.parametrize("symbol", OPERATORS)
def test_dates_outside_the_nanosecond_range_compare_with_a_timestamp_column(symbol):
    days = [None, -719_162, -1, 0, 2_932_896]
    day_nanoseconds = 86_400 * 10**9
    times = [None, -day_nanoseconds, -1, 0, 1, 2**63 - 1]
    rows = [{"d": day, "t": time} for day in days for time in times]
    schema = pa.schema({"d": pa.date32(), "t": pa.timestamp("ns")})
    blocks = encode_batch(pa.RecordBatch.from_pylist(rows, schema))
    units = {"d": day_nanoseconds, "t": 1}

    for left, right in ("dt", "td"):
        expected = [
            index
            for index, row in enumerate(rows)
            if None not in row.values()
            and OPERATORS[symbol](row[left] * units[left], row[right] * units[right])
        ]
        row_filter = compile_filter(f"{left} {symbol} {right}", schema)
        assert select_batch(row_filter, [blocks]) == expected
