"""Keeps each node's reservation equal to the plan's. The replies also show which nodes are lost."""

import math
from collections import defaultdict
from collections.abc import Iterable

from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.attempt import (
    RESTART_WAIT_SECONDS,
    RETRY_SECONDS,
    Attempt,
    NodeReport,
    Receiver,
)
from shardwire.transfer.holders import compute_reservations
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS, Capacity, ReserveRequest

# Once a reply is this late, the other holders of the node's stripes may receive them.
_SILENCE_SECONDS = 2 * MAX_POLL_SECONDS
# A receiver may restart empty after it reports, so an older report is confirmed before it is used.
_MAX_REPORT_AGE_SECONDS = 0.05


def apply_plan(attempt: Attempt) -> None:
    """Derive each node's stripes and reservation from the proposal, or else from the record."""
    record, node_stripes = attempt.plan.proposal or attempt.record, defaultdict(list)
    for stripe in list_stripes(record.parts):
        for node in stripe.holders:
            node_stripes[node].append(stripe)
    attempt.plan.node_stripes = {node: tuple(each) for node, each in node_stripes.items()}
    sizes = compute_reservations(record.parts)
    # A node may have rows from a replaced early plan, or have left the plan of a shuffle.
    asks_all_nodes = attempt.plan.asks_all_nodes or not record.is_plan_early
    members = attempt.members if asks_all_nodes else {}
    live_nodes = [node for node, member in members.items() if member.is_alive]
    # Only a recorded plan is certain never to give way to the early one.
    stored = attempt.stored_record
    has_replaced_plan = bool(stored.parts) and not (stored.is_plan_early or stored.shuffle)
    attempt.plan.reservations = {
        node: ReserveRequest(
            record.fence, sizes[node], frees_early_rows=has_replaced_plan and not sizes[node]
        )
        for node in sorted({*live_nodes, *record.list_nodes()})
    }


def reserve_memory(attempt: Attempt, interval_seconds: float) -> None:
    """Send each reservation that has changed or is old. A restart loses it."""
    for node in attempt.plan.reservations:
        if not is_confirmed(attempt, node) or attempt.has_passed(
            attempt.nodes.reports[node].time + interval_seconds
        ):
            _send_reservation(attempt, node)


def record_stored_bytes(attempt: Attempt) -> None:
    """Count a new peak as progress. The copies of reused extents show only in the stored bytes."""
    held_bytes = sum([report.capacity.held_bytes for report in attempt.nodes.reports.values()])
    if held_bytes > attempt.publication.peak_held_bytes:
        attempt.publication.peak_held_bytes = held_bytes
        attempt.record_activity(0.0)


def _send_reservation(attempt: Attempt, node: int) -> None:
    if attempt.can_issue(key := ("reserve", node)):
        request = attempt.plan.reservations[node]
        attempt.issue_command(events.ReserveMemory(key, node, request, attempt.now))


def confirm_incarnations(attempt: Attempt, nodes: Iterable[int]) -> bool:
    """Return whether each of `nodes` has shown its incarnation since all else was ready."""
    publication = attempt.publication
    if publication.ready_time is None:
        publication.ready_time = attempt.now
    return _request_reports(attempt, nodes, publication.ready_time - _MAX_REPORT_AGE_SECONDS)


def prepare_confirmation(attempt: Attempt) -> None:
    """Ask beside the last assemblies. If those are short, confirm_incarnations needs no call."""
    _request_reports(attempt, attempt.plan.node_stripes, attempt.now - _MAX_REPORT_AGE_SECONDS / 2)


def _request_reports(attempt: Attempt, nodes: Iterable[int], min_time: float) -> bool:
    """Return whether each of `nodes` has reported since `min_time`, and ask the others."""
    has_reports = True
    for node in sorted(attempt.plan.reservations.keys() & nodes):
        report, receiver = attempt.nodes.reports.get(node), attempt.delivery.receivers.get(node)
        time = max(report.time, receiver.report_time if receiver else -math.inf) if report else None
        if time is None or time < min_time:
            has_reports = False
            _send_reservation(attempt, node)
    return has_reports


def is_confirmed(attempt: Attempt, node: int) -> bool:
    """Return whether the node has answered its current reservation, even with a refusal."""
    report = attempt.nodes.reports.get(node)
    return (
        report is not None
        and node not in attempt.nodes.unreachable_times
        and report.request == attempt.plan.reservations.get(node)
    )


def is_alive(attempt: Attempt, node: int) -> bool:
    return node in attempt.members and attempt.members[node].is_alive


def get_restart_wait_seconds(attempt: Attempt) -> float:
    """Return for how long a node may fail before other nodes replace it."""
    return min(RESTART_WAIT_SECONDS, attempt.record.stall_timeout / 3)


def list_silent_nodes(attempt: Attempt) -> tuple[frozenset[int], frozenset[int]]:
    """Return the nodes that neither answer nor serve copies, and those of them that are lost."""
    due_times, poll_seconds = dict(attempt.nodes.unreachable_times), attempt.get_poll_seconds()
    for (kind, node), start_time in attempt.pending.items():
        if kind in ("reserve", "poll") and isinstance(node, int):
            due_time = start_time + (poll_seconds if kind == "poll" else 0.0)
            due_times[node] = min(due_time, due_times.get(node, due_time))
    silent_nodes, lost_nodes = set(), set()
    wait_seconds = get_restart_wait_seconds(attempt)
    for node, due_time in due_times.items():
        time = max(due_time, attempt.nodes.serving_times.get(node, due_time))
        if attempt.has_passed(time + _SILENCE_SECONDS):
            silent_nodes.add(node)
            if node in attempt.nodes.unreachable_times and attempt.has_passed(time + wait_seconds):
                lost_nodes.add(node)
    return frozenset(silent_nodes), frozenset(lost_nodes)


def list_refusing_nodes(attempt: Attempt) -> list[int]:
    reports = attempt.nodes.reports.items()
    return [n for n, report in reports if report.capacity.refusal and is_confirmed(attempt, n)]


def describe_refusal(attempt: Attempt, node: int) -> str:
    total_bytes = sum(request.byte_count for request in attempt.plan.reservations.values())
    need, plan = "with its copies", (attempt.plan.proposal or attempt.record).shuffle
    if plan is not None:
        need = "at its peak, with its copies and staged rows"
        if plan.order.partition_indices:
            need += f"; its largest partition has {plan.largest_partition_bytes} bytes"
    return (
        f"the slice needs {total_bytes} bytes {need}, and its share does not fit on "
        f"destination node {node}: {attempt.nodes.reports[node].capacity.refusal}"
    )


def get_capacities(attempt: Attempt, nodes: Iterable[int]) -> dict[int, int]:
    """Return each reporting node's free bytes, plus those that the attempt already has there."""
    reports = attempt.nodes.reports
    capacities = {node: reports[node].capacity for node in nodes if node in reports}
    return {n: c.available_bytes + c.held_bytes + c.reserved_bytes for n, c in capacities.items()}


def record_capacity(attempt: Attempt, command: events.ReserveMemory, capacity: Capacity) -> None:
    node, nodes, delivery = command.node, attempt.nodes, attempt.delivery
    nodes.unreachable_times.pop(node, None)
    nodes.reports[node] = NodeReport(command.request, capacity, command.start_time)
    if (incarnation := nodes.incarnations.get(node)) == capacity.incarnation:
        return
    nodes.incarnations = {**nodes.incarnations, node: capacity.incarnation}
    if incarnation is not None and attempt.record.parts:
        attempt.record_loss(node)
        delivery.lost_wire_bytes += attempt.get_status(node).wire_bytes
        delivery.receivers[node] = Receiver()


def record_unreachable(attempt: Attempt, node: int, start_time: float) -> None:
    if node not in attempt.nodes.unreachable_times:
        attempt.nodes.unreachable_times[node], timers = start_time, attempt.timers
        if not attempt.record.parts:
            # The source counts, and no receiver has work to repeat.
            return
        attempt.record_outage(node)
        # An outage of several nodes is one interruption.
        timers.interruption_count += attempt.now - timers.interruption_time > RETRY_SECONDS
        timers.interruption_time = attempt.now
