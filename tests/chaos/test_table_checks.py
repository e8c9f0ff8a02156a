"""The checker accepts the histories of column changes and upserts that some order explains."""

import pytest

import shardwire
from chaos.checker import check_history
from chaos.history import History, Operation, Request, Response
from chaos.table_calls import call_table_command
from chaos.table_model import Run, Table
from shardwire.arrays.messages import MAX_INLINE_ROWS

A, B = ("a", 16), ("b", 16)
FIRST = Table((A,), (Run(2, 0, (5,)),))
REFUSED = {"error_types": ("InvalidRequestError",)}


def build_call(kind, start, argument=None, duration=0.5, **response):
    request = Request(kind, "source", "x_table", table=argument)
    return Operation(
        f"{kind}{start}", "client", request, start, start + duration, Response(**response)
    )


def list_readded_calls(value):
    return [
        build_call("drop_columns", 1, Table((A,))),
        build_call("add_columns", 2, Table((A,))),
        build_call("read", 3, table=Table((A,), (Run(2, 0, (value,)),))),
    ]


def list_upsert_calls(totals, inserted_count):
    runs = (Run(2, 0, (6,)), *[Run(1, 1, (7,))] * inserted_count)
    return [
        build_call("upsert", 1, Table((A,), (Run(1, 1, (7,)), Run(1, 0, (6,)))), totals=totals),
        build_call("read", 2, table=Table((A,), runs)),
    ]


def list_append_calls(append_duration, **response):
    return [
        build_call("append", 1, Table((A,), (Run(1, 9, (1,)),)), append_duration, **response),
        build_call("alter_column", 2, Table((A, ("b", 0)))),
        build_call("read", 4, table=Table((B,), FIRST.runs)),
    ]


def list_widening_calls(append_start):
    rows = Table((A,), (Run(1, 9, (1,)),))
    return [
        build_call("alter_column", 2, Table((A, ("a", 64)))),
        build_call("append", append_start, rows, 2, **REFUSED),
    ]


def list_staged_calls(staged_column, widening_duration):
    """A read sees the widening without the appended row, unless `widening_duration` is long."""
    rows, widened = Table((A,), (Run(1, 9, (1,)),)), Table((("a", 64),), FIRST.runs)
    calls = [
        build_call("append", 1, rows, 5, table=staged_column and Table((staged_column,))),
        build_call("alter_column", 2, Table((A, ("a", 64))), widening_duration),
    ]
    return [*calls, build_call("read", 3, table=widened if widening_duration < 1 else FIRST)]


HISTORIES = {
    "an append commits after its column was widened": (list_staged_calls(A, 0.5), False),
    "an append commits unconverted after a widening": (list_staged_calls(None, 0.5), False),
    "an append commits before a widening": (list_staged_calls(A, 5), True),
    "an append is staged after a widening": (list_staged_calls(("a", 64), 0.5), True),
    "a widening refuses a running append": (list_widening_calls(1), True),
    "an append of a narrower type is refused": (list_widening_calls(5), False),
    "a column that is added again is null": (list_readded_calls(None), True),
    "a dropped column returns": (list_readded_calls(5), False),
    "an upsert applies once": (list_upsert_calls((2, 1), 1), True),
    "an upsert inserts twice": (list_upsert_calls((2, 1), 2), False),
    "an upsert has the counts of its repetition": (list_upsert_calls((3, 0), 1), False),
    "a rename refuses a running append": (list_append_calls(2, **REFUSED), True),
    "an append is refused without a cause": (list_append_calls(0.5, **REFUSED), False),
    "a rename loses a running append": (list_append_calls(2), False),
}


@pytest.mark.parametrize(("calls", "is_valid"), HISTORIES.values(), ids=HISTORIES)
def test_history_is_valid_only_if_an_order_explains_it(calls, is_valid):
    violations = check_history(History([build_call("create", 0, FIRST), *calls]))
    assert [each.promise for each in violations] == ([] if is_valid else ["P1"])


def test_plain_append_reports_the_types_to_which_it_was_converted():
    with shardwire.LocalPlatform({"source": 1}) as platform:
        client = platform.connect("source")

        def call_command(kind, table):
            return call_table_command(client, Request(kind, "source", "x_table", table=table))

        call_command("create", FIRST)
        for bit_width in (16, 32, 64):
            call_command("alter_column", Table((A, ("a", bit_width))))
            for row_count in (1, 1, MAX_INLINE_ROWS + 1):
                rows = Table((A,), (Run(row_count, 9, (1,)),))
                assert call_command("append", rows).table == Table((("a", bit_width),))
