"""The coordinator's transition function. It does no I/O, and reads no clock or random numbers.

A transition records its event, and then issues whichever commands the state calls for and are not
outstanding. No step depends on the event that preceded it, so a retry, a takeover and a first run
are the same code.

State        Ends with                          Timer
accepting    queued, counting or a rejection    stall_timeout and deadline fail the attempt
queued       counting                           the same; each reply of the source is progress
counting     streaming                          the same
streaming    committed                          the same
replicating  all copies, a deleted version or   stall_timeout reports the cause. Retries continue
             rows that can never arrive         unless the missing rows can never arrive
cleaning up  an inactive record                 the pin's time to live
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from msgspec.structs import replace

from shardwire import errors
from shardwire.cluster.members import Member
from shardwire.transfer.arrivals import MAX_REPEAT_COUNT
from shardwire.transfer.coordinator import (
    assembling,
    delivery,
    dispatch,
    events,
    pinning,
    planning,
    replication,
    reporting,
    reservations,
    shuffling,
)
from shardwire.transfer.coordinator.attempt import (
    INTERVAL_FRACTION,
    RETRY_SECONDS,
    Attempt,
    Backoff,
    Delivery,
    Nodes,
    Publication,
    Timers,
)
from shardwire.transfer.coordinator.events import RECORD_KEY, Command, Event
from shardwire.transfer.messages import FINAL_STATES
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS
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
# Half of the time within which clients must see that stall_timeout has passed.
_MAX_REPLY_DELAY_SECONDS = 1.0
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


def record_restart(checkpoint: Checkpoint, node: int) -> Checkpoint:
    """Like Attempt.record_outage, for the outage of a coordinator that succeeds itself."""
    count = checkpoint.outage_counts.get(node, 0)
    if count >= MAX_REPEAT_COUNT:
        seconds = (checkpoint.stalled_seconds or 0.0) + checkpoint.revocable_seconds
        checkpoint = replace(checkpoint, stalled_seconds=seconds, revocable_seconds=0.0)
    return replace(checkpoint, outage_counts=checkpoint.outage_counts | {node: count + 1})


def get_queue_position(checkpoint: Checkpoint) -> int:
    return checkpoint.statistics.queue_position if checkpoint.statistics else 0


def create_state(
    record: TransferRecord,
    checkpoint: Checkpoint,
    members: Mapping[int, Member],
    members_revision: int,
    now: float,
    min_shard_bytes: int = 0,
) -> Attempt:
    """Return the state of a coordinator that has just written `record` under a new epoch."""
    attempt = Attempt(
        now=now,
        wake_time=now,
        record=record,
        needs_reload=record.is_replicating,
        members=members,
        members_revision=members_revision,
        min_shard_bytes=min_shard_bytes,
        inherited=checkpoint,
        timers=Timers(
            start_time=now - checkpoint.elapsed_seconds,
            progress_time=now - (checkpoint.stalled_seconds or 0.0),
            interruption_count=checkpoint.interruption_count,
            outage_counts=checkpoint.outage_counts,
            revocable_seconds=checkpoint.revocable_seconds,
            staging_seconds=checkpoint.staging_seconds,
            phase_start_time=now,
            phase_seconds=record.status.phase_seconds,
            checkpoint_time=now,
        ),
        nodes=Nodes(incarnations=checkpoint.incarnations, loss_counts=checkpoint.loss_counts),
    )
    if record.status.state == "queued":
        attempt.pin.queue_position = get_queue_position(checkpoint)
    attempt.plan.is_first = record.status.state in ("accepting", "queued")
    reservations.apply_plan(attempt)
    return attempt


def apply_events(
    state: Attempt, batch: Iterable[Event], now: float
) -> tuple[Attempt, list[Command]]:
    """Issuing commands visits every node, so the driver passes all queued events together."""
    if state.has_ended:
        return state, []
    attempt = state.start_transition(now)
    for event in batch:
        _record_event(attempt, event)
        if attempt.has_ended:
            return attempt, []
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
        case events.LoadChanged(poll_pause_seconds):
            attempt.timers.poll_pause_seconds = poll_pause_seconds
        case events.MembersChanged(members, revision):
            attempt.members, attempt.members_revision = members, revision
            attempt.publication.ready_time = None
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
            attempt.publication.grant_conditions = attempt.publication.ready_time = None
            if isinstance(error, errors.ConflictError):
                # The holder fence has refused the manifests.
                attempt.publication.assemblies = {}
        case events.PinSnapshot():
            if getattr(error, "reason", None) == errors.ErrorReason.COMPILING_FILTER:
                attempt.record_activity(0.0)
            error = pinning.explain_failure(attempt, error)
        case events.AssembleShard():
            return assembling.record_failure(attempt, command)
        case events.ReserveMemory() | events.PollReceiver() if not is_stale:
            reservations.record_unreachable(attempt, command.node, start_time)
    if not is_transient:
        attempt.failure = attempt.failure or error


def _record_load(attempt: Attempt, command: Command, stored: events.StoredTransfer) -> None:
    if stored.record is None or stored.record.fence != attempt.record.fence:
        attempt.has_ended = True
        attempt.is_rejected = stored.record is None and _is_rejection(attempt)
        return
    _set_record(attempt, stored.record)
    if stored.record.is_replicating:
        attempt.publication.shards, attempt.publication.is_needed = stored.shards, stored.is_needed
        attempt.publication.is_abandoned = stored.is_abandoned


def _record_save(attempt: Attempt, command: events.SaveRecord, record: TransferRecord) -> None:
    _set_record(attempt, record)
    if command.shards is not None:
        attempt.publication.shards = command.shards


def _set_record(attempt: Attempt, record: TransferRecord) -> None:
    previous, had_plan = attempt.stored_record, bool(attempt.record.parts)
    attempt.record = record
    attempt.needs_reload, attempt.load_time, attempt.plan.stored_record = False, attempt.now, None
    attempt.has_ended = not record.is_active
    if (record.status.state, record.is_replicating) != (
        previous.status.state,
        previous.is_replicating,
    ):
        attempt.record_progress()
        attempt.plan.fault = attempt.publication.ready_time = None
    is_counting = record.status.state == "counting"
    if record.parts and not had_plan:
        planning.start_delivery(attempt)
    elif had_plan and is_counting:
        # The early plan was not saved. Later assignments must still supersede its own.
        wire_bytes = reporting.get_statistics(attempt).wire_bytes
        count = attempt.delivery.assignment_count
        attempt.delivery = Delivery(assignment_count=count, lost_wire_bytes=wire_bytes)
        attempt.publication = Publication()
        # If its write applies late, the nodes of the next proposal still need their release.
        attempt.plan.asks_all_nodes = True
        reservations.apply_plan(attempt)
    if record.revision != previous.revision and not is_counting:
        attempt.plan.proposal = None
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
    events.SizeStripes: planning.record_sizes,
    events.MeasureBuckets: shuffling.record_buckets,
    events.ReserveMemory: reservations.record_capacity,
    events.FreeMemory: _record_release,
    events.PollReceiver: dispatch.record_report,
    events.AssembleShard: assembling.record_shard,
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
    if attempt.failure is None and attempt.record.status.state != "streaming":
        pinning.accept_transfer(attempt)
        planning.plan_transfer(attempt)
    if attempt.failure is None and attempt.record.status.state == "streaming":
        delivery.stream_and_commit(attempt)
    if attempt.failure is not None:
        _abort_attempt(attempt, attempt.failure)


def _check_timeouts(attempt: Attempt) -> Exception | None:
    record, state = attempt.record, attempt.record.status.state
    if record.deadline is not None and attempt.has_passed(
        attempt.timers.start_time + record.deadline
    ):
        return errors.TransferFailedError(f"deadline={record.deadline} s passed while {state}")
    if not _is_stall_confirmed(attempt):
        return None
    return errors.TransferFailedError(reporting.describe_stall(attempt, state))


def _is_stall_confirmed(attempt: Attempt) -> bool:
    """Progress that occurred in time is reported only when the open calls return."""
    is_streaming, stall_time = attempt.record.status.state == "streaming", attempt.get_stall_time()
    poll_seconds = attempt.get_poll_seconds() if is_streaming else MAX_POLL_SECONDS
    if not attempt.has_passed(stall_time + round(poll_seconds, 1) + RETRY_SECONDS):
        return False
    # A busy link or node delays replies. Only current reports and a known fault rule that out.
    receivers = attempt.delivery.receivers
    has_current_reports = all(
        node in receivers and receivers[node].report_time >= stall_time
        for node in attempt.delivery.pullers.values()
    )
    if has_current_reports and reporting.get_stall_cause(attempt):
        return True
    return attempt.has_passed(stall_time + _MAX_REPLY_DELAY_SECONDS)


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
    is_aborted = record.status.state != "committed"
    changes = {"fence": record.fence, "byte_count": 0, "has_ended": True, "is_aborted": is_aborted}
    releases: list[Command] = [
        events.FreeMemory(("reserve", node), node, replace(last, **changes), attempt.now)
        for node, last in attempt.plan.reservations.items()
        if ("reserve", node) not in attempt.released_keys and reservations.is_alive(attempt, node)
    ]
    # After its time to live, the source has released the pin by itself.
    if not attempt.has_passed(attempt.timers.progress_time + pinning.get_max_ttl(record)):
        releases += [
            pinning.build_release(attempt, pin_key)
            for pin_key in record.pin_keys
            if ("unpin", pin_key) not in attempt.released_keys
        ]
    for command in releases:
        if attempt.can_issue(command.key):
            attempt.issue_command(command)
    if not releases and attempt.can_issue(RECORD_KEY):
        inactive = replace(record, pin_keys=(), source_row_counts=(), parts=(), digests={})
        inactive = replace(inactive, partitioning=None, shuffle=None)
        attempt.issue_command(events.SaveRecord(RECORD_KEY, record, inactive, Checkpoint()))
