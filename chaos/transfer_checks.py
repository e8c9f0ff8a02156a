"""P4 and P5: the statuses that all clients received for one transfer ID."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, groupby

from chaos.history import (
    CLUSTER_OUTAGE_KINDS,
    FINAL_CLIENT,
    FINAL_STATES,
    RECOVERY_SECONDS,
    REVOCATION_KINDS,
    Fault,
    History,
    Operation,
    Request,
    Response,
    TransferStatus,
    Violation,
)

# The allowed delay between a stall timeout and its report, and between a recovery and progress.
_MARGIN_SECONDS = 2.0
# The documented delay of a failure beyond the duration of a takeover.
_TAKEOVER_SECONDS = 3.0
_PARTIAL_CUT_KINDS = ("cut", "cut_one_way", "cut_pair")
# A few of the workload's largest slices take this long at the lowest cap.
_MAX_CAP_WAIT_SECONDS = 15.0
# A count has few steps, and each can wait for a silent node once.
_MAX_COUNT_SECONDS = 15.0
# The longest wait of such a step, after which it asks another holder.
_FAILOVER_SECONDS = 3.0
# The size of the workload's longest row before encoding.
_MAX_ROW_BYTES = 50
_TRANSFER_KINDS = ("pull", "conflicting_pull", "status", "wait", "cancel")
_LOCAL_CHANGE_ERRORS = ("has local changes", "has no recorded pull")
_VERSION_CHANGING_KINDS = ("append", "replace", "update", "delete", "drop", "rename")


@dataclass
class TransferHistory:
    """Each list is sorted by start time."""

    operations: list[Operation] = field(default_factory=list)
    pulls: list[Operation] = field(default_factory=list)
    # The operations that returned a status.
    reports: list[Operation] = field(default_factory=list)

    @property
    def request(self) -> Request:
        return self.pulls[0].request

    def find_first_report(self, predicate: Callable[[TransferStatus], bool]) -> Operation | None:
        matches = (report for report in self.reports if predicate(report.response.status))
        return min(matches, key=lambda report: report.end, default=None)


def group_transfers(history: History) -> list[TransferHistory]:
    transfers = defaultdict(TransferHistory)
    for operation in history.operations:
        if operation.request.kind in _TRANSFER_KINDS:
            transfer = transfers[operation.request.id]
            transfer.operations.append(operation)
            if operation.request.kind == "pull":
                transfer.pulls.append(operation)
            if operation.response.status is not None:
                transfer.reports.append(operation)
    return list(transfers.values())


def check_transfers(history: History) -> Iterator[Violation]:
    for transfer in group_transfers(history):
        yield from _check_identity(transfer)
        if not transfer.reports:
            yield from _check_absence(transfer)
        else:
            yield from _check_finality(transfer)
            yield from _check_outcome(transfer, history)
            yield from _check_stalls(transfer, history)
            yield from _check_revocation(transfer, history)
            yield from _check_local_changes(transfer, history)


def is_refusal_permitted(operation: Operation, history: History) -> bool:
    """Return whether `operation` is a refresh that was refused and may have met a local change."""
    return (
        operation.request.kind == "pull"
        and operation.has_error("InvalidRequestError")
        and any(text in operation.response.error for text in _LOCAL_CHANGE_ERRORS)
        and bool(list_local_changes(operation, history))
    )


def list_local_changes(refresh: Operation, history: History) -> list[Operation]:
    """Return the writes that may have changed the array between its latest pull and `refresh`."""
    request = refresh.request
    if not request.refresh_id:
        return []
    operations = [
        operation
        for operation in history.operations
        if (operation.request.side, operation.request.array) == (request.side, request.array)
    ]
    # A write that ended before a pull began is gone once that pull has committed.
    pull_start = -math.inf
    for transfer in group_transfers(History(operations)):
        commit = transfer.find_first_report(lambda status: status.state == "committed")
        if commit is not None and commit.end < refresh.start:
            pull_start = max(pull_start, transfer.pulls[0].start)
    return [
        operation
        for operation in operations
        if operation.request.kind != "drop" and _may_change_rows(operation, pull_start, refresh.end)
    ]


def is_version_conflict_possible(drop: Operation, history: History) -> bool:
    """Return whether the array may have changed since `drop.request.if_version` was described."""
    request = drop.request
    operations = [
        operation
        for operation in history.operations
        if (operation.request.side, operation.request.array) == (request.side, request.array)
    ]
    start = max(
        (
            operation.start
            for operation in operations
            if operation.request.kind == "describe" and operation.end <= drop.start
            if operation.response.version == request.if_version
        ),
        default=drop.start,
    )
    return any(_may_change_rows(operation, start, drop.end) for operation in operations) or any(
        _may_replace_array(transfer, start, drop.end)
        for transfer in group_transfers(history)
        if transfer.pulls and transfer.pulls[0] in operations
    )


def _may_replace_array(transfer: TransferHistory, start: float, end: float) -> bool:
    pulls = [pull for pull in transfer.pulls if pull.start <= end and pull.request.replace]
    if commit := transfer.find_first_report(lambda status: status.state == "committed"):
        return bool(pulls) and commit.end >= start
    return any(
        (pull.is_successful or pull.is_unknown)
        and not any(
            report.start > pull.end and report.response.status.state in FINAL_STATES
            for report in transfer.reports
        )
        for pull in pulls
    )


def _may_change_rows(operation: Operation, start: float, end: float) -> bool:
    request = operation.request
    if request.kind not in ("create", *_VERSION_CHANGING_KINDS) or operation.start > end:
        return False
    if operation.response.row_count == 0 or (request.kind == "append" and not request.contents):
        return False
    return operation.is_unknown or (operation.is_successful and operation.end >= start)


def _check_local_changes(transfer: TransferHistory, history: History) -> Iterator[Violation]:
    refresh = transfer.pulls[0]
    if transfer.find_first_report(lambda status: status.state == "committed"):
        for change in list_local_changes(refresh, history):
            if change.is_successful and change.end < refresh.start:
                yield Violation("P6", f"{refresh.request.id} discarded {change.format_summary()}")


def _check_identity(transfer: TransferHistory) -> Iterator[Violation]:
    versions = {report.response.status.source_version for report in transfer.reports} - {None}
    if len(versions) > 1:
        yield Violation("P5", f"transfer {transfer.request.array} used the snapshots {versions}")
    acceptance = transfer.find_first_report(lambda status: status.source_version is not None)
    for operation in transfer.operations:
        status, summary = operation.response.status, operation.format_summary()
        is_recorded = acceptance is not None and acceptance.end < operation.start
        if operation.request.kind == "conflicting_pull":
            if operation.is_successful or operation.has_error("TransferFailedError"):
                yield Violation("P5", f"a different request was not rejected: {summary}")
        elif operation.has_error("TransferConflictError", "ArrayExistsError"):
            yield Violation("P5", f"the same request was rejected: {summary}")
        elif is_recorded and operation.has_error("ArrayNotFoundError", "InvalidRequestError"):
            yield Violation("P5", f"the record of an accepted transfer is missing: {summary}")
        elif operation.request.kind == "pull" and status and _lacks_snapshot(status):
            yield Violation("P2", f"accepted without a snapshot: {summary}")


def _check_absence(transfer: TransferHistory) -> Iterator[Violation]:
    """A transfer without any status must never have been recorded."""
    last = transfer.operations[-1]
    if last.client != FINAL_CLIENT or not last.has_error("InvalidRequestError"):
        yield Violation("P4", f"no outcome after the last fault ended: {last.format_summary()}")
    for pull in transfer.pulls:
        if pull.has_error("TransferFailedError"):
            yield Violation("P5", f"a failed transfer has no record: {pull.format_summary()}")


def _lacks_snapshot(status: TransferStatus) -> bool:
    return status.source_version is None and status.state != "cancelled"


def _check_finality(transfer: TransferHistory) -> Iterator[Violation]:
    final_reports = [r for r in transfer.reports if r.response.status.state in FINAL_STATES]
    for earlier in final_reports:
        for later in transfer.reports:
            old, new = earlier.response.status, later.response.status
            is_retry = old.state == "failed" and new.attempt > old.attempt
            has_changed = (
                _get_result(old) != _get_result(new) or old.is_replicated > new.is_replicated
            )
            if earlier.end < later.start and not is_retry and has_changed:
                yield Violation(
                    "P5", f"{earlier.format_summary()} changed to {later.format_summary()}"
                )
                return


def _get_result(status: TransferStatus) -> tuple[str, int, int]:
    return status.state, status.attempt, status.row_count


def _check_outcome(transfer: TransferHistory, history: History) -> Iterator[Violation]:
    last = transfer.reports[-1]
    status, summary = last.response.status, last.format_summary()
    if last.client != FINAL_CLIENT or status.state not in FINAL_STATES:
        yield Violation("P4", f"no outcome after the last fault ended: {summary}")
    elif status.state == "committed" and not status.is_replicated:
        yield Violation("P4", f"not replicated after the last fault ended: {summary}")
    effective_count = sum(
        pull.is_successful or pull.is_unknown or pull.has_error("TransferFailedError")
        for pull in transfer.pulls
    )
    if status.attempt > effective_count:
        yield Violation("P4", f"a pull that was reported as refused took effect: {summary}")
    has_cancel = any(operation.request.kind == "cancel" for operation in transfer.operations)
    if status.state == "cancelled" and not has_cancel:
        yield Violation("P4", f"cancelled without a request: {summary}")
    failures = [r for r in transfer.reports if r.response.status.state == "failed"]
    failures.sort(key=lambda report: report.end, reverse=True)
    for failure in {report.response.status.attempt: report for report in failures}.values():
        if not _is_failure_permitted(transfer, failure, history):
            yield Violation("P4", f"the transfer had to complete: {failure.format_summary()}")


def _is_failure_permitted(transfer: TransferHistory, failure: Operation, history: History) -> bool:
    request, status, start = transfer.request, failure.response.status, transfer.pulls[0].start
    # No attempt starts before the pull call with its number.
    attempt_start, end = transfer.pulls[: status.attempt][-1].start, failure.end
    faults = history.list_cluster_faults(attempt_start - _MARGIN_SECONDS, end)
    if not status.error:
        return False
    if status.error_type == "InsufficientMemoryError":
        # Once the reservation has succeeded, only a fault can take the memory away.
        statuses = (report.response.status for report in transfer.reports)
        has_fit = any((s.attempt, s.state) == (status.attempt, "streaming") for s in statuses)
        may_refuse = not has_fit or any(fault.side == "destination" for fault in faults)
        return may_refuse and history.lacks_memory(attempt_start, end, "destination")
    if status.error_type == "PermissionDeniedError":
        return any(fault.kind in REVOCATION_KINDS for fault in faults)
    if any(fault.target == request.id for fault in history.list_faults(attempt_start, end)):
        return True  # The source's administrator released the pin.
    if "deadline=" in status.error:
        return request.deadline is not None and failure.end - start >= request.deadline
    is_late_retry = status.attempt > 1 and "snapshot is gone" in status.error
    if is_late_retry and _may_have_changed(request.source_array, start, failure.end, history):
        return True
    if status.source_version is None and status.error_type == "ArrayNotFoundError":
        return True  # The array checks decide whether the source array was absent.
    if request.refresh_id and "dropped or renamed" in status.error:
        return any(
            _may_change_rows(operation, start, end)
            for operation in history.operations
            if operation.request.kind in ("drop", "rename")
            and (operation.request.side, operation.request.array) == (request.side, request.array)
        )
    if not faults or "no progress" not in status.error:
        return False
    longest_outage = max(_get_blocking_seconds(fault, history) for fault in faults)
    return min(end - attempt_start, longest_outage + _MARGIN_SECONDS) >= request.stall_timeout


def _get_blocking_seconds(fault: Fault, history: History) -> float:
    """A partial cut leaves other nodes that can send, receive and coordinate."""
    if fault.kind in _PARTIAL_CUT_KINDS and history.replicas != 1:
        return min(fault.outage_seconds, RECOVERY_SECONDS)
    return fault.outage_seconds


def _may_have_changed(array: str, start: float, end: float, history: History) -> bool:
    return any(
        _may_change_rows(operation, start, end)
        for operation in history.operations
        if operation.request.array == array and operation.request.kind in _VERSION_CHANGING_KINDS
    )


def _check_stalls(transfer: TransferHistory, history: History) -> Iterator[Violation]:
    """A stall is reported in time, apart from the delay that faults explain.

    Only a new maximum is progress, so rows that are sent again do not count. If the source is
    intact, a short wait that the configured cap explains is no stall.
    """
    statuses = [report.response.status for report in transfer.reports]
    positions = map(_get_position, transfer.reports)
    keys = zip(accumulate(positions, max), (status.state for status in statuses), strict=True)
    for _, group in groupby(zip(keys, transfer.reports, strict=True), key=lambda item: item[0]):
        reports = [report for _, report in group if not report.response.status.has_outcome]
        if not reports:
            continue
        start, end = _find_idle_period(reports, transfer.request.stall_timeout, history)
        excess_seconds = end - start - transfer.request.stall_timeout - _MARGIN_SECONDS
        faults = history.list_cluster_faults(start, end) if excess_seconds > 0 else []
        coordinators = {str(report.response.status.coordinator) for report in reports}
        excess_seconds -= _compute_delay_seconds(faults, coordinators, start, end)
        if excess_seconds <= 0:
            continue
        is_source_intact = all(fault.side != "source" for fault in faults)
        may_wait = is_source_intact and end - start <= _MAX_CAP_WAIT_SECONDS
        if not may_wait or excess_seconds > _compute_cap_seconds(history, start, end):
            message = f"no progress for {end - start:.1f} s: {reports[-1].format_summary()}"
            yield Violation("P4", message, is_timing=True)


def _find_idle_period(
    reports: list[Operation], stall_timeout: float, history: History
) -> tuple[float, float]:
    """Return the longest period without progress among `reports`, which have equal positions.

    A counted shard adds no bytes or rows, but only a fault can delay it.
    """
    start, end = reports[0].end, reports[-1].start
    is_counting = reports[0].response.status.state == "counting"
    if not is_counting or end - start > stall_timeout + _MAX_COUNT_SECONDS:
        return start, end
    faults, periods = history.list_cluster_faults(start, end, "source"), []
    windows = [window for fault in faults for window in _list_count_windows(fault, start)]
    for first, last in [*sorted(windows), (end, end)]:
        periods.append((start, min(first, end)))
        start = max(start, last)
    return max(periods, key=lambda period: period[1] - period[0])


def _list_count_windows(fault: Fault, count_start: float) -> Iterator[tuple[float, float]]:
    """Yield the periods in which a shard that `fault` has delayed can be counted."""
    start = max(fault.start, count_start)
    yield (start if fault.down_seconds else fault.end), fault.end
    if fault.kind not in (*CLUSTER_OUTAGE_KINDS, "cut_clusters"):
        yield start, start + _FAILOVER_SECONDS


def _compute_delay_seconds(
    faults: list[Fault], coordinators: set[str], start: float, end: float
) -> float:
    """Return how much of a period `faults` may add to the report of a stall.

    The report needs a coordinator and its catalog. Other receivers are replaced after
    `RECOVERY_SECONDS`, so that their faults add no more in total.
    """
    blocked_seconds = receiver_seconds = 0.0
    for fault in faults:
        seconds = min(end, fault.end + _TAKEOVER_SECONDS) - max(start, fault.start)
        if fault.kind == "overload":
            blocked_seconds += seconds
        elif fault.side == "destination":
            if fault.kind in CLUSTER_OUTAGE_KINDS or fault.target in coordinators:
                blocked_seconds += seconds
            elif fault.role != "etcd":
                receiver_seconds += seconds
    return blocked_seconds + min(receiver_seconds, RECOVERY_SECONDS)


def _compute_cap_seconds(history: History, start: float, end: float) -> float:
    """Return how long the busiest sender needs for its bytes that arrived in or after a period.

    A payload waits for the cap before it is sent. Bytes of an unknown sender count for that one.
    """
    sender_bytes, total_bytes, unattributed_bytes = Counter[int](), 0, 0
    for transfer in group_transfers(history):
        before = [r.response for r in transfer.reports if r.end <= start]
        after = [r.response for r in transfer.reports if r.end <= end + _MARGIN_SECONDS]
        added_bytes = _find_latest(after).wire_bytes - _find_latest(before).wire_bytes
        # A status lists the senders only until the commit.
        first, last = _find_latest(before), _find_latest([r for r in after if r.sender_bytes])
        attributed = Counter(last.sender_bytes) - Counter(first.sender_bytes)
        if last.wire_bytes <= first.wire_bytes:
            attributed.clear()
        sender_bytes += attributed
        total_bytes += added_bytes
        unattributed_bytes += max(0, added_bytes - attributed.total())
    byte_count = min(total_bytes, max(sender_bytes.values(), default=0) + unattributed_bytes)
    return max((byte_count / cap.bytes_per_second for cap in history.caps), default=0.0)


def _find_latest(responses: list[Response]) -> Response:
    return max(responses, key=lambda response: response.wire_bytes, default=Response())


def _get_position(report: Operation) -> tuple:
    """The bytes of an incomplete chunk are progress too."""
    response, status = report.response, report.response.status
    phase = (status.attempt, status.has_outcome, status.state == "committed")
    new_bytes = min(response.wire_bytes - response.resent_bytes, _MAX_ROW_BYTES * status.row_count)
    return *phase, status.progress, status.replication_progress, new_bytes


def _check_revocation(transfer: TransferHistory, history: History) -> Iterator[Violation]:
    acceptance = transfer.find_first_report(lambda status: status.source_version is not None)
    if acceptance is not None and any(
        fault.kind in REVOCATION_KINDS and fault.covers(transfer.pulls[0].start, acceptance.end)
        for fault in history.faults
    ):
        yield Violation("error", f"accepted without a grant: {acceptance.format_summary()}")
