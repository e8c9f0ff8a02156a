"""The coordinator's transition function. It does no I/O, and reads no clock or random numbers.

A transition records its event, and then issues whichever commands the state calls for and are not
outstanding. No step depends on the event that preceded it, so a retry, a takeover and a first run
are the same code.

State        Ends with                          Timer
accepting    queued, counting or a rejection    stall_timeout and deadline fail the attempt
queued       counting                           the same; each reply of the source is progress
counting     streaming                          the same
streaming    committed                          the same
replicating  all copies, or a retired version   stall_timeout reports the cause; retries continue
cleaning up  an inactive record                 the pin's time to live
"""

from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import replace

from shardwire import errors
from shardwire.cluster.members import Member
from shardwire.transfer.assignment import CopyPlan, compute_placement
from shardwire.transfer.coordinator import (
    delivery,
    events,
    pinning,
    planning,
    replication,
    reporting,
    reservations,
)
from shardwire.transfer.coordinator.attempt import (
    INTERVAL_FRACTION,
    MAX_REPEAT_COUNT,
    RETRY_SECONDS,
    Attempt,
    Backoff,
)
from shardwire.transfer.coordinator.events import RECORD_KEY, Command, Event
from shardwire.transfer.messages import FINAL_STATES
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS, ReserveRequest
from shardwire.transfer.records import Checkpoint, TransferRecord

TRANSIENT_ERRORS = (errors.DataUnavailableError, errors.OutcomeUnknownError)
# The source answered and refused. Before acceptance these leave no record.
_REJECTIONS = (
    errors.ArrayNotFoundError,
    errors.InvalidRequestError,
    errors.PermissionDeniedError,
    errors.VersionMismatchError,
)
_MAX_RETRY_SECONDS = 1.0
# A successor has this long to learn whether a stall ended while there was no coordinator.
_TAKEOVER_GRACE_SECONDS = 1.5


def continue_checkpoint(checkpoint: Checkpoint, age: float, stall_timeout: float) -> Checkpoint:
    """Return a successor's first checkpoint, given its predecessor's from `age` seconds ago."""
    stalled_seconds = checkpoint.stalled_seconds
    if checkpoint.interruption_count >= MAX_REPEAT_COUNT:
        stalled_seconds = (stalled_seconds or 0.0) + age
    elif stalled_seconds is not None:
        # Receivers need no coordinator, so only a known stall continues.
        max_seconds = max(0.0, stall_timeout - _TAKEOVER_GRACE_SECONDS)
        stalled_seconds = min(stalled_seconds + age, max_seconds)
    return replace(
        checkpoint,
        elapsed_seconds=checkpoint.elapsed_seconds + age,
        stalled_seconds=stalled_seconds,
        interruption_count=checkpoint.interruption_count + 1,
    )


def create_state(
    record: TransferRecord,
    checkpoint: Checkpoint,
    members: Mapping[int, Member],
    members_revision: int,
    now: float,
) -> Attempt:
    """Return the state of a coordinator that has just written `record` under a new epoch."""
    attempt = Attempt(
        now=now,
        wake_time=now,
        record=record,
        needs_reload=record.is_replicating,
        members=members,
        members_revision=members_revision,
        start_time=now - checkpoint.elapsed_seconds,
        progress_time=now - (checkpoint.stalled_seconds or 0.0),
        phase_start_time=now,
        phase_seconds=record.status.phase_seconds,
        inherited=checkpoint,
        checkpoint_time=now,
        interruption_count=checkpoint.interruption_count,
        loss_counts=checkpoint.loss_counts,
        incarnations=checkpoint.incarnations,
        placement=compute_placement((), CopyPlan(), members, record.replicas),
    )
    reservations.apply_plan(attempt)
    return attempt


def apply_event(state: Attempt, event: Event, now: float) -> tuple[Attempt, list[Command]]:
    if state.has_ended:
        return state, []
    attempt = state.start_transition(now)
    _record_event(attempt, event)
    if not attempt.has_ended:
        _issue_commands(attempt)
    return attempt, attempt.commands


def _record_event(attempt: Attempt, event: Event) -> None:
    match event:
        case events.Succeeded(command, result):
            del attempt.pending[command.key]
            attempt.backoffs.pop(command.key, None)
            _RESULT_HANDLERS[type(command)](attempt, command, result)
        case events.Failed(command, error):
            _record_failure(attempt, command, error)
        case events.Scanned(age_seconds):
            attempt.record_activity(age_seconds)
        case events.MembersChanged(members, revision):
            attempt.members, attempt.members_revision = members, revision
            reservations.apply_plan(attempt)


def _record_failure(attempt: Attempt, command: Command, error: Exception) -> None:
    start_time = attempt.pending.pop(command.key)
    previous = attempt.backoffs.get(command.key)
    first_time = previous.first_failure_time if previous else start_time
    delay = max(RETRY_SECONDS, (attempt.now - first_time) * INTERVAL_FRACTION)
    attempt.backoffs[command.key] = Backoff(
        first_time, attempt.now + min(delay, _MAX_RETRY_SECONDS), str(error)
    )
    is_stale = isinstance(error, errors.StaleEpochError)
    is_transient = is_stale or isinstance(error, TRANSIENT_ERRORS)
    if isinstance(command, events.FreeMemory | events.ReleasePin):
        # Collection frees the memory of a node that misses the call, and a refused pin expires.
        if isinstance(command, events.FreeMemory) or not is_transient:
            _record_release(attempt, command, None)
        return
    # A write with an unknown outcome may have applied.
    attempt.needs_reload |= is_stale or command.key == RECORD_KEY
    match command:
        case events.SaveRecord():
            attempt.grant_conditions = attempt.ready_time = None
        case events.PinSnapshot():
            error = pinning.explain_failure(attempt, error)
        case events.CopyShard():
            replication.record_copy_failure(attempt, command, error)
        case events.ReserveMemory() if not is_stale:
            reservations.record_unreachable(attempt, command.node, start_time)
        case events.PollPart() if not is_stale:
            reservations.record_unreachable(attempt, command.part.node, start_time)
    if not is_transient:
        attempt.failure = attempt.failure or error


def _record_load(attempt: Attempt, command: Command, stored: events.StoredTransfer) -> None:
    if stored.record is None or stored.record.fence != attempt.record.fence:
        attempt.has_ended = True
        attempt.is_rejected = stored.record is None and _is_rejection(attempt)
        return
    _set_record(attempt, stored.record)
    if stored.record.is_replicating:
        replication.set_published_shards(attempt, stored.shards)


def _record_save(attempt: Attempt, command: events.SaveRecord, record: TransferRecord) -> None:
    _set_record(attempt, record)
    if command.shards is not None:
        replication.set_published_shards(attempt, command.shards)


def _set_record(attempt: Attempt, record: TransferRecord) -> None:
    previous, attempt.record = attempt.record, record
    attempt.needs_reload, attempt.load_time = False, attempt.now
    attempt.has_ended = not record.is_active
    if (record.status.state, record.is_replicating) != (
        previous.status.state,
        previous.is_replicating,
    ):
        attempt.record_progress()
        attempt.plan_fault = attempt.ready_time = None
    if record.parts and not previous.parts:
        attempt.finish_phase("plan")
    if record.copy_round != previous.copy_round:
        for node in previous.list_nodes() - record.list_nodes():
            attempt.record_loss(node)
        replication.reset_round(attempt)
    if record.revision != previous.revision:
        attempt.proposal = None
        reservations.apply_plan(attempt)


def _record_deletion(attempt: Attempt, command: Command, result: None) -> None:
    attempt.has_ended = attempt.is_rejected = True


def _record_checkpoint(attempt: Attempt, command: events.SaveCheckpoint, is_saved: bool) -> None:
    attempt.needs_reload |= not is_saved and command.record.revision == attempt.record.revision


def _record_release(attempt: Attempt, command: Command, result: object) -> None:
    attempt.released_keys |= {command.key}


_RESULT_HANDLERS: dict[type[Command], Callable[[Attempt, Any, Any], None]] = {
    events.LoadRecord: _record_load,
    events.SaveRecord: _record_save,
    events.DeleteRecord: _record_deletion,
    events.SaveCheckpoint: _record_checkpoint,
    events.AuthorizeOwner: delivery.record_grants,
    events.PinSnapshot: pinning.record_snapshot,
    events.ReleasePin: _record_release,
    events.CountSlice: planning.record_count,
    events.SizeParts: planning.record_sizes,
    events.ReserveMemory: reservations.record_capacity,
    events.FreeMemory: _record_release,
    events.PollPart: delivery.record_report,
    events.CopyShard: replication.record_copy,
}


def _issue_commands(attempt: Attempt) -> None:
    if attempt.needs_reload and attempt.can_issue(RECORD_KEY):
        attempt.issue_command(events.LoadRecord(RECORD_KEY))
    if attempt.record.status.state not in FINAL_STATES:
        _advance_to_commit(attempt)
    elif attempt.record.is_replicating:
        replication.replicate_array(attempt)
    else:
        return _clean_up(attempt)
    reporting.save_checkpoint(attempt)


def _advance_to_commit(attempt: Attempt) -> None:
    attempt.failure = attempt.failure or _check_timeouts(attempt)
    if attempt.failure is None and attempt.record.status.state == "streaming":
        delivery.stream_and_commit(attempt)
    elif attempt.failure is None:
        pinning.accept_transfer(attempt)
        planning.plan_transfer(attempt)
    if attempt.failure is not None:
        _abort_attempt(attempt, attempt.failure)


def _check_timeouts(attempt: Attempt) -> Exception | None:
    record, state = attempt.record, attempt.record.status.state
    if record.deadline is not None and attempt.has_passed(attempt.start_time + record.deadline):
        return errors.TransferFailedError(f"deadline={record.deadline} s passed while {state}")
    # Progress that occurred in time is reported only when the open polls return.
    poll_seconds = attempt.get_poll_seconds() if state == "streaming" else MAX_POLL_SECONDS
    stall_time = attempt.progress_time + record.stall_timeout
    if not attempt.has_passed(stall_time + round(poll_seconds, 1) + RETRY_SECONDS):
        return None
    return errors.TransferFailedError(reporting.describe_stall(attempt, state))


def _is_rejection(attempt: Attempt) -> bool:
    status = attempt.record.status
    is_new = status.state == "accepting" and status.attempt == 1
    return is_new and isinstance(attempt.failure, _REJECTIONS)


def _abort_attempt(attempt: Attempt, error: Exception) -> None:
    """Compete with the commit transaction, which compares the same record."""
    if not attempt.can_issue(RECORD_KEY):
        return
    if _is_rejection(attempt):
        attempt.issue_command(events.DeleteRecord(RECORD_KEY, attempt.record))
    else:
        outcome = {"state": "failed", "error": str(error), "error_type": type(error).__name__}
        reporting.save_record(attempt, attempt.record.update_status(**outcome))


def _clean_up(attempt: Attempt) -> None:
    record = attempt.record
    request = ReserveRequest(record.fence, 0, copy_intent_id=record.copy_intent_id)
    if record.status.state != "committed":
        intent_ids = (record.intent_id, record.copy_intent_id, record.fence.link_intent_id)
        request = replace(request, closed_intent_ids=intent_ids)
    releases: list[Command] = [
        events.FreeMemory(("reserve", node), node, request, attempt.now)
        for node in attempt.reservations
        if ("reserve", node) not in attempt.released_keys and reservations.is_alive(attempt, node)
    ]
    # After its time to live, the source has released the pin by itself.
    if not attempt.has_passed(attempt.progress_time + pinning.get_max_ttl(record)):
        releases += [
            pinning.build_release(attempt, pin_key)
            for pin_key in record.pin_keys
            if ("unpin", pin_key) not in attempt.released_keys
        ]
    for command in releases:
        if attempt.can_issue(command.key):
            attempt.issue_command(command)
    if not releases and attempt.can_issue(RECORD_KEY):
        inactive = replace(
            record,
            pin_keys=(),
            source_row_counts=(),
            parts=(),
            copy_plan=CopyPlan(),
            dropped_part_ids=(),
        )
        attempt.issue_command(events.SaveRecord(RECORD_KEY, record, inactive, Checkpoint()))
