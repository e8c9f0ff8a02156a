"""The checker accepts permitted histories and names the promise that each other one breaks."""

import math
import random

import pyarrow as pa
import pytest
from msgspec.structs import replace

from chaos import model, tables
from chaos.checker import check_history
from chaos.history import (
    ROW_PROBE_SUFFIX,
    Cap,
    Fault,
    History,
    Operation,
    Request,
    Response,
    Sample,
    TransferStatus,
    Usage,
    append_record,
    load_history,
)
from chaos.model import Selection
from chaos.subsets import Subset, select_subset

OLD, NEW = ((model.generate_batch(random.Random(seed), 8),) for seed in range(2))
PULL = Request("pull", "destination", "slice", source_array="events", stall_timeout=10)
STREAMING = TransferStatus("streaming", source_version="v1", row_count=8)
UNREPLICATED = replace(STREAMING, state="committed")
COMMITTED = replace(UNREPLICATED, is_replicated=True)
CANCELLED = replace(STREAMING, state="cancelled")
FAILED = replace(STREAMING, state="failed", error="no progress")


def build_call(kind, start, end, *, side="source", client="a", written=(), raised=None, **fields):
    request = Request(kind, side, "events" if side == "source" else "slice", contents=written)
    response = Response(error_types=(raised,) if raised else (), **fields)
    return Operation(f"{kind}.{start}", client, replace(request, operand=7), start, end, response)


def build_report(kind, start, status, client="a", **fields):
    request = replace(PULL, kind=kind, **fields)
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


def build_refresh(delivered):
    fields = {"refresh_id": "refresh", "replace": True}
    status = replace(COMMITTED, source_version="v2")
    return [
        *build_transfer(),
        build_report("pull", 30, status, **fields),
        build_call("read", 32, 33, side="destination", contents=delivered),
        build_report("status", 92, status, "final", **fields),
    ]


def build_failure(status=FAILED, time=20):
    return [
        CREATE,
        build_report("pull", 2, STREAMING),
        build_report("status", time, status, "final"),
    ]


def list_broken_promises(operations, **records):
    """`operations` may also contain faults."""
    records.setdefault("faults", [each for each in operations if isinstance(each, Fault)])
    operations = [each for each in operations if isinstance(each, Operation)]
    history = History(sorted(operations, key=lambda operation: operation.start), **records)
    return sorted({violation.promise for violation in check_history(history)})


def build_version_call(kind, start, **fields):
    operation = build_call(kind, start, start + 1, **fields)
    changes = {"pin_id": "pin", "version": "v1", "operand": 0, "replace": True}
    return replace(operation, request=replace(operation.request, **changes))


def build_pin(**read_fields):
    return [
        CREATE,
        build_version_call("pin", 2, version="v1", row_count=8),
        build_call("replace", 4, 5, written=NEW),
        build_version_call("read_pinned", 6, **read_fields),
        build_version_call("unpin", 8),
    ]


def build_restore(contents=OLD, version="v1", **fields):
    return [
        *build_pin(contents=OLD),
        build_call("backup", 3, 3.5, version="v1"),
        build_version_call("restore", 10, written=OLD, version=version, **fields),
        build_call("read", 12, 13, contents=contents),
    ]


CREATE = build_call("create", 0, 1, written=OLD)
CRASH = Fault("kill", "sender", "source", "0", 1, 2.5)
CLUSTER_CRASH = replace(CRASH, kind="kill_all")
UNKNOWN_APPEND = build_call("append", 2, 3, written=NEW, raised="OutcomeUnknownError")
OVERLOAD = Fault("overload", "sender", "source", "all nodes", 0, 10)
LOCAL_UPDATE = build_call("update", 24, 25, side="destination", row_count=8)
EMPTY_UPDATE = replace(
    LOCAL_UPDATE,
    request=replace(LOCAL_UPDATE.request, selection=Selection(())),
    response=Response(row_count=0),
)
REFUSED_REFRESH = replace(
    build_report("pull", 30, None, refresh_id="refresh"),
    response=Response(error_types=("InvalidRequestError",), error="has local changes"),
)
UNKNOWN_REFRESH = replace(
    build_report("status", 92, None, "final", refresh_id="refresh"),
    response=Response(error_types=("InvalidRequestError",)),
)
PERMITTED_HISTORIES = {
    "refresh is refused after a local change": [
        *build_transfer(),
        LOCAL_UPDATE,
        REFUSED_REFRESH,
        UNKNOWN_REFRESH,
    ],
    "pin and restore": build_restore(),
    "slow command 9 s after an overload": [
        OVERLOAD,
        build_call("list", 19, 25, client="probe", names=frozenset()),
    ],
    "transfer": build_transfer(),
    "refresh": build_refresh(NEW),
    "totals": [CREATE, build_call("totals", 2, 3, totals=(8, 28, 0, 0, OLD[0].id, 7))],
    "concurrent read sees the old version": [
        CREATE,
        build_call("append", 2, 4, written=NEW),
        build_call("read", 3, 5, contents=OLD),
    ],
    "unknown write takes effect late": [
        CLUSTER_CRASH,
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
    "P1 read lacks columns": [
        CREATE,
        build_call("read", 2, 3, contents=OLD, columns=tables.KEY_COLUMNS),
    ],
    "P4 failure during an outage is no stall": [
        replace(CLUSTER_CRASH, end=19),
        *build_failure(replace(FAILED, error="internal error")),
    ],
    "P6 refresh discards a local change": [*build_refresh(NEW), LOCAL_UPDATE],
    "P1 pinned version has newer rows": build_pin(contents=NEW),
    "P1 restore has other rows": build_restore(NEW),
    "P3 one of many commands is slow 11 s after an overload": [
        OVERLOAD,
        build_call("list", 21, 25, client="probe", names=frozenset()),
        *(build_call("list", t, t + 1, client="probe", names=frozenset()) for t in range(30, 230)),
    ],
    "P6 pinned version is gone": build_pin(raised="ArrayNotFoundError"),
    "P6 pinned version stays unreadable": [
        replace(CLUSTER_CRASH, end=6),
        *build_pin(raised="DataUnavailableError"),
    ],
    "P6 restore takes another backup": build_restore(version="v0"),
    "P6 backup is gone": build_restore(NEW, raised="ArrayNotFoundError"),
    "P6 backup is not listed": [*build_restore(), build_call("list_backups", 20, 21, backups={})],
    "P6 deleted backup is listed": [
        *build_restore(),
        build_version_call("delete_backups", 15),
        build_call("list_backups", 20, 21, backups={"v1": None}),
    ],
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
        CLUSTER_CRASH,
        CREATE,
        UNKNOWN_APPEND,
        build_call("read", 4, 5, contents=OLD + NEW),
        build_call("read", 6, 7, contents=OLD),
    ],
    "P1 failed write takes effect": [
        CLUSTER_CRASH,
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
    "P2 refresh keeps old rows": build_refresh(OLD),
    "P3 slow command on a pulled array": [
        *build_transfer(),
        build_call("describe", 6, 9, row_count=8),
    ],
    "P3 slow command": [build_call("list", 0, 2.1, client="probe", names=frozenset())],
    "P4 failure without an outage": build_failure(),
    "P4 early deadline": build_failure(replace(FAILED, error="deadline=600 s passed")),
    "P4 failure before acceptance without an outage": [
        CREATE,
        replace(
            build_report("pull", 2, None), response=Response(error_types=("TransferFailedError",))
        ),
        build_report("status", 20, replace(FAILED, source_version=None), "final"),
    ],
    "P4 never replicated": build_failure(UNREPLICATED),
    "P4 replication stalls without an error": [
        *build_transfer()[:3],
        *(build_report("wait", start, UNREPLICATED) for start in (6, 30)),
        build_transfer()[-1],
    ],
    "P4 rows are sent again and again": [
        *build_transfer(),
        *(
            build_report("wait", start, replace(STREAMING, progress=progress))
            for start, progress in ((3, 0.5), (10, 0.1), (17, 0.4))
        ),
    ],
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
        replace(CRASH, end=15),
        *build_transfer(),
        build_report("status", 16, replace(FAILED, source_version=None)),
    ],
    "P6 lost name": [CREATE, build_call("list", 2, 3, client="final", names=frozenset())],
    "error without a fault": [build_call("read", 2, 3, raised="DataUnavailableError")],
    "error of memory on empty nodes": [
        build_call("create", 2, 3, raised="InsufficientMemoryError")
    ],
    "error of an undocumented type": [build_call("read", 2, 3, raised="KeyError")],
}


@pytest.mark.parametrize("name", PERMITTED_HISTORIES)
def test_permitted_history_passes(name):
    assert list_broken_promises(PERMITTED_HISTORIES[name]) == []


@pytest.mark.parametrize("name", VIOLATING_HISTORIES)
def test_violating_history_names_its_promise(name):
    assert list_broken_promises(VIOLATING_HISTORIES[name]) == name.split()[:1]


@pytest.mark.parametrize(
    ("changes", "error"),
    [
        ([], "has local changes"),
        ([EMPTY_UPDATE], "has local changes"),
        ([build_call("append", 24, 25, side="destination")], "has local changes"),
        ([build_call("create", 0, 1, side="destination", written=NEW)], "has local changes"),
        ([LOCAL_UPDATE], "unknown column"),
    ],
    ids=["no write", "update of no rows", "append of no rows", "superseded write", "other cause"],
)
def test_only_a_local_change_permits_the_refusal_of_a_refresh(changes, error):
    transfer = build_transfer()
    transfer[1] = build_report("pull", 2, STREAMING, replace=True)
    refusal = replace(REFUSED_REFRESH, response=replace(REFUSED_REFRESH.response, error=error))
    assert list_broken_promises([*transfer, *changes]) == []
    assert list_broken_promises([*transfer, *changes, refusal, UNKNOWN_REFRESH]) == ["P3", "error"]


def test_probe_that_is_refused_as_invalid_is_not_answered():
    probe = build_call("query", 2, 3, client="probe", raised="InvalidRequestError")
    assert list_broken_promises([CREATE, probe]) == ["P3", "error"]


def build_row_probe(start, end):
    probe = build_call("read", start, end, client="probe", raised="ArrayNotFoundError")
    return replace(probe, request=replace(probe.request, array=f"0{ROW_PROBE_SUFFIX}"))


def test_row_probes_do_not_hide_a_slow_command():
    slow_probe = build_call("list", 0, 3, client="probe", names=frozenset())
    row_probes = [build_row_probe(start, start + 0.5) for start in range(200)]
    assert list_broken_promises([slow_probe, *row_probes]) == ["P3"]


@pytest.mark.parametrize(("seconds", "expected"), [(1, []), (3, ["P3"])])
def test_status_calls_do_not_hide_a_slow_command_after_an_overload(seconds, expected):
    periods = [(21, 21 + seconds), *((start, start + 1) for start in range(30, 230))]
    probes = [build_call("list", *p, client="probe", names=frozenset(["events"])) for p in periods]
    statuses = [build_report("status", 21 + index / 100, COMMITTED) for index in range(200)]
    assert list_broken_promises([OVERLOAD, *build_transfer(), *probes, *statuses]) == expected


@pytest.mark.parametrize(("outage_seconds", "expected"), [(5, ["P4"]), (11, [])])
def test_transfer_may_fail_only_after_an_outage_of_stall_timeout(outage_seconds, expected):
    fault = Fault("cut_clusters", "sender", "source", "0", 3, 3 + outage_seconds)
    assert list_broken_promises(build_failure(), faults=[fault]) == expected


@pytest.mark.parametrize(("client", "expected"), [("a", []), ("probe", ["P3"]), ("final", ["P6"])])
def test_unavailable_rows_while_two_nodes_are_down(client, expected):
    read = build_call("read", 2, 3, client=client, raised="DataUnavailableError")
    assert list_broken_promises([CREATE, CRASH, replace(CRASH, target="1"), read]) == expected


@pytest.mark.parametrize("error", ["DataUnavailableError", "OutcomeUnknownError"])
@pytest.mark.parametrize(
    ("changes", "replicas", "expected"),
    [
        ([{}], None, ["failover"]),
        ([{}], 1, []),
        ([{}, {"kind": "pause"}], None, ["failover"]),
        ([{}, {"target": "1"}], 3, ["failover"]),
        ([{}, {"target": "1", "side": "destination"}], None, ["failover"]),
        ([{}, {"target": "1", "end": 15}], None, ["failover"]),
        ([{}, {"target": "1", "end": 15, "kind": "wipe"}], None, []),
        ([{}, {"target": "member-1", "role": "etcd"}], None, ["failover"]),
        ([{"kind": "kill_quorum", "role": "etcd"}], None, []),
        ([{"kind": "kill_all", "end": 15}], None, ["failover"]),
        ([{"kind": "kill_all", "side": "destination"}], None, ["failover"]),
        ([{"kind": "cut_clusters"}], None, ["failover"]),
        ([{"kind": "cut"}], None, ["failover"]),
    ],
)
def test_call_may_fail_only_if_failover_is_impossible(error, changes, replicas, expected):
    faults = [replace(CRASH, **{"end": 21, **fields}) for fields in changes]
    operations = [CREATE, build_call("update", 20, 21, raised=error)]
    assert list_broken_promises(operations, faults=faults, replicas=replicas) == expected


@pytest.mark.parametrize(("start", "expected"), [(18, []), (30, ["failover"])])
def test_pulled_array_may_need_one_node_only_until_it_is_replicated(start, expected):
    fault = Fault("kill", "receiver", "destination", "1", start, start + 1)
    read = build_call("read", start, start + 1, side="destination", raised="DataUnavailableError")
    assert list_broken_promises([*build_transfer(), fault, read]) == expected


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        (Fault("pause", "coordinator", "destination", "0", 10, 10.1), ["P4"]),
        (Fault("pause", "receiver", "destination", "1", 5, 45), ["P4"]),
        (Fault("pause", "etcd", "destination", "member-1", 5, 45), ["P4"]),
        (Fault("pause_quorum", "etcd", "destination", "member-1,member-2", 10, 11), ["P4"]),
        (Fault("pause_quorum", "etcd", "destination", "member-1,member-2", 10, 44), []),
        (replace(OVERLOAD, end=15), ["P4"]),
        (replace(OVERLOAD, end=35), []),
    ],
)
def test_fault_excuses_only_its_own_share_of_a_stall(fault, expected):
    assert list_broken_promises([*build_slow_transfer({4: {}, 45: {}}), fault]) == expected


@pytest.mark.parametrize(("seconds", "expected"), [(1.9, []), (2.1, ["P3"])])
@pytest.mark.parametrize("kind", ["read", "update", "delete", "drop"])
def test_fast_commands_do_not_hide_a_slow_kind(kind, seconds, expected):
    probes = [build_call("describe", t, t + 1, client="probe", row_count=8) for t in range(2, 200)]
    call = build_call(kind, 300, 300 + seconds, contents=OLD, row_count=8)
    assert list_broken_promises([CREATE, *probes, call]) == expected


@pytest.mark.parametrize(("kind", "expected"), [("cut_pair", ["P4"]), ("cut_clusters", [])])
def test_transfer_must_complete_during_a_partial_cut(kind, expected):
    operations = [CREATE, build_report("pull", 2, STREAMING, stall_timeout=15), build_failure()[-1]]
    fault = Fault(kind, "sender", "source", "0", 3, 25)
    assert list_broken_promises([*operations, fault]) == expected


@pytest.mark.parametrize(("resent_bytes", "expected"), [(0, []), (100, ["P4"])])
def test_only_new_bytes_are_progress(resent_bytes, expected):
    response = Response(status=STREAMING, wire_bytes=100, resent_bytes=resent_bytes)
    report = replace(build_report("wait", 16, STREAMING), response=response)
    assert list_broken_promises([*build_transfer(), report]) == expected


def build_slow_transfer(responses):
    """`responses` maps the time of each report to its fields. The progress does not change."""
    status = replace(STREAMING, progress=0.5)
    reports = [
        replace(build_report("wait", start, None), response=Response(status=status, **fields))
        for start, fields in responses.items()
    ]
    return [*build_failure(COMMITTED, max(responses) + 2), *reports]


@pytest.mark.parametrize(
    ("wire_bytes", "end", "faults", "expected"),
    [
        (150, 18, [], []),
        (50, 18, [], ["P4"]),
        (5000, 30, [], ["P4"]),
        (150, 18, [replace(CRASH, end=18)], ["P4"]),
    ],
)
def test_only_a_short_wait_that_the_cap_explains_is_exempt(wire_bytes, end, faults, expected):
    operations = build_slow_transfer({4: {"bottleneck": "cap"}, end: {"bottleneck": "cap"}})
    arrival = Response(status=STREAMING, wire_bytes=wire_bytes)
    operations.append(replace(build_report("wait", end + 0.5, None), response=arrival))
    assert list_broken_promises(operations, faults=faults, caps=[Cap(100)]) == expected


@pytest.mark.parametrize(
    ("sender_bytes", "expected"), [({0: 150}, []), ({0: 20}, []), ({0: 75, 1: 75}, ["P4"])]
)
def test_cap_explains_only_the_bytes_of_one_sender(sender_bytes, expected):
    arrival = Response(status=STREAMING, wire_bytes=150, sender_bytes=sender_bytes)
    report = replace(build_report("wait", 18.5, None), response=arrival)
    operations = [*build_slow_transfer({4: {}, 18: {}}), report]
    assert list_broken_promises(operations, caps=[Cap(100)]) == expected


@pytest.mark.parametrize(
    ("pull_error", "status_error", "expected"),
    [
        ("OutcomeUnknownError", "InvalidRequestError", []),
        ("OutcomeUnknownError", "DataUnavailableError", ["P4"]),
        ("TransferFailedError", "InvalidRequestError", ["P5"]),
        ("TransferConflictError", "InvalidRequestError", ["P5"]),
    ],
)
def test_transfer_without_a_status_was_never_recorded(pull_error, status_error, expected):
    calls = {pull_error: ("pull", 2, None), status_error: ("status", 3, None, "final")}
    operations = [
        replace(build_report(*arguments), response=Response(error_types=(error,)))
        for error, arguments in calls.items()
    ]
    crash = replace(CLUSTER_CRASH, side="destination")
    assert list_broken_promises([CREATE, crash, *operations]) == expected


@pytest.mark.parametrize(("groups", "row_count", "expected"), [(None, 8, []), ((), 0, ["P4"])])
def test_snapshot_may_be_gone_only_after_a_change_of_rows(groups, row_count, expected):
    update = build_call("update", 4, 5, row_count=row_count)
    update = replace(update, request=replace(update.request, selection=Selection(groups)))
    failure = replace(FAILED, attempt=2, error="the snapshot is gone")
    operations = [*build_failure(failure), update, build_report("pull", 6, failure)]
    assert list_broken_promises(operations) == expected


@pytest.mark.parametrize("idle_seconds", [0, 13])
@pytest.mark.parametrize(
    ("state", "faults", "end", "expected"),
    [
        ("counting", [], 19, ["P4"]),
        ("counting", [("pause_worker", 4, 25)], 19, []),
        ("counting", [("pause_worker", 4, 25)], 21, ["P4"]),
        ("counting", [("cut_clusters", 4, 25)], 19, ["P4"]),
        ("counting", [("cut_clusters", 4, 13), ("cut_clusters", 14, 25)], 24, []),
        ("counting", [("pause", 4, 14), ("pause", 15, 25), ("pause", 26, 35)], 31, ["P4"]),
        ("streaming", [("pause_worker", 4, 25)], 19, ["P4"]),
    ],
)
def test_only_faults_explain_a_long_count(state, faults, end, idle_seconds, expected):
    response = Response(status=replace(STREAMING, state=state), idle_seconds=idle_seconds)
    reports = [replace(build_report("wait", start, None), response=response) for start in (4, end)]
    injected = [Fault(kind, "sender", "source", "0", *times) for kind, *times in faults]
    operations = [*build_failure(COMMITTED, end + 2), *reports, *injected]
    assert list_broken_promises(operations) == expected


@pytest.mark.parametrize(
    ("if_version", "is_source_replaced", "expected"),
    [("v1", False, []), ("v1", True, ["P2"]), ("", False, ["error"])],
)
def test_refresh_is_compared_if_it_is_dropped_before_its_commit_is_reported(
    if_version, is_source_replaced, expected
):
    """KA57: only `if_version` proves that the read has the refresh's rows."""
    fields = {"refresh_id": "refresh", "replace": True}
    drop = build_call("drop", 34, 35, side="destination")
    operations = [
        *(o for o in build_transfer() if is_source_replaced or o.request.kind != "replace"),
        build_report("pull", 30, STREAMING, **fields),
        build_call("read", 32, 33, side="destination", contents=OLD),
        replace(drop, request=replace(drop.request, if_version=if_version)),
        build_report("status", 92, COMMITTED, "final", **fields),
    ]
    assert list_broken_promises(operations, usages=[Usage("source", {}, {})]) == expected


def list_refresh_reports(start, end, status=COMMITTED):
    fields = {"refresh_id": "refresh", "replace": True}
    return [
        build_report("pull", start, STREAMING, **fields),
        build_report("status", end, status, **fields),
    ]


@pytest.mark.parametrize(("drop_start", "expected"), [(32, []), (None, ["P4"]), (40, ["P4"])])
def test_refresh_may_lose_its_array_only_to_a_drop(drop_start, expected):
    error = "array 'slice' was dropped or renamed during its refresh"
    status = replace(STREAMING, state="failed", error=error, error_type="ArrayNotFoundError")
    operations = [*build_transfer(), *list_refresh_reports(30, 35, status)]
    if drop_start is not None:
        operations.append(build_call("drop", drop_start, drop_start + 1, side="destination"))
    operations.append(build_report("status", 92, status, "final", refresh_id="refresh"))
    assert list_broken_promises(operations) == expected


def test_refresh_may_not_commit_after_a_drop():
    operations = [
        *build_transfer(),
        build_call("drop", 26, 27, side="destination"),
        *list_refresh_reports(30, 35),
        build_report("status", 92, COMMITTED, "final", refresh_id="refresh", replace=True),
    ]
    assert list_broken_promises(operations) == ["P1"]


@pytest.mark.parametrize(
    ("others", "is_permitted"),
    [
        ([], False),
        (list_refresh_reports(25, 27), False),
        (list_refresh_reports(36, 38), False),
        (list_refresh_reports(25, 38, CANCELLED), False),
        (list_refresh_reports(25, 38), True),
        (list_refresh_reports(25, 38, STREAMING), True),
        ([build_call("append", 25, 26, side="destination", written=NEW)], False),
        ([build_call("append", 32, 33, side="destination", written=NEW)], True),
    ],
)
def test_drop_has_a_version_conflict_only_beside_a_change(others, is_permitted):
    drop = build_call("drop", 34, 35, side="destination", raised="VersionChangedError")
    operations = [
        *build_transfer(),
        build_call("describe", 30, 31, side="destination", row_count=8, version="v1"),
        replace(drop, request=replace(drop.request, if_version="v1")),
        *others,
    ]
    assert ("error" not in list_broken_promises(operations)) == is_permitted


def test_completed_run_has_read_every_committed_pull():
    usages = [Usage("source", {}, {})]
    assert list_broken_promises(build_transfer(), usages=usages) == []
    assert list_broken_promises(build_failure(COMMITTED), usages=usages) == ["error"]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, []),
        ({"side": "destination"}, ["P6"]),
        ({"role": "etcd"}, ["P6"]),
        ({"role": "client", "target": "a"}, ["P6"]),
    ],
)
def test_listing_may_lack_a_backup_only_near_an_outage_of_its_nodes(fields, expected):
    operations = [*build_restore(), build_call("list_backups", 20, 21, backups={})]
    assert list_broken_promises([*operations, replace(CRASH, end=19, **fields)]) == expected


@pytest.mark.parametrize(("latest_version", "expected"), [("v1", []), ("v2", ["P6"])])
def test_failed_backup_may_save_only_the_current_version(latest_version, expected):
    operations = [
        *build_pin(contents=OLD),
        build_call("backup", 3, 3.2, version="v1"),
        build_call("backup", 3.5, 10, version=latest_version),
        build_version_call("delete_backups", 15),
        replace(CRASH, start=17, end=18),
        build_call("backup", 17, 18, raised="DataUnavailableError"),
        build_call("list_backups", 20, 21, backups={"v1": None, latest_version: None}),
    ]
    assert list_broken_promises(operations) == expected


def test_bytes_beyond_the_size_of_the_slice_are_not_progress():
    responses = {start: {"wire_bytes": 1000 * start} for start in range(4, 30, 2)}
    assert list_broken_promises(build_slow_transfer(responses)) == ["P4"]


@pytest.mark.parametrize(
    ("samples", "expected"),
    [
        ([(90, 0.9, 0.96), (110, 0.9, 0.96)], []),
        ([(1, 0.9, 0.96), (110, 0.9, 0.96)], ["error"]),
        ([(90, 0.9, 0.96), (110, 0.8, 0.8)], ["error"]),
        ([(1, 0.0, 0.0), (100, 0.9, 0.96)], ["error"]),
    ],
)
def test_memory_error_needs_recent_samples_of_a_filled_cluster(samples, expected):
    create = build_call("create", 100, 101, raised="InsufficientMemoryError")
    samples = [Sample("source", *values) for values in samples]
    assert list_broken_promises([create], samples=samples) == expected


def test_flapping_link_does_not_permit_a_failure():
    fault = Fault("flap", "sender", "source", "0", 3, 19, down_seconds=2)
    assert list_broken_promises(build_failure(), faults=[fault]) == ["P4"]


@pytest.mark.parametrize(("kind", "expected"), [("append", []), ("delete", ["error"])])
def test_full_cluster_may_refuse_an_append_but_not_a_delete(kind, expected):
    operations = [CREATE, build_call(kind, 2, 3, raised="InsufficientMemoryError")]
    samples = [Sample("source", 2, 0.9, 0.96)]
    assert list_broken_promises(operations, samples=samples) == expected


def test_pull_that_has_its_reservation_must_fit():
    operations = build_failure(replace(FAILED, error_type="InsufficientMemoryError"))
    samples = [Sample("destination", 2, 0.9, 0.96)]
    assert list_broken_promises(operations, samples=samples) == ["P4"]


def test_pull_must_not_be_accepted_without_a_grant():
    fault = Fault("revoke", "sender", "source", "0", 1, 5, effective_range=(1.5, 4))
    assert list_broken_promises(build_transfer(), faults=[fault]) == ["error"]


@pytest.mark.parametrize(
    ("fractions", "expected"),
    [([0.0, 0.8, 0.8, 0.85], []), ([0.0, 0.79, 0.79, 0.96], ["P6"]), ([0.8, 0, 0.8, 0.8], ["P6"])],
)
def test_no_node_is_far_above_the_mean_of_those_that_kept_their_copies(fractions, expected):
    samples = [
        Sample("source", time, node_fractions=dict(enumerate(values)))
        for time, values in ((2, [0.0, 0.7, 0.7, 0.7]), (30, fractions))
    ]
    assert list_broken_promises([CRASH], samples=samples) == expected


@pytest.mark.parametrize(
    ("fault_end", "fractions", "expected"),
    [
        (2.5, {2: 0.8, 4: 0.8, 6: 0.2}, ["P6"]),
        (20, {19: 0.8, 22: 0.8, 24: 0.2}, []),
        (2.5, {2: 0.0, 100: 0.0}, ["P6"]),
    ],
    ids=["after a short fault", "replaced by repair", "never refilled"],
)
def test_faulted_node_counts_in_the_mean_again(fault_end, fractions, expected):
    samples = [
        Sample("source", time, node_fractions=dict(enumerate([value, 0.8, 0.8, 0.8])))
        for time, value in fractions.items()
    ]
    assert list_broken_promises([replace(CRASH, end=fault_end)], samples=samples) == expected


def test_status_with_lost_rows_violates_p6():
    assert list_broken_promises([], samples=[Sample("source", 0, lost_row_count=1)]) == ["P6"]


@pytest.mark.parametrize(
    ("subset", "expected_indices"),
    [
        (Subset(rows=(3, 14, 3)), [3, 9]),
        (Subset(keys=(0, 6, 1)), [1, 3, 5, 9, 11, 13]),
        (Subset(keys=(0, 6, 1), key_group=1), [1, 5, 9, 13]),
        (Subset(is_sampled=True), [1, 3, 15]),
        (Subset(rows=(4, 99, 1), limit=3), [5, 7, 9]),
        (Subset(limit=0), []),
    ],
)
def test_subset_applies_together_with_the_filter(subset, expected_indices):
    contents, sample = OLD + NEW, bytes([0b11110000, 0b00000011])
    odd_rows = model.select_rows(contents, Selection((1, 3)))
    table = tables.build_table(contents).take(pa.array(expected_indices, pa.int64()))
    assert select_subset(contents, odd_rows, subset, sample) == tables.summarize_subset(table)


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
