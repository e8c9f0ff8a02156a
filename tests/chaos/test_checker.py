"""The checker accepts permitted histories and names the promise that each other one breaks."""

import math
import random

import pyarrow as pa
import pytest
from msgspec.structs import replace

from chaos import model, tables
from chaos.checker import check_history
from chaos.history import (
    Fault,
    History,
    Operation,
    Request,
    Response,
    TransferStatus,
    Usage,
    append_record,
    load_history,
)
from chaos.model import Selection

OLD, NEW = ((model.generate_batch(random.Random(seed), 8),) for seed in range(2))
PULL = Request("pull", "destination", "slice", source_array="events", stall_timeout=10)
STREAMING = TransferStatus("streaming", source_version="v1", row_count=8)
COMMITTED = replace(STREAMING, state="committed")
CANCELLED = replace(STREAMING, state="cancelled")
FAILED = replace(STREAMING, state="failed", error="no progress")


def build_call(kind, start, end, *, side="source", client="a", written=(), raised=None, **fields):
    request = Request(kind, side, "events" if side == "source" else "slice", contents=written)
    response = Response(error_types=(raised,) if raised else (), **fields)
    return Operation(f"{kind}.{start}", client, replace(request, operand=7), start, end, response)


def build_report(kind, start, status, client="a"):
    request = replace(PULL, kind=kind)
    return Operation(f"{kind}.{start}", client, request, start, start + 1, Response(status=status))


def build_transfer(*, delivered=OLD):
    """The source is replaced between acceptance at time 3 and the commit report at time 21."""
    return [
        CREATE,
        build_report("pull", 2, STREAMING),
        build_call("replace", 4, 5, written=NEW),
        build_report("wait", 20, COMMITTED),
        build_call("read", 22, 23, side="destination", contents=delivered),
        build_report("status", 90, COMMITTED, "final"),
    ]


def build_failure(status=FAILED, time=20):
    return [
        CREATE,
        build_report("pull", 2, STREAMING),
        build_report("status", time, status, "final"),
    ]


def list_broken_promises(operations, **records):
    history = History(sorted(operations, key=lambda operation: operation.start), **records)
    return sorted({violation.promise for violation in check_history(history)})


CREATE = build_call("create", 0, 1, written=OLD)
UNKNOWN_APPEND = build_call("append", 2, 3, written=NEW, raised="OutcomeUnknownError")
PERMITTED_HISTORIES = {
    "transfer": build_transfer(),
    "totals": [CREATE, build_call("totals", 2, 3, totals=(8, 28, 0, 0, OLD[0].id, 7))],
    "concurrent read sees the old version": [
        CREATE,
        build_call("append", 2, 4, written=NEW),
        build_call("read", 3, 5, contents=OLD),
    ],
    "unknown write takes effect late": [
        CREATE,
        UNKNOWN_APPEND,
        build_call("read", 4, 5, contents=OLD),
        build_call("read", 6, 7, contents=OLD + NEW),
    ],
    "write of a killed client takes effect": [
        build_call("create", 0, math.inf, written=OLD),
        build_call("describe", 4, 5, row_count=8),
    ],
}
VIOLATING_HISTORIES = {
    "P1 stale read": [
        CREATE,
        build_call("append", 2, 3, written=NEW),
        build_call("query", 4, 5, contents=OLD),
    ],
    "P1 totals omit an update": [
        CREATE,
        build_call("update", 2, 3, row_count=8),
        build_call("totals", 4, 5, totals=model.compute_totals(OLD)),
    ],
    "P1 unknown write is rolled back": [
        CREATE,
        UNKNOWN_APPEND,
        build_call("read", 4, 5, contents=OLD + NEW),
        build_call("read", 6, 7, contents=OLD),
    ],
    "P1 failed write takes effect": [
        CREATE,
        build_call("append", 2, 3, written=NEW, raised="DataUnavailableError"),
        build_call("read", 4, 5, contents=OLD + NEW),
    ],
    "P1 lost update": [
        CREATE,
        build_call("update", 2, 4, row_count=8),
        build_call("update", 3, 5, row_count=8),
        build_call("read", 6, 7, contents=model.update_rows(OLD, Selection(), 7)),
    ],
    "P1 name disappears": [
        *build_transfer(),
        build_call("list", 10, 11, side="destination", names=frozenset(["slice"])),
        build_call("describe", 12, 13, side="destination", raised="ArrayNotFoundError"),
    ],
    "P1 cancelled transfer is visible": [
        *build_failure(CANCELLED),
        build_report("cancel", 4, CANCELLED),
        build_call("describe", 30, 31, side="destination", row_count=8),
    ],
    "P2 newer rows": build_transfer(delivered=NEW),
    "P3 slow command": [build_call("list", 0, 2.1, client="probe", names=frozenset())],
    "P3 failed command": [build_call("list", 0, 1, client="probe", raised="DataUnavailableError")],
    "P4 failure without an outage": build_failure(),
    "P4 early deadline": build_failure(replace(FAILED, error="deadline=600 s passed")),
    "P4 no outcome": build_failure(STREAMING, time=5),
    "P4 late stall timeout": [*build_transfer(), build_report("wait", 16, STREAMING)],
    "P5 different request joins": [
        *build_transfer(),
        build_report("conflicting_pull", 30, COMMITTED),
    ],
    "P5 second snapshot": [
        *build_transfer(),
        build_report("pull", 6, replace(STREAMING, source_version="v2")),
    ],
    "P5 false failure": [
        *build_transfer(),
        build_report("status", 6, replace(FAILED, source_version=None)),
    ],
    "P6 lost name": [CREATE, build_call("list", 2, 3, client="final", names=frozenset())],
    "P6 lost rows": [
        CREATE,
        build_call("read", 2, 3, client="final", raised="DataUnavailableError"),
    ],
    "error of an undocumented type": [build_call("read", 2, 3, raised="KeyError")],
}


@pytest.mark.parametrize("name", PERMITTED_HISTORIES)
def test_permitted_history_passes(name):
    assert list_broken_promises(PERMITTED_HISTORIES[name]) == []


@pytest.mark.parametrize("name", VIOLATING_HISTORIES)
def test_violating_history_names_its_promise(name):
    assert list_broken_promises(VIOLATING_HISTORIES[name]) == name.split()[:1]


@pytest.mark.parametrize(("outage_seconds", "expected"), [(5, ["P4"]), (11, [])])
def test_transfer_may_fail_only_after_an_outage_of_stall_timeout(outage_seconds, expected):
    fault = Fault("cut_clusters", "sender", "source", "0", 3, 3 + outage_seconds)
    assert list_broken_promises(build_failure(), faults=[fault]) == expected


def test_remaining_pin_violates_p4():
    usage = Usage("source", {"pin_count": 0}, {"pin_count": 1})
    assert list_broken_promises([], usages=[usage]) == ["P4"]


def test_summary_inverts_table_generation():
    contents = model.update_rows(
        OLD + model.select_rows(NEW, Selection((1, 3))), Selection((1,)), 5
    )
    assert tables.summarize_table(tables.build_table(contents)) == contents
    assert tables.summarize_table(tables.build_table(())) == ()


@pytest.mark.parametrize(
    "corrupt_table",
    [
        lambda table: table.slice(0, 7),
        lambda table: pa.concat_tables([table, table]),
        lambda table: table.take([4, 5, 6, 7, 0, 1, 2, 3]),
        lambda table: table.set_column(4, "value", pa.array([0.0] * 8)),
        lambda table: table.set_column(5, "label", table["label"].cast(pa.large_string())),
    ],
    ids=["missing row", "duplicate rows", "row order", "value", "type"],
)
def test_summary_rejects_corrupt_table(corrupt_table):
    with pytest.raises(tables.ContentMismatchError):
        tables.summarize_table(corrupt_table(tables.build_table(OLD)))


def test_call_of_killed_client_loads_as_unknown(tmp_path):
    append_record(tmp_path, "a", build_call("create", 0, math.inf, written=OLD))
    with open(tmp_path / "a.jsonl", "ab") as file:
        file.write(b'{"type":"Oper')
    [operation] = load_history(tmp_path).operations
    assert operation.is_unknown
    assert operation.request.contents == OLD
