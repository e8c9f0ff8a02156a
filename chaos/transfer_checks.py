"""P4 and P5: the statuses that all clients received for one transfer ID."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import groupby

from chaos.history import (
    FINAL_CLIENT,
    FINAL_STATES,
    History,
    Operation,
    Request,
    TransferStatus,
    Violation,
)

# The allowed delay between a stall timeout and its report, and between a recovery and progress.
_MARGIN_SECONDS = 2.0
_TRANSFER_KINDS = ("pull", "conflicting_pull", "status", "wait", "cancel")
_VERSION_CHANGING_KINDS = ("append", "replace", "update", "delete", "drop")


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
            transfer = transfers[operation.request.array]
            transfer.operations.append(operation)
            if operation.request.kind == "pull":
                transfer.pulls.append(operation)
            if operation.response.status is not None:
                transfer.reports.append(operation)
    return list(transfers.values())


def check_transfers(history: History) -> Iterator[Violation]:
    for transfer in group_transfers(history):
        if transfer.reports:
            yield from _check_identity(transfer)
            yield from _check_finality(transfer)
            yield from _check_outcome(transfer, history)
            yield from _check_stalls(transfer, history)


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


def _lacks_snapshot(status: TransferStatus) -> bool:
    return status.source_version is None and status.state != "cancelled"


def _check_finality(transfer: TransferHistory) -> Iterator[Violation]:
    final_reports = [r for r in transfer.reports if r.response.status.state in FINAL_STATES]
    for earlier in final_reports:
        for later in transfer.reports:
            old, new = earlier.response.status, later.response.status
            is_retry = old.state == "failed" and new.attempt > old.attempt
            if earlier.end < later.start and not is_retry and _get_result(old) != _get_result(new):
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
    faults = [f for f in history.faults if f.role != "client" and f.overlaps(start, failure.end)]
    if not status.error:
        return False
    if status.error_type == "InsufficientMemoryError":
        return any(f.kind == "fill_memory" and f.side == "destination" for f in faults)
    if "deadline=" in status.error:
        return request.deadline is not None and failure.end - start >= request.deadline
    is_late_retry = status.attempt > 1 and "snapshot is gone" in status.error
    if is_late_retry and _may_have_changed(request.source_array, start, failure.end, history):
        return True
    if status.source_version is None:
        return True  # The request was never accepted.
    longest_outage = max((fault.end - fault.start for fault in faults), default=0.0)
    return min(failure.end - start, longest_outage + _MARGIN_SECONDS) >= request.stall_timeout


def _may_have_changed(array: str, start: float, end: float, history: History) -> bool:
    return any(
        operation.start <= end
        and (operation.is_unknown or (operation.is_successful and operation.end >= start))
        for operation in history.operations
        if operation.request.array == array and operation.request.kind in _VERSION_CHANGING_KINDS
    )


def _check_stalls(transfer: TransferHistory, history: History) -> Iterator[Violation]:
    """A status is current only while the destination's nodes and catalog are reachable."""
    for status, group in groupby(transfer.reports, key=lambda report: report.response.status):
        reports = list(group)
        start, end = reports[0].end, reports[-1].start
        is_overdue = end - start > transfer.request.stall_timeout + _MARGIN_SECONDS
        if status.state in FINAL_STATES or not is_overdue:
            continue
        faults = (fault for fault in history.faults if fault.role != "client")
        if not any(f.side == "destination" and f.overlaps(start, end) for f in faults):
            message = f"no progress for {end - start:.1f} s: {reports[-1].format_summary()}"
            yield Violation("P4", message, is_timing=True)
