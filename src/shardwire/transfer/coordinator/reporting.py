"""Derives the status from an attempt, and writes it to the catalog."""

from collections.abc import Iterator

from msgspec.structs import asdict, replace

from shardwire.catalog import Transaction
from shardwire.model.metadata import Shard
from shardwire.transfer.arrivals import MAX_REPEAT_COUNT
from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.coordinator import events, reservations
from shardwire.transfer.coordinator.attempt import (
    INTERVAL_FRACTION,
    RENEWAL_SECONDS,
    Attempt,
    get_queued_write_seconds,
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
_SORTED_BYTES_PER_NODE_SECOND = 100e6
_MIN_STAGING_SHARE, _MAX_STAGING_SHARE = 0.5, 0.95
# By the first element of a command's key. The second is the format argument.
_PENDING_REQUESTS = {
    "pin": "requests to pin the snapshot on the source",
    "count": "requests to count the slice's rows on the source",
    "reserve": "requests to destination node {}",
    "poll": "requests to destination node {}",
    "measure": "requests to measure the staged rows on the destination",
    "assemble": "requests to assemble the shards on the destination",
    "record": "requests to the destination's catalog",
    "owner": "requests to the destination's catalog",
}


def get_status(attempt: Attempt) -> TransferStatus:
    record = attempt.stored_record
    if not record.is_running:
        return record.status
    receivers = {} if record.is_replicating else attempt.delivery.receivers
    flows = (
        Flow(sender, node, byte_count)
        for node, receiver in receivers.items()
        for sender, byte_count in receiver.status.sender_bytes.items()
    )
    return replace(record.status, **asdict(get_statistics(attempt)), flows=tuple(flows))


def get_statistics(attempt: Attempt) -> TransferStatistics:
    record, delivery = attempt.record, attempt.delivery
    known = attempt.inherited.statistics or record.status
    reports = [receiver.status for receiver in delivery.receivers.values()]
    progress, replication_progress, duplicate_bytes = _sum_stripes(attempt)
    reused_row_count = count_reused_rows(attempt)
    if not attempt.plan.node_stripes.keys() <= _list_reporting_nodes(attempt):
        progress = max(progress, known.progress)
        reused_row_count = max(reused_row_count, known.reused_row_count)
        replication_progress = max(replication_progress, known.replication_progress)
    wire_bytes = delivery.lost_wire_bytes + sum([report.wire_bytes for report in reports])
    resent_bytes = delivery.lost_wire_bytes + sum([report.resent_bytes for report in reports])
    wire_bytes = max(known.wire_bytes, wire_bytes)
    idle_seconds = max(0.0, attempt.now - attempt.timers.progress_time)
    is_moving = idle_seconds < MIN_STALL_SECONDS and not _is_sorting(attempt)
    return TransferStatistics(
        progress=1.0 if record.is_replicating else progress,
        replication_progress=replication_progress,
        reused_row_count=(
            record.status.reused_row_count if record.is_replicating else reused_row_count
        ),
        wire_bytes=wire_bytes,
        resent_bytes=max(known.resent_bytes, resent_bytes + duplicate_bytes),
        peak_stream_count=max(known.peak_stream_count, sum([r.peak_stream_count for r in reports])),
        bytes_per_second=_compute_rate(attempt, wire_bytes),
        elapsed_seconds=attempt.now - attempt.timers.start_time,
        idle_seconds=idle_seconds,
        stall_cause=_explain_stall(attempt) if idle_seconds >= MIN_STALL_SECONDS else None,
        bottleneck=find_bottleneck(attempt) if is_moving else None,
        queue_position=attempt.pin.queue_position,
        phase=_get_phase(record),
    )


def _get_phase(record: TransferRecord) -> str | None:
    if record.shuffle is None or record.status.state != "streaming":
        return None
    if record.is_staging:
        return "staging"
    return "sorting" if record.shuffle.order.sort_keys else "partitioning"


def _is_sorting(attempt: Attempt) -> bool:
    """Return whether a pull that partitions or sorts needs no rows from the source."""
    has_staged = attempt.record.shuffle is not None and not attempt.record.is_staging
    return has_staged and not any(each.is_staged for each in attempt.delivery.holdings.missing)


def count_reused_rows(attempt: Attempt) -> int:
    counts: dict[int, int] = {}
    for receiver in attempt.delivery.receivers.values():
        for start, status in receiver.status.stripes.items():
            if status.reused_row_count > counts.get(start, 0):
                counts[start] = status.reused_row_count
    return sum(counts.values())


def _get_staging_share(attempt: Attempt) -> float:
    """Return the part of `progress` that staging has, which is its expected part of the time."""
    seconds, node_count = attempt.timers.staging_seconds, max(1, len(attempt.plan.node_stripes))
    sort_seconds = attempt.record.status.logical_bytes / node_count / _SORTED_BYTES_PER_NODE_SECOND
    share = seconds / (seconds + sort_seconds) if seconds > 0 else 0.0
    return min(max(share, _MIN_STAGING_SHARE), _MAX_STAGING_SHARE)


def _list_reporting_nodes(attempt: Attempt) -> set[int]:
    return {n for n, r in attempt.delivery.receivers.items() if r.status.incarnation}


def _sum_stripes(attempt: Attempt) -> tuple[float, float, int]:
    """Return the shares of the first and of the further copies, and the bytes that came twice."""
    record, holdings = attempt.record, attempt.delivery.holdings
    lost_nodes = holdings.silent_nodes & holdings.unusable_nodes
    row_count = staged_count = copied_count = total_copy_count = duplicate_bytes = 0
    for stripe in list_stripes(record.parts):
        found = ((n, attempt.get_status(n).stripes.get(stripe.start)) for n in stripe.holders)
        statuses = {node: status for node, status in found if status}
        counts = (status.row_count for n, status in statuses.items() if n not in lost_nodes)
        first, *others = sorted([0, *counts], reverse=True)
        row_count += first * (not stripe.is_staged)
        if stripe.buckets and (node := attempt.delivery.pullers.get(stripe.start)) is not None:
            # Fragments count half, because their sort remains.
            fetched_count = attempt.get_status(node).fetched_row_counts.get(stripe.start, 0)
            row_count += min(fetched_count, stripe.row_count - first) // 2
        staged_count += first * stripe.is_staged
        duplicate_bytes += sum(sorted([status.wire_bytes for status in statuses.values()])[:-1])
        if not (stripe.reuse or stripe.is_staged):
            copied_count += sum(others[: record.replicas - 1]) * (first == stripe.row_count)
            total_copy_count += stripe.row_count * (record.replicas - 1)
    share = _get_staging_share(attempt) if record.shuffle else 0.0
    # Helpers free their staged rows once all are sorted.
    unsorted_count = max(0, staged_count - row_count)
    progress = (row_count + share * unsorted_count) / max(1, record.status.row_count)
    return progress, copied_count / max(1, total_copy_count), duplicate_bytes


def _compute_rate(attempt: Attempt, wire_bytes: int) -> float:
    """Sum each node's rate between its own reports, so that a late report causes no spike."""
    if _is_sorting(attempt) or (attempt.record.is_replicating and not attempt.delivery.pullers):
        return 0.0
    inherited, timers = attempt.inherited.statistics, attempt.timers
    streaming_seconds = attempt.get_streaming_seconds()
    is_starting = streaming_seconds < _RATE_SAMPLE_COUNT * MIN_STALL_SECONDS
    if is_starting and not inherited and not attempt.record.is_replicating:
        return wire_bytes / max(streaming_seconds, MAX_POLL_SECONDS)
    rates = []
    for node, last in attempt.delivery.receivers.items():
        samples = (each[node] for each in timers.rate_samples if node in each)
        first = next((each for each in samples if each.status.incarnation), last)
        # The rate of a silent receiver decays.
        seconds = max(last.report_time, attempt.now - MAX_POLL_SECONDS) - first.report_time
        if seconds >= MAX_POLL_SECONDS:
            rates.append(max(0, last.status.wire_bytes - first.status.wire_bytes) / seconds)
    return inherited.bytes_per_second if inherited and not rates else sum(rates, 0.0)


def get_stall_cause(attempt: Attempt) -> str | None:
    cause = "; ".join(list(dict.fromkeys(_list_faults(attempt)))[:_MAX_CAUSE_COUNT])
    inherited = None if attempt.timers.has_progressed else attempt.inherited.statistics
    return cause or (inherited.stall_cause if inherited else None)


def _explain_stall(attempt: Attempt) -> str | None:
    """A request to a silent node is a known fault only after its timeout."""
    if cause := get_stall_cause(attempt):
        return cause
    requests = list(dict.fromkeys(_list_overdue_requests(attempt)))[:_MAX_CAUSE_COUNT]
    return "; ".join(f"{request} are unanswered" for request in requests) or None


def _list_overdue_requests(attempt: Attempt) -> Iterator[str]:
    for (kind, target), start_time in attempt.pending.items():
        due_time = start_time + (attempt.get_poll_seconds() if kind == "poll" else 0.0)
        is_overdue = kind == "count" or attempt.now - due_time >= MIN_STALL_SECONDS / 2
        if is_overdue and kind in _PENDING_REQUESTS:
            yield _PENDING_REQUESTS[kind].format(target)


def _list_faults(attempt: Attempt) -> Iterator[str]:
    if attempt.plan.fault:
        yield str(attempt.plan.fault)
    for node in reservations.list_refusing_nodes(attempt)[:1]:
        yield reservations.describe_refusal(attempt, node)
    pin_action = "renew the pin" if attempt.pin.snapshot else "pin the snapshot"
    prefixes = {PIN_KEY: f"the source did not {pin_action}: ", COUNT_KEY: "", RECORD_KEY: ""}
    for node in sorted(attempt.plan.node_stripes):
        prefixes["reserve", node] = f"destination node {node} is unreachable: "
    prefixes |= {key: "" for key in attempt.backoffs if key[0] in ("assemble", "measure")}
    prefixes[OWNER_KEY] = ""
    for key, prefix in prefixes.items():
        if key in attempt.backoffs:
            yield prefix + attempt.backoffs[key].cause
    for node in sorted({*attempt.delivery.pullers.values(), *attempt.delivery.holdings.copies}):
        if (loss_count := attempt.nodes.loss_counts.get(node, 0)) >= MAX_REPEAT_COUNT:
            yield f"destination node {node} has lost its rows {loss_count} times"
        elif backoff := attempt.backoffs.get(("poll", node)):
            yield f"destination node {node}: {backoff.cause}"
        elif fault := attempt.get_status(node).fault:
            yield f"destination node {node}: {fault}"
    if (count := attempt.timers.interruption_count) >= MAX_REPEAT_COUNT:
        yield f"destination nodes failed {count} times without a sealed chunk"


def describe_stall(attempt: Attempt, activity: str) -> str:
    summary = f"no progress for stall_timeout={attempt.record.stall_timeout} s while {activity}"
    cause = _explain_stall(attempt)
    return f"{summary}: {cause}" if cause else summary


def _build_checkpoint(attempt: Attempt) -> Checkpoint:
    statistics = get_statistics(attempt)
    attempt.timers.checkpoint_time = attempt.now
    samples = attempt.timers.rate_samples[1 - _RATE_SAMPLE_COUNT :]
    attempt.timers.rate_samples = (*samples, dict(attempt.delivery.receivers))
    idle_seconds = statistics.idle_seconds
    attempt.timers.has_stalled_checkpoint = idle_seconds >= MIN_STALL_SECONDS
    row_counts = {n: attempt.get_status(n).count_rows() for n in _list_reporting_nodes(attempt)}
    return Checkpoint(
        statistics.elapsed_seconds,
        idle_seconds if idle_seconds >= MIN_STALL_SECONDS else None,
        attempt.timers.interruption_count,
        attempt.inherited.row_counts | row_counts,
        dict(attempt.nodes.loss_counts),
        dict(attempt.nodes.incarnations),
        statistics,
        dict(attempt.timers.outage_counts),
        attempt.timers.revocable_seconds,
        attempt.timers.staging_seconds,
    )


def save_checkpoint(attempt: Attempt) -> None:
    seconds = (attempt.timers.checkpoint_time - attempt.timers.start_time) * INTERVAL_FRACTION
    due_time = attempt.timers.checkpoint_time + min(
        max(seconds, MIN_STALL_SECONDS), RENEWAL_SECONDS
    )
    is_stalled = attempt.now - attempt.timers.progress_time >= MIN_STALL_SECONDS
    is_current = is_stalled == attempt.timers.has_stalled_checkpoint
    # Only the age changes in a queue. A deadline needs it, and a new watcher cannot infer it.
    is_current &= attempt.record.deadline is None
    if attempt.pin.queue_position and is_current and CHECKPOINT_KEY not in attempt.backoffs:
        seconds = get_queued_write_seconds(attempt.pin.queue_position)
        due_time = attempt.timers.checkpoint_time + seconds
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
        phase_seconds=dict(attempt.timers.phase_seconds),
    )
    attempt.issue_command(
        events.SaveRecord(
            RECORD_KEY,
            attempt.record,
            record,
            checkpoint,
            conditions,
            shards,
            schema,
            attempt.members_revision,
        )
    )
