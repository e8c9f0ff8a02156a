"""From commit until the array has all its copies. Meanwhile the source's pin is the second copy.

The copies of each round have their own intent. A new round discards them, so they never occupy
memory that a lost receiver's rows, or another placement, need.
"""

from msgspec.structs import replace

from shardwire.errors import DataUnavailableError, InsufficientMemoryError
from shardwire.maintenance.messages import RelocateRequest
from shardwire.model import Shard
from shardwire.transfer.coordinator import (
    delivery,
    events,
    pinning,
    planning,
    reporting,
    reservations,
)
from shardwire.transfer.coordinator.attempt import (
    MAX_REPEAT_COUNT,
    RENEWAL_SECONDS,
    RESTART_WAIT_SECONDS,
    Attempt,
)
from shardwire.transfer.coordinator.events import RECORD_KEY
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS


def replicate_array(attempt: Attempt) -> None:
    pinning.renew_pin(attempt, "committed")
    if attempt.is_retired:
        return _finish_replication(attempt, None)
    reservations.reserve_memory(attempt, MAX_POLL_SECONDS)
    planning.revise_plan(attempt)
    shards = {part.id: attempt.get_shard(part) for part in attempt.parts}
    is_published = shards == attempt.published_shards and not attempt.has_lost_copies
    if is_published and _has_reservations(attempt):
        _copy_shards(attempt)
    else:
        attempt.ready_time = None
        if not is_published and all(shards.values()) and attempt.can_issue(RECORD_KEY):
            record = attempt.record.publish_parts(attempt.list_shards())
            record = replace(record, copy_round=record.copy_round + attempt.has_lost_copies)
            reporting.save_record(attempt, record, shards=attempt.list_shards())
    if attempt.ready_time is None:
        delivery.poll_parts(attempt, RENEWAL_SECONDS)
    _report_stall(attempt)
    # The deletion of the version ends its replication.
    if attempt.can_issue(RECORD_KEY) and attempt.has_passed(attempt.load_time + MAX_POLL_SECONDS):
        attempt.issue_command(events.LoadRecord(RECORD_KEY))


def set_published_shards(attempt: Attempt, shards: tuple[Shard, ...] | None) -> None:
    attempt.is_retired = shards is None
    # Release 0.2.0 did not record published_parts.
    pairs = zip(attempt.record.published_parts or attempt.record.parts, shards or (), strict=False)
    published = {
        part.id: shard
        for part, shard in pairs
        if shard.row_count and (shard.node, shard.row_count) == (part.node, part.stop - part.start)
    }
    if published != attempt.published_shards:
        attempt.published_shards, attempt.copied_shards = published, {}


def reset_round(attempt: Attempt) -> None:
    attempt.copied_shards, attempt.ready_time = {}, None
    attempt.backoffs = {key: item for key, item in attempt.backoffs.items() if key[0] != "copy"}
    attempt.has_lost_copies = attempt.has_full_target = False
    attempt.incarnations = {n: r.capacity.incarnation for n, r in attempt.node_reports.items()}
    if attempt.record.copy_round <= 1 + MAX_REPEAT_COUNT:
        attempt.peak_copied_bytes = 0


def _has_reservations(attempt: Attempt) -> bool:
    return attempt.placement.is_complete and all(
        reservations.is_confirmed(attempt, node) and not attempt.node_reports[node].capacity.refusal
        for node in attempt.placement.copy_bytes
    )


def _copy_shards(attempt: Attempt) -> None:
    record = attempt.record
    for part in attempt.parts:
        key = ("copy", part.id)
        if part.id not in attempt.copied_shards and attempt.can_issue(key):
            shard = attempt.published_shards[part.id]
            request = RelocateRequest(
                record.copy_intent_id,
                shard,
                record.replicas,
                excluded_nodes=frozenset(shard.extent_holders) - record.list_nodes(),
                is_background=False,
                target_groups=attempt.placement.target_groups[part.id],
            )
            attempt.issue_command(events.CopyShard(key, part, request))
    if len(attempt.copied_shards) < len(attempt.parts):
        attempt.ready_time = None
    elif _confirm_holders(attempt):
        shards = tuple(attempt.copied_shards.get(p.id) or Shard(p.node) for p in record.parts)
        _finish_replication(attempt, shards)


def _confirm_holders(attempt: Attempt) -> bool:
    """Return whether every holder has shown its incarnation since the last copy was made."""
    if attempt.ready_time is None:
        attempt.ready_time = attempt.now
    reports, min_time = attempt.node_reports, attempt.ready_time
    nodes = [node for node in attempt.placement.copy_bytes if reports[node].time < min_time]
    for node in nodes:
        reservations.send_reservation(attempt, node)
    return not nodes


def record_copy(attempt: Attempt, command: events.CopyShard, shard: Shard | None) -> None:
    if shard is not None and _is_current(attempt, command):
        attempt.copied_shards = {**attempt.copied_shards, command.part.id: shard}


def record_copy_failure(attempt: Attempt, command: events.CopyShard, error: Exception) -> None:
    if isinstance(error, InsufficientMemoryError) and _is_current(attempt, command):
        attempt.has_full_target = True


def _is_current(attempt: Attempt, command: events.CopyShard) -> bool:
    request, shard = command.request, attempt.published_shards.get(command.part.id)
    return request.intent_id == attempt.record.copy_intent_id and request.shard == shard


def _finish_replication(attempt: Attempt, shards: tuple[Shard, ...] | None) -> None:
    if attempt.can_issue(RECORD_KEY):
        attempt.finish_phase("replicate")
        record = attempt.record.update_status(is_replicated=True, error=None, error_type=None)
        reporting.save_record(attempt, replace(record, is_stalled=False), shards=shards)


def _report_stall(attempt: Attempt) -> None:
    """Put the cause of a stall in the status, and remove it once replication continues."""
    record = attempt.record
    # Only whole copies are progress. Without a fault, a slow link may be in the middle of one.
    cause = reporting.get_stall_cause(attempt)
    timeout = max(record.stall_timeout, 0.0 if cause else RESTART_WAIT_SECONDS)
    is_overdue = attempt.has_passed(attempt.progress_time + timeout + MAX_POLL_SECONDS)
    if not attempt.can_issue(RECORD_KEY):
        return
    if is_overdue and (not record.is_stalled or attempt.is_pin_lost):
        is_full = attempt.has_full_target or reservations.list_refusing_nodes(attempt)
        record = record.update_status(
            error=reporting.describe_stall(attempt, "replicating"),
            error_type=(InsufficientMemoryError if is_full else DataUnavailableError).__name__,
        )
        attempt.has_progressed = False
        # Without the pin this coordinator can save no rows, so background repair takes over.
        reporting.save_record(attempt, replace(record, is_stalled=not attempt.is_pin_lost))
    elif record.is_stalled and attempt.has_progressed and not is_overdue:
        record = record.update_status(error=None, error_type=None)
        reporting.save_record(attempt, replace(record, is_stalled=False))
