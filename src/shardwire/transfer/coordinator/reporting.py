"""Derives the status from an attempt, and writes it to the catalog."""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import asdict, replace

from shardwire.catalog import Transaction
from shardwire.model import Shard
from shardwire.transfer.coordinator import events, reservations
from shardwire.transfer.coordinator.attempt import (
    INTERVAL_FRACTION,
    MAX_REPEAT_COUNT,
    RENEWAL_SECONDS,
    Attempt,
)
from shardwire.transfer.coordinator.bottleneck import find_bottleneck
from shardwire.transfer.coordinator.events import (
    CHECKPOINT_KEY,
    COUNT_KEY,
    OWNER_KEY,
    PIN_KEY,
    RECORD_KEY,
)
from shardwire.transfer.messages import MIN_STALL_SECONDS, Flow, TransferStatistics, TransferStatus
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS
from shardwire.transfer.records import Checkpoint, TransferRecord

_RATE_SAMPLE_COUNT = 6
_MAX_CAUSE_COUNT = 3


def get_status(attempt: Attempt) -> TransferStatus:
    record = attempt.record
    if not record.is_running:
        return record.status
    flows: Counter[tuple[int, int]] = Counter()
    for part in () if record.is_replicating else attempt.parts:
        if report := attempt.part_reports.get(part.id):
            senders = report.status.sender_bytes.items()
            flows.update({(sender, part.node): byte_count for sender, byte_count in senders})
    return replace(
        record.status,
        **asdict(get_statistics(attempt)),
        flows=tuple(Flow(*nodes, byte_count) for nodes, byte_count in flows.items()),
    )


def get_statistics(attempt: Attempt) -> TransferStatistics:
    record = attempt.record
    known = attempt.inherited.statistics or record.status
    reports = [report.status for report in attempt.part_reports.values()]
    wire_bytes = attempt.lost_wire_bytes + sum([report.wire_bytes for report in reports])
    resent_bytes = attempt.lost_wire_bytes + sum([report.resent_bytes for report in reports])
    wire_bytes = max(known.wire_bytes, wire_bytes)
    idle_seconds = max(0.0, attempt.now - attempt.progress_time)
    row_count = sum(_get_row_counts(attempt).values())
    return TransferStatistics(
        progress=1.0 if record.is_replicating else row_count / max(1, record.status.row_count),
        replication_progress=_get_replication_progress(attempt),
        wire_bytes=wire_bytes,
        resent_bytes=max(known.resent_bytes, resent_bytes),
        peak_stream_count=max(known.peak_stream_count, sum([r.peak_stream_count for r in reports])),
        bytes_per_second=_compute_rate(attempt, wire_bytes),
        elapsed_seconds=attempt.now - attempt.start_time,
        idle_seconds=idle_seconds,
        stall_cause=get_stall_cause(attempt) if idle_seconds >= MIN_STALL_SECONDS else None,
        bottleneck=find_bottleneck(attempt) if idle_seconds < MIN_STALL_SECONDS else None,
        queue_position=attempt.queue_position,
    )


def _compute_rate(attempt: Attempt, wire_bytes: int) -> float:
    """Sum each part's rate between its own reports, so that a late report causes no spike."""
    if attempt.record.is_replicating and not attempt.record.list_superseded_parts():
        return 0.0
    inherited, phase_seconds = attempt.inherited.statistics, attempt.now - attempt.phase_start_time
    is_starting = phase_seconds < _RATE_SAMPLE_COUNT * MIN_STALL_SECONDS
    if is_starting and not inherited and not attempt.record.is_replicating:
        return wire_bytes / max(phase_seconds, MAX_POLL_SECONDS)
    rates = []
    for part_id, last in attempt.part_reports.items():
        first = next((each[part_id] for each in attempt.rate_samples if part_id in each), last)
        # The rate of a silent receiver decays.
        seconds = max(last.time, attempt.now - MAX_POLL_SECONDS) - first.time
        if seconds >= MAX_POLL_SECONDS:
            rates.append(max(0, last.status.wire_bytes - first.status.wire_bytes) / seconds)
    return inherited.bytes_per_second if inherited and not rates else sum(rates, 0.0)


def _get_row_counts(attempt: Attempt) -> dict[str, int]:
    reports, inherited = attempt.part_reports, attempt.inherited.row_counts
    return {
        part.id: reports[part.id].status.row_count
        if part.id in reports
        else inherited.get(part.id, 0)
        for part in attempt.parts
    }


def _get_replication_progress(attempt: Attempt) -> float:
    stored_bytes = sum([shard.stored_bytes for shard in attempt.published_shards.values()])
    copy_bytes = stored_bytes * (attempt.record.replicas - 1)
    return min(1.0, reservations.count_copied_bytes(attempt) / copy_bytes) if copy_bytes else 0.0


def get_stall_cause(attempt: Attempt) -> str | None:
    cause = "; ".join(list(dict.fromkeys(_list_faults(attempt)))[:_MAX_CAUSE_COUNT])
    inherited = None if attempt.has_progressed else attempt.inherited.statistics
    return cause or (inherited.stall_cause if inherited else None)


def _list_faults(attempt: Attempt) -> Iterator[str]:
    if attempt.plan_fault:
        yield attempt.plan_fault
    for node in reservations.list_refusing_nodes(attempt)[:1]:
        yield reservations.describe_refusal(attempt, node)
    if attempt.record.is_replicating and not attempt.placement.is_complete:
        yield f"replicas={attempt.record.replicas} needs more reachable failure domains"
    pin_action = "renew the pin" if attempt.snapshot else "pin the snapshot"
    prefixes = {PIN_KEY: f"the source did not {pin_action}: ", COUNT_KEY: "", RECORD_KEY: ""}
    for node in sorted(attempt.record.list_nodes()):
        prefixes["reserve", node] = f"destination node {node} is unreachable: "
    prefixes |= {("copy", part.id): "" for part in attempt.parts} | {OWNER_KEY: ""}
    for key, prefix in prefixes.items():
        if key in attempt.backoffs:
            yield prefix + attempt.backoffs[key].cause
    for part in attempt.parts:
        if attempt.get_shard(part):
            continue
        if (loss_count := attempt.loss_counts.get(part.node, 0)) >= MAX_REPEAT_COUNT:
            yield f"destination node {part.node} has lost its rows {loss_count} times"
        elif backoff := attempt.backoffs.get(("poll", part.id)):
            yield f"destination node {part.node}: {backoff.cause}"
        elif (report := attempt.part_reports.get(part.id)) and report.status.fault:
            yield f"destination node {part.node}: {report.status.fault}"
    if attempt.interruption_count >= MAX_REPEAT_COUNT:
        yield f"destination nodes failed {attempt.interruption_count} times without a sealed chunk"


def describe_stall(attempt: Attempt, activity: str) -> str:
    summary = f"no progress for stall_timeout={attempt.record.stall_timeout} s while {activity}"
    cause = get_stall_cause(attempt)
    return f"{summary}: {cause}" if cause else summary


def _build_checkpoint(attempt: Attempt) -> Checkpoint:
    statistics = get_statistics(attempt)
    attempt.checkpoint_time = attempt.now
    samples = attempt.rate_samples[1 - _RATE_SAMPLE_COUNT :]
    attempt.rate_samples = (*samples, dict(attempt.part_reports))
    idle_seconds = statistics.idle_seconds
    return Checkpoint(
        statistics.elapsed_seconds,
        idle_seconds if idle_seconds >= MIN_STALL_SECONDS else None,
        attempt.interruption_count,
        _get_row_counts(attempt),
        dict(attempt.loss_counts),
        dict(attempt.incarnations),
        statistics,
    )


def save_checkpoint(attempt: Attempt) -> None:
    seconds = (attempt.checkpoint_time - attempt.start_time) * INTERVAL_FRACTION
    due_time = attempt.checkpoint_time + min(max(seconds, MIN_STALL_SECONDS), RENEWAL_SECONDS)
    if attempt.can_issue(CHECKPOINT_KEY) and attempt.has_passed(due_time):
        command = events.SaveCheckpoint(CHECKPOINT_KEY, attempt.record, _build_checkpoint(attempt))
        attempt.issue_command(command)


def save_record(
    attempt: Attempt,
    record: TransferRecord,
    conditions: Transaction | None = None,
    shards: tuple[Shard, ...] | None = None,
    schema: bytes | None = None,
) -> None:
    """Write `record` with the attempt's totals. The caller has checked that RECORD_KEY is free."""
    checkpoint, status = _build_checkpoint(attempt), record.status
    totals = checkpoint.statistics or status
    record = record.update_status(
        progress=1.0 if status.state == "committed" else totals.progress,
        replication_progress=1.0 if status.is_replicated else totals.replication_progress,
        wire_bytes=totals.wire_bytes,
        resent_bytes=totals.resent_bytes,
        peak_stream_count=totals.peak_stream_count,
        elapsed_seconds=totals.elapsed_seconds,
        phase_seconds=dict(attempt.phase_seconds),
    )
    attempt.issue_command(
        events.SaveRecord(
            RECORD_KEY, attempt.record, record, checkpoint, conditions, shards, schema
        )
    )
