"""Names what limits an attempt's rate. docs/operations.md lists the results."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import median_high

from shardwire.transfer.coordinator.attempt import Attempt
from shardwire.transfer.receiver.messages import PartStatus
from shardwire.transfer.receiver.stream_times import SLOWDOWN_FACTOR

# Below this, the parts differ mostly by when their first chunks arrived.
_MIN_COMPARABLE_PROGRESS = 0.1


def find_bottleneck(attempt: Attempt) -> str | None:
    if attempt.queue_position:
        return "max_transfers"
    parts = [part for part in attempt.parts if not attempt.get_shard(part)]
    statuses = [report.status for part in parts if (report := attempt.part_reports.get(part.id))]
    seconds: defaultdict[str, float] = defaultdict(float)
    for status in statuses:
        for cause, value in status.limit_seconds.items():
            seconds[cause] += value
    if not any(seconds.values()):
        return None
    cause = max(seconds, key=seconds.__getitem__)
    resource = max("link", "sender_cpu", key=seconds.__getitem__)
    if cause == "queue" and seconds[resource]:
        cause = f"queue for {resource}"
    # Under a cap, the nodes differ only in their turns.
    slow_node = None if cause == "cap" else _describe_slow_node(attempt, statuses)
    remaining = _list_remaining_nodes(attempt, statuses, {part.node for part in parts})
    note = slow_node or "; ".join(remaining)
    return f"{cause} ({note})" if note else cause


def _describe_slow_node(attempt: Attempt, statuses: list[PartStatus]) -> str | None:
    if len(senders := {status.slow_sender for status in statuses} - {None}) == 1:
        return f"source node {senders.pop()} is slow"
    progress, node_senders = {}, {}
    for part in attempt.parts:
        if report := attempt.part_reports.get(part.id):
            reused_count = report.status.reused_row_count
            if row_count := part.stop - part.start - reused_count:
                progress[part.node] = (report.status.row_count - reused_count) / row_count
                node_senders[part.node] = list(report.status.sender_bytes)
    median = median_high(progress.values()) if progress else 0.0
    nodes = [node for node, value in progress.items() if SLOWDOWN_FACTOR * value < median]
    if len(nodes) != 1 or median < _MIN_COMPARABLE_PROGRESS:
        return None
    # A receiver with one sender cannot tell which end is slow.
    sources = node_senders[nodes[0]]
    prefix = f"source node {sources[0]} or " if len(sources) == 1 else ""
    return f"{prefix}destination node {nodes[0]} is slow"


def _list_remaining_nodes(
    attempt: Attempt, statuses: list[PartStatus], receivers: set[int]
) -> Iterator[str]:
    senders = {sender for status in statuses for sender in status.sender_bytes}
    reports = attempt.part_reports.values()
    if len(senders) == 1 and any(each.status.sender_bytes.keys() - senders for each in reports):
        yield f"only source node {min(senders)} remains"
    if len(receivers) == 1 < len(attempt.placement.row_bytes):
        yield f"only destination node {min(receivers)} remains"
