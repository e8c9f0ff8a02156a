"""Keeps each node's reservation equal to the plan's. The replies also show which nodes are lost."""

from msgspec.structs import replace

from shardwire.transfer.assignment import compute_placement
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.attempt import (
    RESTART_WAIT_SECONDS,
    RETRY_SECONDS,
    Attempt,
    NodeReport,
    PartReport,
)
from shardwire.transfer.receiver.messages import Capacity, ReserveRequest


def apply_plan(attempt: Attempt) -> None:
    """Derive the parts and the reservations from the proposal, or else from the record."""
    record = attempt.proposal or attempt.record
    attempt.parts = tuple(part for part in record.parts if part.start < part.stop)
    attempt.placement = placement = compute_placement(
        record.parts, record.copy_plan, attempt.members, record.replicas
    )
    for part_id in attempt.part_reports.keys() - {part.id for part in attempt.parts}:
        attempt.lost_wire_bytes += attempt.part_reports.pop(part_id).status.wire_bytes
    request = ReserveRequest(
        record.fence,
        0,
        copy_intent_id=record.copy_intent_id,
        closed_intent_ids=record.list_closed_intents(),
        dropped_part_ids=record.dropped_part_ids,
    )
    row_bytes = placement.row_bytes.copy()
    if record.is_replicating and not record.list_superseded_parts() and record.published_parts:
        # The rows' sizes are now exact. Their margin goes to the copies, whose shares are not.
        row_bytes.clear()
        received_parts = [part for part in record.published_parts if not part.reuse]
        for part in (*received_parts, *(part for part in record.parts if part.reuse)):
            row_bytes[part.node] += part.row_bytes
            for delegation in part.delegations:
                row_bytes[delegation.node] += delegation.stored_bytes
        row_bytes &= placement.row_bytes
    live_nodes = [node for node, member in attempt.members.items() if member.is_alive]
    attempt.reservations = {
        node: replace(
            request,
            byte_count=row_bytes[node],
            copy_bytes=placement.get_total_bytes(node) - row_bytes[node],
        )
        for node in sorted({*live_nodes, *record.list_nodes()})
    }


def reserve_memory(attempt: Attempt, interval_seconds: float) -> None:
    """Send each reservation that has changed or is old. A restart loses it."""
    for node in attempt.reservations:
        if not is_confirmed(attempt, node) or attempt.has_passed(
            attempt.node_reports[node].time + interval_seconds
        ):
            send_reservation(attempt, node)


def send_reservation(attempt: Attempt, node: int) -> None:
    if attempt.can_issue(key := ("reserve", node)):
        request = attempt.reservations[node]
        attempt.issue_command(events.ReserveMemory(key, node, request, attempt.now))


def is_confirmed(attempt: Attempt, node: int) -> bool:
    """Return whether the node has answered its current reservation, even with a refusal."""
    report = attempt.node_reports.get(node)
    return (
        report is not None
        and node not in attempt.unreachable_times
        and report.request == attempt.reservations.get(node)
    )


def is_alive(attempt: Attempt, node: int) -> bool:
    return node in attempt.members and attempt.members[node].is_alive


def is_lost(attempt: Attempt, node: int) -> bool:
    failure_time = attempt.unreachable_times.get(node)
    wait_seconds = min(RESTART_WAIT_SECONDS, attempt.record.stall_timeout / 3)
    return failure_time is not None and attempt.has_passed(failure_time + wait_seconds)


def list_refusing_nodes(attempt: Attempt) -> list[int]:
    reports = attempt.node_reports.items()
    return [n for n, report in reports if report.capacity.refusal and is_confirmed(attempt, n)]


def describe_refusal(attempt: Attempt, node: int) -> str:
    total_bytes = attempt.placement.row_bytes.total() + attempt.placement.copy_bytes.total()
    return (
        f"the slice needs {total_bytes} bytes with its copies, and its share does not fit on "
        f"destination node {node}: {attempt.node_reports[node].capacity.refusal}"
    )


def record_capacity(attempt: Attempt, command: events.ReserveMemory, capacity: Capacity) -> None:
    node = command.node
    attempt.unreachable_times.pop(node, None)
    attempt.node_reports[node] = NodeReport(command.request, capacity, command.start_time)
    if attempt.incarnations.get(node) != capacity.incarnation:
        if node in attempt.incarnations and attempt.record.is_replicating:
            attempt.has_lost_copies |= node in attempt.placement.copy_bytes
        else:
            attempt.incarnations = {**attempt.incarnations, node: capacity.incarnation}
    if attempt.record.is_replicating:
        copied_bytes = count_copied_bytes(attempt)
        if copied_bytes > attempt.peak_copied_bytes:
            attempt.peak_copied_bytes = copied_bytes
            attempt.record_progress()
    for part in attempt.parts:
        report = attempt.part_reports.get(part.id) if part.node == node else None
        is_older = report is not None and report.time < command.start_time
        if report and is_older and report.status.incarnation != capacity.incarnation:
            lost = replace(report.status, shard=None)
            attempt.part_reports[part.id] = PartReport(lost, report.time, None)


def count_copied_bytes(attempt: Attempt) -> int:
    intent_id = attempt.record.copy_intent_id
    reports = attempt.node_reports.values()
    return sum(r.capacity.copied_bytes for r in reports if r.request.copy_intent_id == intent_id)


def record_unreachable(attempt: Attempt, node: int, start_time: float) -> None:
    if node not in attempt.unreachable_times:
        attempt.unreachable_times[node] = start_time
        # An outage of several nodes is one interruption.
        attempt.interruption_count += attempt.now - attempt.interruption_time > RETRY_SECONDS
        attempt.interruption_time = attempt.now
