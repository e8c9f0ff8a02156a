"""Checks a recorded history against promises P1 to P6. It performs no I/O."""

import math
from collections.abc import Iterator

from chaos.array_checks import check_arrays
from chaos.history import FINAL_CLIENT, PROBE_CLIENT, SIDES, History, Operation, Side, Violation
from chaos.transfer_checks import check_transfers

LATENCY_LIMIT = 2.0


def check_history(history: History) -> list[Violation]:
    return [
        *history.violations,
        *_check_errors(history),
        *check_arrays(history),
        *check_transfers(history),
        *_check_latency(history),
        *_check_durability(history),
        *_check_usage(history),
    ]


def _check_errors(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if operation.has_error("ContentMismatchError"):
            yield Violation("P1", f"partial or corrupt result: {operation.format_summary()}")
        elif operation.response.error_types and not _is_error_documented(operation, history):
            yield Violation("error", f"undocumented error: {operation.format_summary()}")


def _is_error_documented(operation: Operation, history: History) -> bool:
    """The array and transfer checks decide whether an error about a name or an ID is true."""
    if operation.has_error("InvalidRequestError"):
        return operation.request.kind == "status"
    return _is_injected_memory_error(operation, history) or operation.has_error(
        "ArrayExistsError",
        "ArrayNotFoundError",
        "DataUnavailableError",
        "OutcomeUnknownError",
        "TransferConflictError",
        "TransferFailedError",
    )


def _is_injected_memory_error(operation: Operation, history: History) -> bool:
    return operation.has_error("InsufficientMemoryError") and _overlaps_fault(
        operation, history, "fill_memory"
    )


def _overlaps_fault(operation: Operation, history: History, *kinds: str) -> bool:
    return any(
        fault.side == operation.request.side and fault.overlaps(operation.start, operation.end)
        for fault in history.faults
        if fault.kind in kinds
    )


def list_probe_latencies(history: History, side: Side) -> list[float]:
    """Return sorted latencies, with infinity for an error.

    P3 does not apply without a catalog quorum or a running node, or to a write that does not fit.
    """
    latencies = []
    for operation in history.operations:
        if operation.client != PROBE_CLIENT or operation.request.side != side:
            continue
        exemptions = ["kill_leader", "pause_leader", "kill_quorum", "pause_quorum", "kill_all"]
        if operation.request.kind == "replace":
            exemptions.append("fill_memory")
        if not _overlaps_fault(operation, history, *exemptions):
            is_answered = operation.is_successful or operation.has_error("ArrayNotFoundError")
            latencies.append(operation.end - operation.start if is_answered else math.inf)
    return sorted(latencies)


def get_percentile(sorted_values: list[float], percent: float) -> float:
    return sorted_values[math.ceil(len(sorted_values) * percent / 100) - 1]


def _check_latency(history: History) -> Iterator[Violation]:
    for side in SIDES:
        latencies = list_probe_latencies(history, side)
        if latencies and (latency := get_percentile(latencies, 99)) > LATENCY_LIMIT:
            miss_count = sum(value > LATENCY_LIMIT for value in latencies)
            message = (
                f"the {side}'s p99 latency is {latency:.2f} s: {miss_count} of "
                f"{len(latencies)} commands failed or exceeded {LATENCY_LIMIT} s"
            )
            yield Violation("P3", message, is_timing=True)


def _check_durability(history: History) -> Iterator[Violation]:
    last_reads = {
        (operation.request.side, operation.request.array): operation
        for operation in history.operations
        if operation.client == FINAL_CLIENT and operation.request.kind == "read"
    }
    for read in last_reads.values():
        if read.has_error("DataUnavailableError"):
            yield Violation("P6", f"unreadable after the last fault: {read.format_summary()}")


def _check_usage(history: History) -> Iterator[Violation]:
    for usage in history.usages:
        for name, value in usage.final.items():
            if value > usage.baseline[name]:
                yield Violation(
                    "P4", f"the {usage.side} keeps {name}={value}, expected {usage.baseline[name]}"
                )
