"""Takes and renews the source's pin, and accepts the transfer once it exists."""

from msgspec.structs import replace

from shardwire.arrays.pins import PinPhase
from shardwire.errors import ArrayNotFoundError, PinReleasedError, TransferFailedError
from shardwire.model.metadata import get_original_id
from shardwire.transfer.coordinator import events, reporting
from shardwire.transfer.coordinator.attempt import RENEWAL_SECONDS, RETRY_SECONDS, Attempt
from shardwire.transfer.coordinator.events import PIN_KEY, RECORD_KEY
from shardwire.transfer.messages import Snapshot, UnpinRequest, build_pin_request
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.redundancy import is_pin_independent

# From commit to replication the pin is the second copy, so only a destination that has been silent
# for this long loses it.
SECOND_COPY_TTL_SECONDS = 24 * 3600.0
# The pin must outlast a stall that begins just before a renewal, and a takeover after it.
_TTL_MARGIN_SECONDS = 3 * RENEWAL_SECONDS


def get_max_ttl(record: TransferRecord) -> float:
    return _get_ttl(record, "committed")


def _get_ttl(record: TransferRecord, phase: PinPhase) -> float:
    ttl = record.stall_timeout + _TTL_MARGIN_SECONDS
    is_second_copy = phase == "committed" or (phase == "committing" and record.needs_copies)
    return max(ttl, SECOND_COPY_TTL_SECONDS) if is_second_copy else ttl


def accept_transfer(attempt: Attempt) -> None:
    """Record the pinned version, and then the end of any wait in the source's queue."""
    record, snapshot = attempt.record, attempt.pin.snapshot
    renew_pin(attempt, "sending" if record.status.state == "counting" else "queued")
    if snapshot is None or record.status.state == "counting":
        return
    state = "queued" if attempt.pin.queue_position else "counting"
    if state != record.status.state and attempt.can_issue(RECORD_KEY):
        attempt.finish_phase("queue" if record.status.state == "queued" else "accept")
        accepted = record.update_status(
            state=state, source_version=get_original_id(snapshot.version_id)
        )
        if record.status.source_version is None:
            accepted = replace(accepted, source_revision=snapshot.revision)
        reporting.save_record(attempt, replace(accepted, snapshot_id=snapshot.version_id))


def renew_pin(attempt: Attempt, phase: PinPhase) -> None:
    """Take or renew the pin when due. The reply also brings the source's current holders."""
    if attempt.pin.is_lost or not attempt.can_issue(PIN_KEY):
        return
    # The head of the queue asks most often, so that a free slot is soon used.
    interval = min(RENEWAL_SECONDS, attempt.pin.queue_position * RETRY_SECONDS or RENEWAL_SECONDS)
    is_urgent = phase == "committing" and attempt.pin.phase != phase
    if not (is_urgent or attempt.has_passed(attempt.pin.time + interval)):
        return
    if attempt.pin.phase != phase:
        attempt.pin.phase = None
    attempt.pin.request_count += 1
    record, statistics = attempt.record, reporting.get_statistics(attempt)
    request = build_pin_request(
        record.status.request,
        record.statement_time,
        pin_key=record.pin_keys[-1],
        transfer_id=record.status.id,
        version_id=record.snapshot_id or record.status.source_version,
        ttl=_get_ttl(record, phase),
        known_checksum=attempt.pin.snapshot and attempt.pin.snapshot.checksum,
        phase=phase,
        sequence=(record.epoch, attempt.pin.request_count),
        user=record.status.owner,
        wire_bytes=statistics.wire_bytes,
        bytes_per_second=statistics.bytes_per_second,
        slot_ttl=max(record.stall_timeout, _TTL_MARGIN_SECONDS),
        finds_losses=record.is_replicating and bool(attempt.delivery.holdings.missing),
    )
    attempt.issue_command(events.PinSnapshot(PIN_KEY, request))


def record_snapshot(attempt: Attempt, command: events.PinSnapshot, snapshot: Snapshot) -> None:
    attempt.pin.time, attempt.pin.phase = attempt.now, command.request.phase
    attempt.pin.queue_position = snapshot.queue_position
    if attempt.pin.snapshot is None or snapshot.checksum != attempt.pin.snapshot.checksum:
        attempt.pin.snapshot = snapshot
    if snapshot.queue_position:
        # The next reply is due within one interval, and the stall timer must not run until then.
        attempt.record_progress(-RENEWAL_SECONDS)


def explain_failure(attempt: Attempt, error: Exception) -> Exception:
    """Distinguish a lost snapshot from an array that never existed."""
    was_pinned = attempt.record.status.source_version or isinstance(error, PinReleasedError)
    if not (was_pinned and isinstance(error, ArrayNotFoundError)):
        return error
    attempt.pin.is_lost = True
    return TransferFailedError(f"the source's snapshot is gone: {error}")


def must_replicate_first(attempt: Attempt) -> bool:
    """Return whether the pin cannot be the second copy, so that the commit needs all copies."""
    if (snapshot := attempt.pin.snapshot) is None or not attempt.record.needs_copies:
        return False
    # The nodes with a reservation include the holders of reused rows.
    nodes = attempt.plan.reservations
    return not is_pin_independent(snapshot.critical_domains, attempt.members, nodes)


def is_source_usable(attempt: Attempt) -> bool:
    return attempt.pin.snapshot is not None and PIN_KEY not in attempt.backoffs


def build_release(attempt: Attempt, pin_key: str) -> events.ReleasePin:
    status = attempt.record.status
    wire_bytes = status.wire_bytes if pin_key == attempt.record.pin_keys[-1] else 0
    seconds = status.phase_seconds.get("stream") or status.elapsed_seconds
    request = UnpinRequest(pin_key, wire_bytes, wire_bytes / seconds if seconds else 0.0)
    return events.ReleasePin(("unpin", pin_key), request)
