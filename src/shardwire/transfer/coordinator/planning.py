"""Makes the first plan from the source's count, and changes it when nodes are lost or full."""

import zlib
from collections import Counter
from collections.abc import Collection, Mapping
from itertools import chain

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.catalog import Transaction
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, InvalidRequestError
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import (
    CopyPlan,
    GroupedSizes,
    apply_grouped_sizes,
    compute_placement,
    count_shard_rows,
    divide_part,
    find_copy_plan,
    fits_capacities,
    list_unsized_parts,
    plan_grouped_copies,
)
from shardwire.transfer.coordinator import events, pinning, reporting, reservations
from shardwire.transfer.coordinator.attempt import (
    RENEWAL_SECONDS,
    RESTART_WAIT_SECONDS,
    RETRY_SECONDS,
    Attempt,
)
from shardwire.transfer.coordinator.events import COUNT_KEY, RECORD_KEY, SliceCount
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS, Part
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.reuse.parts import plan_parts

_MAX_REFUSAL_COUNT = 5


def count_slice(attempt: Attempt, snapshot: Snapshot) -> None:
    if attempt.can_issue(COUNT_KEY):
        finds_reuse = attempt.record.status.request.replace and not attempt.record.parts
        attempt.issue_command(events.CountSlice(COUNT_KEY, snapshot, finds_reuse))


def record_count(attempt: Attempt, command: events.CountSlice, count: SliceCount) -> None:
    attempt.count = count


def record_sizes(attempt: Attempt, command: events.SizeParts, sizes: GroupedSizes) -> None:
    attempt.grouped_sizes = {**attempt.grouped_sizes, **sizes}


def plan_transfer(attempt: Attempt) -> None:
    """Count the slice, divide it and reserve its memory, all or nothing."""
    if attempt.snapshot is None or attempt.queue_position:
        return
    if attempt.count is None or attempt.record.status.state != "counting":
        if attempt.count is None:
            count_slice(attempt, attempt.snapshot)
        # A long count leaves time for the TLS handshakes that the reservations need.
        if attempt.has_passed(attempt.phase_start_time + RETRY_SECONDS):
            reservations.reserve_memory(attempt, RENEWAL_SECONDS)
        return
    if attempt.proposal is not None:
        _review_proposal(attempt, attempt.proposal)
    if attempt.failure is not None:
        return
    is_sizing = COUNT_KEY in attempt.pending
    if attempt.proposal is None and not is_sizing and attempt.has_passed(attempt.next_plan_time):
        _propose_plan(attempt, attempt.snapshot, attempt.count)
    reservations.reserve_memory(attempt, RENEWAL_SECONDS)


def _list_usable_nodes(attempt: Attempt) -> list[int]:
    members = attempt.members.items()
    return [n for n, m in members if is_writable(m) and n not in attempt.unreachable_times]


def _propose_plan(attempt: Attempt, snapshot: Snapshot, count: SliceCount) -> None:
    record, nodes = attempt.record, _list_usable_nodes(attempt)
    if not attempt.plan_count:
        attempt.finish_phase("count")
    partition, prefix = record.status.request.partition, attempt.generate_part_prefix()
    try:
        arguments = (attempt.members, nodes, partition, record.replicas, prefix)
        parts, copy_plan = plan_parts(
            count.shard_runs, count.reuse, *arguments, may_delegate=not attempt.refusal_count
        )
    except DataUnavailableError as error:
        attempt.plan_fault = str(error)
        return
    except InvalidRequestError as error:
        attempt.failure = error
        return
    total = sum_sizes(list(chain.from_iterable(count.shard_runs)))
    if attempt.refusal_count:
        capacities = _get_capacities(attempt, nodes)
        limits = (capacities, attempt.members, record.replicas)
        if not (fitting_plan := find_copy_plan(parts, *limits)):
            # The count's bound does not fit, but the exact size may.
            if unsized := list_unsized_parts(parts, attempt.grouped_sizes):
                if attempt.can_issue(COUNT_KEY):
                    attempt.issue_command(
                        events.SizeParts(COUNT_KEY, snapshot, unsized, capacities)
                    )
                return
            parts = apply_grouped_sizes(parts, attempt.grouped_sizes)
        copy_plan = fitting_plan or plan_grouped_copies(parts, *limits) or copy_plan
    # An answer to an earlier proposal must not count for an equal one.
    attempt.node_reports.clear()
    attempt.proposal = replace(
        record.update_status(
            state="streaming", row_count=total.row_count, logical_bytes=total.logical_bytes
        ),
        source_layout=count.layout,
        source_row_counts=count_shard_rows(count.shard_runs),
        parts=parts,
        copy_plan=copy_plan,
    )
    reservations.apply_plan(attempt)
    _review_proposal(attempt, attempt.proposal)


def _review_proposal(attempt: Attempt, proposal: TransferRecord) -> None:
    """Once every node has answered or failed, save the proposal or withdraw it."""
    nodes = proposal.list_nodes()
    unreachable = nodes & attempt.unreachable_times.keys()
    if RECORD_KEY in attempt.pending or not all(
        reservations.is_confirmed(attempt, node) for node in nodes - unreachable
    ):
        return
    if 2 * len(unreachable) > len(nodes) and not attempt.has_repeated_reservation:
        # If most nodes time out at once, the likelier cause is this node. Ask them once more.
        attempt.has_repeated_reservation = True
        attempt.unreachable_times.clear()
        attempt.node_reports.clear()
        return
    if refusing_nodes := reservations.list_refusing_nodes(attempt):
        _record_refusal(attempt, refusing_nodes[0])
    elif nodes.issubset(_list_usable_nodes(attempt)):
        if attempt.can_issue(RECORD_KEY):
            attempt.finish_phase("reserve")
            _save_plan(attempt, proposal)
        return
    attempt.proposal = None
    reservations.apply_plan(attempt)


def _record_refusal(attempt: Attempt, node: int) -> None:
    attempt.refusal_count += 1
    if attempt.refusal_count == _MAX_REFUSAL_COUNT:
        attempt.failure = InsufficientMemoryError(reservations.describe_refusal(attempt, node))
    # Racing transfers can each take some of the nodes. Different delays let one take all.
    seed = f"{attempt.refusal_count}/{attempt.record.intent_id}".encode()
    attempt.next_plan_time = attempt.now + RETRY_SECONDS * zlib.crc32(seed) / 2**32


def _save_plan(attempt: Attempt, record: TransferRecord) -> None:
    # Either a drain finds this plan in the catalog, or the plan was made with the drain in view.
    reporting.save_record(attempt, record, Transaction({CHANGE_KEY: attempt.members_revision}))


def revise_plan(attempt: Attempt) -> None:
    """Move the rows and copies of lost nodes, and find room for copies that have none."""
    record = attempt.record
    lost_nodes = _list_lost_nodes(attempt)
    lacks_room = record.is_replicating and (
        (attempt.has_full_target and attempt.has_passed(attempt.next_round_time))
        or not attempt.placement.is_complete
        or reservations.list_refusing_nodes(attempt)
    )
    returned_parts = _list_returned_parts(attempt) if record.is_replicating else []
    is_underestimated = attempt.correct_parts() != record.parts
    if not (lost_nodes or lacks_room or returned_parts or is_underestimated):
        attempt.plan_fault = None
        return
    if not attempt.can_issue(RECORD_KEY) or not attempt.has_passed(attempt.next_plan_time):
        return
    attempt.next_plan_time = attempt.now + MAX_POLL_SECONDS
    capacities = _get_capacities(attempt, sorted({*_list_usable_nodes(attempt)} - lost_nodes))
    for node in capacities.keys() - {part.node for part in returned_parts}:
        capacities[node] -= _get_superseded_bytes(attempt, node)
    parts = (
        _restore_parts(record.parts, returned_parts)
        if returned_parts
        else _move_lost_parts(attempt, lost_nodes, capacities)
    )
    is_required = bool(returned_parts or lost_nodes or is_underestimated)
    if parts and (copy_plan := _choose_copy_plan(attempt, parts, capacities, is_required)):
        if attempt.has_full_target:
            attempt.next_round_time = attempt.now + RESTART_WAIT_SECONDS
        record = record.replace_parts(parts, record.published_parts)
        _save_plan(attempt, replace(record, copy_plan=copy_plan, copy_round=record.copy_round + 1))


def _get_superseded_bytes(attempt: Attempt, node: int) -> int:
    """Return the size of the rows that a node still holds of the parts that were moved from it."""
    if attempt.placement.row_bytes[node] or not reservations.is_confirmed(attempt, node):
        return 0
    return attempt.node_reports[node].capacity.row_bytes


def _list_returned_parts(attempt: Attempt) -> list[Part]:
    """Return the published parts that are being pulled again, though their node is back."""
    parts, sizes = attempt.record.list_superseded_parts(), Counter[int]()
    for part in parts:
        # Links do not count as stored rows, but the part's manifest does.
        sizes[part.node] += 1 if part.reuse else part.stored_bytes
    return [part for part in parts if _get_superseded_bytes(attempt, part.node) >= sizes[part.node]]


def _restore_parts(parts: tuple[Part, ...], published_parts: list[Part]) -> tuple[Part, ...]:
    for part in published_parts:
        indices = [i for i, p in enumerate(parts) if part.start <= p.start < p.stop <= part.stop]
        parts = (*parts[: indices[0]], part, *parts[indices[-1] + 1 :])
    return parts


def _choose_copy_plan(
    attempt: Attempt, parts: tuple[Part, ...], capacities: Mapping[int, int], is_required: bool
) -> CopyPlan | None:
    """Return None if the current plan should stay."""
    record, members = attempt.record, attempt.members
    plan = find_copy_plan(parts, capacities, members, record.replicas, attempt.has_full_target)
    if plan is not None or not is_required:
        return plan
    # Committed rows take the copies' memory. Uncommitted ones wait for their node instead.
    plan = CopyPlan(tuple(capacities) if record.replicas > 1 else ())
    _, row_bytes, copy_bytes, _ = compute_placement(parts, plan, members, record.replicas)
    if fits_capacities(row_bytes if record.is_replicating else row_bytes + copy_bytes, capacities):
        return plan
    attempt.plan_fault = "the other destination nodes have no memory for a lost node's share"
    return None


def _list_lost_nodes(attempt: Attempt) -> set[int]:
    lost_nodes = {node for node in attempt.unreachable_times if reservations.is_lost(attempt, node)}
    for part in attempt.parts:
        is_unusable = attempt.is_unreliable(part.node) or _lacks_row_memory(attempt, part.node)
        if is_unusable and not attempt.get_shard(part):
            lost_nodes.add(part.node)
    return lost_nodes and lost_nodes & attempt.record.list_nodes()


def _lacks_row_memory(attempt: Attempt, node: int) -> bool:
    """Return whether other arrays took the node's memory while a restart left it unreserved."""
    report = attempt.node_reports.get(node)
    if report is None or not report.capacity.refusal:
        return False
    return _get_capacities(attempt, [node])[node] < report.request.byte_count


def _move_lost_parts(
    attempt: Attempt, lost_nodes: Collection[int], capacities: Mapping[int, int]
) -> tuple[Part, ...] | None:
    """Return the parts with their known sizes, or None if the lost ones cannot be pulled again."""
    free_bytes = {
        node: capacity - attempt.placement.row_bytes[node]
        for node, capacity in capacities.items()
        if not attempt.is_unreliable(node) and not _get_superseded_bytes(attempt, node)
        # Until it answers, a node that has returned may still hold the rows that left it.
        if attempt.placement.row_bytes[node] or reservations.is_confirmed(attempt, node)
    }
    parts = []
    for part in attempt.correct_parts():
        if part.node not in lost_nodes or part.start == part.stop:
            parts.append(replace(part, stored_bytes=(attempt.get_shard(part) or part).stored_bytes))
        elif free_bytes and pinning.is_source_usable(attempt):
            for successor in divide_part(part, free_bytes, attempt.generate_part_prefix()):
                free_bytes[successor.node] -= successor.stored_bytes
                parts.append(successor)
        else:
            return None
    return tuple(parts)


def _get_capacities(attempt: Attempt, nodes: Collection[int]) -> dict[int, int]:
    """Return each reporting node's free bytes, plus those that the attempt already has there."""
    reports = {node: attempt.node_reports[node] for node in nodes if node in attempt.node_reports}
    return {n: r.capacity.available_bytes + r.capacity.attempt_bytes for n, r in reports.items()}
