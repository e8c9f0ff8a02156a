"""BL3: DuckDB prints function names that are also keywords in quotes."""

from datetime import datetime

import pyarrow as pa

TIME_FUNCTIONS = ["year", "quarter", "month", "week", "day", "hour", "minute", "second"]


def test_quoted_function_equals_the_unquoted_one(lab, array_name):
    lab.write(
        array_name, pa.table({"t": [datetime(2026, 5, 6, 7, 8, 9)], "s": [" abc "], "x": [4]})
    )
    calls = [(name, "t") for name in TIME_FUNCTIONS] + [
        ("substring", "s, 2, 2"),
        ("trim", "s"),
        ("nullif", "x, 4"),
        ("coalesce", "NULL, x"),
        ("sum", "x"),
        ("count", "*"),
    ]
    for name, arguments in calls:
        quoted = lab.query(f'SELECT "{name}"({arguments}) AS y FROM {array_name}')
        assert quoted == lab.query(f"SELECT {name}({arguments}) AS y FROM {array_name}"), name
    assert len(lab.read(array_name, where='("year"("t") = 2026)').read_all()) == 1
