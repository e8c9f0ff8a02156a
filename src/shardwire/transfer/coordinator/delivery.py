"""Polls the receivers until every part is sealed, and then commits."""

import math
from collections.abc import Sequence
from itertools import accumulate

from shardwire.catalog import Transaction
from shardwire.limits import MAX_PAYLOAD_BYTES
from shardwire.planning import intersect_range
from shardwire.store.segment import PAGE_BYTES
from shardwire.transfer.assignment import count_shard_rows
from shardwire.transfer.coordinator import events, pinning, planning, reporting, reservations
from shardwire.transfer.coordinator.attempt import (
    MAX_REPEAT_COUNT,
    RENEWAL_SECONDS,
    Attempt,
    PartReport,
)
from shardwire.transfer.coordinator.events import OWNER_KEY, RECORD_KEY
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import (
    MIN_POLL_SECONDS,
    Part,
    PartStatus,
    PollRequest,
    ReceiveRequest,
    SourceRange,
)

# An owner that sends more than this fraction of a receiver's share needs help from its replicas.
_SENDER_BOUND_SHARE = 0.7
# They can help only if it also sends this multiple of the mean over all source nodes.
_UNEVEN_SHARE_FACTOR = 1.15
# The pin's extension overlaps this much streaming. A cut after it leaves a long-lived pin.
_NEARLY_DELIVERED_SECONDS = 0.3
# A receiver may restart empty after it reports, so an older report is confirmed before commit.
MAX_REPORT_AGE_SECONDS = 0.05
# One chunk in this many, or one page in this many, is within the reservations' margin.
_MIN_CHUNK_COUNT = 32


def stream_and_commit(attempt: Attempt) -> None:
    needs_copies = attempt.record.needs_copies
    is_delivered = all(
        attempt.get_shard(part)
        and attempt.unreachable_times.keys().isdisjoint(
            (part.node, *attempt.part_reports[part.id].status.holder_incarnations)
        )
        for part in attempt.parts
    )
    if is_delivered and not attempt.is_delivered:
        attempt.finish_phase("stream")
    attempt.is_delivered = is_delivered
    is_committing = needs_copies and (
        is_delivered or attempt.has_tried_commit or _is_nearly_delivered(attempt)
    )
    pinning.renew_pin(attempt, "committing" if is_committing else "sending")
    has_second_copy = not needs_copies or attempt.pin_phase == "committing"
    if not (is_delivered and has_second_copy and attempt.grant_conditions is not None):
        attempt.ready_time = None
    elif attempt.snapshot is not None and attempt.can_issue(RECORD_KEY):
        _commit_if_confirmed(attempt, attempt.snapshot)
    poll_parts(attempt, RENEWAL_SECONDS)
    _authorize_owner(attempt)
    reservations.reserve_memory(attempt, RENEWAL_SECONDS)
    planning.revise_plan(attempt)


def _authorize_owner(attempt: Attempt) -> None:
    if attempt.can_issue(OWNER_KEY) and (
        attempt.grant_conditions is None or attempt.has_passed(attempt.grant_time + RENEWAL_SECONDS)
    ):
        attempt.issue_command(events.AuthorizeOwner(OWNER_KEY))


def record_grants(attempt: Attempt, command: events.Command, conditions: Transaction) -> None:
    attempt.grant_conditions, attempt.grant_time = conditions, attempt.now


def _is_nearly_delivered(attempt: Attempt) -> bool:
    reports = attempt.part_reports
    if not reports or attempt.now - attempt.progress_time > 2 * attempt.get_poll_seconds():
        return False
    # In a short transfer most parts have not reported yet, but are just as far.
    scale = len(attempt.parts) / len(reports)
    if scale > 1 and not any(report.status.shard for report in reports.values()):
        return False
    row_count = scale * sum([report.status.row_count for report in reports.values()])
    remaining_row_count = attempt.record.status.row_count - row_count
    seconds = attempt.now - attempt.start_time
    return seconds * remaining_row_count < _NEARLY_DELIVERED_SECONDS * row_count


def _commit_if_confirmed(attempt: Attempt, snapshot: Snapshot) -> None:
    if attempt.ready_time is None:
        attempt.ready_time = attempt.now
    min_time = attempt.ready_time - MAX_REPORT_AGE_SECONDS
    if any(report.time < min_time for report in attempt.part_reports.values()):
        return
    attempt.has_tried_commit = True
    attempt.finish_phase("commit")
    shards = attempt.list_shards()
    record = attempt.record.replace_parts(attempt.correct_parts(), ())
    record = record.publish_parts(shards).update_status(
        state="committed",
        logical_bytes=sum(shard.logical_bytes for shard in shards),
        reused_row_count=sum(r.status.reused_row_count for r in attempt.part_reports.values()),
        is_replicated=not attempt.record.needs_copies,
    )
    reporting.save_record(attempt, record, attempt.grant_conditions, shards, snapshot.schema)


def poll_parts(attempt: Attempt, interval_seconds: float) -> None:
    """Keep a poll open for each incomplete part, and confirm the others at an interval."""
    snapshot = attempt.snapshot
    if snapshot is None:
        return
    # Recovery on the source can divide the same rows into other shards. The parts stay valid.
    if snapshot.layout not in (
        attempt.record.source_layout,
        attempt.count and attempt.count.layout,
    ):
        return planning.count_slice(attempt, snapshot)
    min_time = (
        -math.inf if attempt.ready_time is None else attempt.ready_time
    ) - MAX_REPORT_AGE_SECONDS
    for part in attempt.parts:
        key = ("poll", part.id)
        if not attempt.can_issue(key) or not reservations.is_confirmed(attempt, part.node):
            continue
        report = attempt.part_reports.get(part.id)
        if report is not None and not attempt.has_passed(report.next_poll_time):
            continue
        is_complete = report is not None and attempt.get_shard(part) and report.time >= min_time
        if report and is_complete and not attempt.has_passed(report.time + interval_seconds):
            continue
        seconds = attempt.get_poll_seconds()
        request: ReceiveRequest | PollRequest = PollRequest(attempt.record.fence, part.id, seconds)
        if report is None or report.snapshot is not snapshot or attempt.list_lost_holders(part):
            request, seconds = _build_request(attempt, part, snapshot), MIN_POLL_SECONDS
        attempt.issue_command(events.PollPart(key, part, request, snapshot, attempt.now + seconds))


def record_report(attempt: Attempt, command: events.PollPart, status: PartStatus | None) -> None:
    part, previous = command.part, attempt.part_reports.get(command.part.id)
    if part.id not in attempt.placement.target_groups:
        return
    if status is None:
        if previous is not None:
            attempt.part_reports[part.id] = previous._replace(snapshot=None)
        return
    report_time = min(attempt.now, command.reply_time)
    attempt.part_reports[part.id] = PartReport(
        status, report_time, command.snapshot, -math.inf if status.shard else command.reply_time
    )
    row_count = (
        previous.status.row_count if previous else attempt.inherited.row_counts.get(part.id, 0)
    )
    is_wiped = previous is not None and previous.status.incarnation != status.incarnation
    if previous is not None and is_wiped:
        attempt.lost_wire_bytes += previous.status.wire_bytes
    if is_wiped or status.row_count < row_count:
        attempt.record_loss(part.node)
    # A node that keeps leaving and returning makes the others pull its rows again and again.
    is_repeated = attempt.record.is_replicating and attempt.record.copy_round > 3 * MAX_REPEAT_COUNT
    if is_repeated or attempt.is_unreliable(part.node):
        return
    if status.row_count > row_count:
        attempt.record_progress(status.idle_seconds or 0.0)
    elif status.idle_seconds is not None:
        attempt.record_activity(status.idle_seconds)


def _get_source_offsets(attempt: Attempt, snapshot: Snapshot) -> Sequence[int]:
    row_counts = attempt.record.source_row_counts
    if attempt.count is not None and snapshot.layout != attempt.record.source_layout:
        row_counts = count_shard_rows(attempt.count.shard_runs)
    return [0, *accumulate(row_counts)]


def _get_max_chunk_bytes(attempt: Attempt, part: Part) -> int:
    """Each share of the copies can be one extent too large, which the spare memory must cover."""
    reports = [r for r in attempt.node_reports.values() if r.request.copy_bytes]
    free_bytes = min(
        [0 if r.capacity.refusal else r.capacity.available_bytes for r in reports],
        default=MAX_PAYLOAD_BYTES,
    )
    spare_bytes = free_bytes // len(attempt.placement.target_groups[part.id])
    row_bytes = attempt.placement.row_bytes[part.node]
    return max(spare_bytes, row_bytes // _MIN_CHUNK_COUNT, _MIN_CHUNK_COUNT * PAGE_BYTES)


def _build_request(attempt: Attempt, part: Part, snapshot: Snapshot) -> ReceiveRequest:
    record, count, offsets = attempt.record, attempt.count, _get_source_offsets(attempt, snapshot)
    overlaps = intersect_range(offsets, part.start, part.stop)
    largest_share = max(offsets[index + 1] - offsets[index] for index, _, _ in overlaps)
    # The successors of a lost receiver share a few owners, while the other source nodes are idle.
    missing_row_count = offsets[-1] - sum(r.status.row_count for r in attempt.part_reports.values())
    max_owner_share = max(
        _SENDER_BOUND_SHARE * (part.stop - part.start),
        _UNEVEN_SHARE_FACTOR * missing_row_count / max(1, len(snapshot.addresses)),
    )
    sources = tuple(
        SourceRange(
            snapshot.shards[index],
            start - offsets[index],
            stop - offsets[index],
            count.pieces.get(snapshot.shards[index], ()) if count else (),
        )
        for index, start, stop in overlaps
    )
    shards = [source.shard.shard for source in sources]
    nodes = {node for s in shards for node in (*s.manifest_holders, *s.extent_holders)}
    unplanned_nodes = {*part.reuse.holders} - record.list_nodes() if part.reuse else set()
    return ReceiveRequest(
        fence=record.fence,
        transfer_id=record.status.id,
        source_cluster=record.status.request.source_cluster,
        part=part,
        ticket=snapshot.ticket,
        sources=sources,
        max_chunk_bytes=_get_max_chunk_bytes(attempt, part),
        is_sender_bound=largest_share > max_owner_share or part.reuse is not None,
        addresses=tuple(address for address in snapshot.addresses if address.node in nodes),
        suspects=tuple(nodes & {*snapshot.suspects, *(count.suspects if count else ())}),
        lost_holders=attempt.list_lost_holders(part) | unplanned_nodes,
    )
