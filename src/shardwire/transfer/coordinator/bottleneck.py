"""Names what limits an attempt's rate. docs/operations.md lists the results."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import median_high

from shardwire.transfer.coordinator.attempt import Attempt
from shardwire.transfer.receiver.messages import ReceiverStatus
from shardwire.transfer.receiver.stream_times import SLOWDOWN_FACTOR

# Over less time, the nodes differ mostly by when their first chunks arrived.
_MIN_RATE_SECONDS = 0.5


def find_bottleneck(attempt: Attempt) -> str | None:
    if attempt.pin.queue_position:
        return "max_transfers"
    nodes = set(attempt.delivery.pullers.values())
    statuses = [attempt.get_status(node) for node in sorted(nodes)]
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
    remaining = _list_remaining_nodes(attempt, statuses, nodes)
    note = slow_node or "; ".join(remaining)
    return f"{cause} ({note})" if note else cause


def _describe_slow_node(attempt: Attempt, statuses: list[ReceiverStatus]) -> str | None:
    if len(senders := {status.slow_sender for status in statuses} - {None}) == 1:
        return f"source node {senders.pop()} is slow"
    rates = {
        node: receiver.pulled_bytes / receiver.pull_seconds
        for node, receiver in attempt.delivery.receivers.items()
        if receiver.pull_seconds >= _MIN_RATE_SECONDS
    }
    median = median_high(rates.values()) if rates else 0.0
    nodes = [node for node, rate in rates.items() if SLOWDOWN_FACTOR * rate < median]
    if len(nodes) != 1:
        return None
    # A receiver with one sender cannot tell which end is slow.
    sources = list(attempt.get_status(nodes[0]).sender_bytes)
    prefix = f"source node {sources[0]} or " if len(sources) == 1 else ""
    return f"{prefix}destination node {nodes[0]} is slow"


def _list_remaining_nodes(
    attempt: Attempt, statuses: list[ReceiverStatus], receivers: set[int]
) -> Iterator[str]:
    senders = {sender for status in statuses for sender in status.sender_bytes}
    reports = attempt.delivery.receivers.values()
    if len(senders) == 1 and any(each.status.sender_bytes.keys() - senders for each in reports):
        yield f"only source node {min(senders)} remains"
    if len(receivers) == 1 < len(attempt.plan.node_stripes):
        yield f"only destination node {min(receivers)} remains"
