"""From commit until the array has all its copies. Meanwhile the source's pin is the second copy."""

from msgspec.structs import replace

from shardwire.errors import DataUnavailableError, InsufficientMemoryError
from shardwire.model.metadata import Shard
from shardwire.transfer.coordinator import (
    abandonment,
    assembling,
    dispatch,
    events,
    pinning,
    planning,
    reporting,
    reservations,
)
from shardwire.transfer.coordinator.attempt import RESTART_WAIT_SECONDS, Attempt, Holdings
from shardwire.transfer.coordinator.events import RECORD_KEY
from shardwire.transfer.coordinator.holdings import update_holdings
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS


def replicate_array(attempt: Attempt) -> None:
    pinning.renew_pin(attempt, "committed")
    if attempt.publication.shards is None:
        return _finish_replication(attempt, None)
    holdings = update_holdings(attempt)
    is_ending = attempt.record.is_stalled and abandonment.cannot_finish(attempt, holdings)
    is_published = False
    if attempt.publication.shards:
        is_published = _publish_shards(attempt, holdings, is_ending)
        dispatch.dispatch_stripes(attempt, holdings)
    reservations.reserve_memory(attempt, MAX_POLL_SECONDS)
    planning.revise_plan(attempt, holdings)
    _report_stall(attempt, is_ending, is_published)
    # The deletion of the version ends its replication.
    if attempt.can_issue(RECORD_KEY) and attempt.has_passed(attempt.load_time + MAX_POLL_SECONDS):
        attempt.issue_command(events.LoadRecord(RECORD_KEY))


def _publish_shards(attempt: Attempt, holdings: Holdings, is_ending: bool) -> bool:
    """Replace the manifests that name only lost holders, and finally all of them.

    Return whether the published manifests list all rows that the receivers have.
    """
    record, publication = attempt.record, attempt.publication
    readable = assembling.assemble_shards(attempt, holdings, 1, allows_missing=is_ending)
    shards = assembling.list_shards(attempt, readable)
    if shards and shards != publication.shards:
        publication.ready_time = None
        if attempt.can_issue(RECORD_KEY):
            digests = record.digests | assembling.list_digests(readable)
            reporting.save_record(attempt, replace(record, digests=digests), shards=shards)
        return False
    part_count = sum(1 for part in record.output_parts if part.stripes)
    replicated = assembling.assemble_shards(attempt, holdings, record.replicas)
    if len(replicated) < part_count:
        publication.ready_time = None
    elif assembling.confirm_holders(attempt, holdings, replicated):
        _finish_replication(attempt, assembling.list_shards(attempt, replicated))
    return len(readable) == part_count


def _finish_replication(attempt: Attempt, shards: tuple[Shard, ...] | None) -> None:
    if attempt.can_issue(RECORD_KEY):
        attempt.finish_phase("replicate")
        record = attempt.record.update_status(is_replicated=True, error=None, error_type=None)
        reporting.save_record(attempt, replace(record, is_stalled=False), shards=shards)


def _report_stall(attempt: Attempt, is_ending: bool, is_published: bool) -> None:
    """Put the cause of a stall in the status, and remove it once replication continues.

    If this coordinator can save no more rows, leave the array to repair and to the operator.
    """
    record, timers, publication = attempt.record, attempt.timers, attempt.publication
    # The last manifests take memory too, but are no progress.
    if not is_ending:
        reservations.record_stored_bytes(attempt)
    if not publication.is_needed:
        attempt.record_activity(0.0)
    if not attempt.can_issue(RECORD_KEY):
        return
    stall_time = timers.progress_time + MAX_POLL_SECONDS
    is_overdue = attempt.has_passed(stall_time + record.stall_timeout) and (
        # Without a fault, a slow link may be in the middle of such a copy.
        reporting.get_stall_cause(attempt) or attempt.has_passed(stall_time + RESTART_WAIT_SECONDS)
    )
    has_ended = is_published and (is_ending or attempt.pin.is_lost)
    if is_overdue and (has_ended or not record.is_stalled):
        is_full = isinstance(attempt.plan.fault, InsufficientMemoryError)
        cause = reporting.describe_stall(attempt, "replicating")
        if is_ending:
            cause = f"replication has ended, and `describe` lists the rows without a copy: {cause}"
        record = record.update_status(
            error=cause,
            error_type=(InsufficientMemoryError if is_full else DataUnavailableError).__name__,
        )
        timers.has_progressed = False
        reporting.save_record(attempt, replace(record, is_stalled=not has_ended))
    elif record.is_stalled and timers.has_progressed and not is_overdue:
        record = record.update_status(error=None, error_type=None)
        reporting.save_record(attempt, replace(record, is_stalled=False))
