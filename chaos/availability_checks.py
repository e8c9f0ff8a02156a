"""A call may be unavailable, or have an unknown outcome, only if failover cannot hide a fault."""

from collections.abc import Iterator

from chaos.history import (
    CLUSTER_OUTAGE_KINDS,
    RECOVERY_SECONDS,
    Fault,
    History,
    Operation,
    Violation,
)
from chaos.retention_checks import BACKUP_KINDS

# The time for which peers and clients may still avoid a node or a catalog that has returned.
_RECONNECT_SECONDS = 2.0
_DEFAULT_REPLICAS = 2
# After these, a node restores its copies, or the cluster works off its backlog.
_SLOW_RECOVERY_KINDS = (
    *("wipe", "wipe_two", "wipe_loop", "flip_bits", "overload"),
    *("wipe_committed", "lose_committed", "revoke_committed"),
)
_INTER_CLUSTER_KINDS = ("cut_clusters", "flap_clusters", "revoke")


def check_failover(history: History) -> Iterator[Violation]:
    """An error without any recent outage is reported as unexplained instead."""
    for operation in history.operations:
        if (
            operation.has_error("DataUnavailableError", "OutcomeUnknownError")
            and history.has_recent_outage(operation)
            and not _may_be_unavailable(operation, history)
        ):
            yield Violation("failover", f"the call had to succeed: {operation.format_summary()}")


def _may_be_unavailable(operation: Operation, history: History) -> bool:
    request = operation.request
    if request.kind in BACKUP_KINDS or _may_be_unreplicated(operation, history):
        return history.has_recent_outage(operation)
    faults = [fault for fault in history.faults if _affects_operation(fault, operation)]
    if any(
        fault.role == "client"
        or fault.kind in (*CLUSTER_OUTAGE_KINDS, *_INTER_CLUSTER_KINDS, "overload")
        for fault in faults
    ):
        return True
    nodes = {(fault.side, fault.target) for fault in faults if fault.role != "etcd"}
    nodes |= {(fault.side, "second node") for fault in faults if fault.kind == "wipe_two"}
    sides = [side for side, _ in nodes]
    return any(sides.count(side) >= (history.replicas or _DEFAULT_REPLICAS) for side in sides)


def _affects_operation(fault: Fault, operation: Operation) -> bool:
    margin = RECOVERY_SECONDS if fault.kind in _SLOW_RECOVERY_KINDS else _RECONNECT_SECONDS
    if not fault.overlaps(operation.start - margin, operation.end):
        return False
    if fault.role == "client":
        return operation.client.startswith(fault.target)
    is_local = fault.side == operation.request.side and fault.kind not in _INTER_CLUSTER_KINDS
    # The clusters of a local run share their cores.
    is_shared = operation.request.kind in ("pull", "conflicting_pull") or fault.kind == "overload"
    return fault.outage_seconds > 0 and (is_local or is_shared)


def _may_be_unreplicated(operation: Operation, history: History) -> bool:
    """Between commit and replication, some rows of a pulled array have one copy."""
    if operation.request.kind in ("status", "wait", "cancel") or (
        operation.request.kind == "pull" and not operation.request.refresh_id
    ):
        return False
    calls = [each for each in history.operations if each.request.array == operation.request.array]
    started_ids = {
        call.request.id
        for call in calls
        if call.request.kind == "pull" and call.start <= operation.end
    }
    replicated_ids = {
        call.request.id
        for call in calls
        if call.end < operation.start
        and call.response.status
        and call.response.status.is_replicated
    }
    return bool(started_ids - replicated_ids)
