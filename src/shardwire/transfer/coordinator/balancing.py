"""Decides which holder receives each missing stripe from the source.

The owner starts. A holder that has no rows left to receive takes stripes from the far end of the
node that will finish last. A node that is silent, or has lost the source, is the slowest.

A node whose rows come from many source shards works on most of its stripes at once, so a late move
would discard many rows. Busy holders therefore relieve such a node as soon as it is clearly late.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from operator import itemgetter

from shardwire.transfer.coordinator.attempt import Attempt, Holdings, StalledStripe
from shardwire.transfer.receiver.messages import MIN_POLL_SECONDS, ReceiverStatus, Stripe

# A move of a started stripe discards rows, and rests on estimates. It must gain this factor.
_RESTART_FACTOR = 2
# A node without the source loses its stripes after this share of stall_timeout, within the bounds.
_STALL_SHARE = 1 / 6
_MIN_STALLED_SECONDS = 1.0
_MAX_STALLED_SECONDS = 5.0
# A node is late if it needs this factor and this time more than an even division would.
_LATE_FACTOR, _LATE_SECONDS = 1.5, 1.0
# A shorter measurement of a rate is mostly one of the start.
_MIN_RATE_SECONDS = 1.5
# A node is slow if others have staged more than this share of its stripes.
_SLOW_STAGING_SHARE = 1 / 4


def measure_missing_bytes(status: ReceiverStatus, stripes: Iterable[Stripe]) -> float:
    byte_count = 0.0
    for stripe in stripes:
        row_count = status.get_row_count(stripe) + status.arriving_row_counts.get(stripe.start, 0)
        byte_count += stripe.stored_bytes * max(0.0, 1 - row_count / stripe.row_count)
    return byte_count


def choose_pullers(attempt: Attempt, holdings: Holdings) -> dict[int, list[Stripe]]:
    """Update delivery.pullers, and return each node's stripes."""
    previous, queues = attempt.delivery.pullers, defaultdict[int, list[Stripe]](list)
    count, loads = attempt.plan.count, Counter[int]()

    def rank_holder(stripe: Stripe, node: int) -> tuple[int, ...]:
        is_unusable = node in holdings.unusable_nodes
        is_lost = is_unusable and node in holdings.silent_nodes
        # A refresh of a moving window gives all new rows to one owner.
        load = loads[node] if count and count.reuse.matches and not stripe.reuse else 0
        return is_lost, is_unusable, -attempt.get_status(node).get_row_count(stripe), load

    for stripe in holdings.missing:
        node = previous.get(stripe.start)
        if node is None or node in holdings.unusable_nodes:
            node = min(stripe.holders, key=lambda holder: rank_holder(stripe, holder))
            loads[node] += 0 if stripe.reuse else stripe.stored_bytes
        queues[node].append(stripe)
    excluded = holdings.silent_nodes | holdings.unusable_nodes
    helpers = [n for n in attempt.plan.node_stripes if n not in queues and n not in excluded]
    if attempt.record.shuffle is None:
        _relieve_late_nodes(attempt, queues, excluded)
    if queues and helpers:
        _move_stripes(attempt, holdings, queues, helpers)
    attempt.delivery.pullers = {s.start: node for node, each in queues.items() for s in each}
    return queues


def _relieve_late_nodes(
    attempt: Attempt, queues: dict[int, list[Stripe]], excluded: frozenset[int]
) -> None:
    """Move stripes of late nodes to busy holders that then still finish in time."""
    receivers = {node: attempt.delivery.receivers.get(node) for node in queues.keys() - excluded}
    rates = {
        node: max(1.0, each.pulled_bytes / each.pull_seconds)
        for node, each in receivers.items()
        if each and each.pull_seconds >= _MIN_RATE_SECONDS
    }
    if not rates:
        return
    ends = {n: measure_missing_bytes(attempt.get_status(n), queues[n]) / rates[n] for n in rates}
    even_seconds = sum(ends[node] * rates[node] for node in rates) / sum(rates.values())
    late_nodes = {
        node
        for node in rates
        if ends[node] > _LATE_FACTOR * even_seconds + _LATE_SECONDS
        and _is_own_limit(status := attempt.get_status(node))
        and 2 * sum(_is_started(status, stripe) for stripe in queues[node]) > len(queues[node])
    }

    def estimate_seconds(node: int, stripe: Stripe) -> float:
        return measure_missing_bytes(attempt.get_status(node), [stripe]) / rates[node]

    def list_moves(node: int) -> Iterator[tuple[float, int, Stripe]]:
        for stripe in queues[node]:
            missing_row_count = attempt.get_status(node).count_missing_rows(stripe)
            # Only an owner's rows are discarded, so no stripe starts again and again.
            min_share = 1 / _RESTART_FACTOR if node == stripe.holders[0] else 1
            if not stripe.reuse and missing_row_count >= min_share * stripe.row_count:
                for helper in (rates.keys() & stripe.holders) - {node}:
                    yield ends[helper] + estimate_seconds(helper, stripe), helper, stripe

    while late_nodes:
        node = max(sorted(late_nodes), key=ends.__getitem__)
        move = min(list_moves(node), key=itemgetter(0, 1), default=None)
        if move is None or move[0] > even_seconds or ends[node] <= even_seconds:
            late_nodes.remove(node)
            continue
        end, helper, stripe = move
        ends[helper], ends[node] = end, ends[node] - estimate_seconds(node, stripe)
        queues[node].remove(stripe)
        queues[helper].append(stripe)


def _move_stripes(
    attempt: Attempt, holdings: Holdings, queues: dict[int, list[Stripe]], helpers: list[int]
) -> None:
    receivers, pullers = attempt.delivery.receivers, {s.start: n for n in queues for s in queues[n]}
    rates = {n: r.pulled_bytes / r.pull_seconds for n, r in receivers.items() if r.pull_seconds}
    default_rate = max(rates.values(), default=0.0)

    def estimate_seconds(node: int, stripes: list[Stripe]) -> float:
        byte_count = measure_missing_bytes(attempt.get_status(node), stripes)
        return byte_count / max(1.0, rates.get(node, default_rate))

    def estimate_end(node: int) -> float:
        """A node that has not reported its rate yet is not known to be late."""
        if node in holdings.silent_nodes:
            return math.inf
        if node not in rates or not default_rate:
            return 0.0
        return estimate_seconds(node, queues[node]) + receivers[node].report_time - attempt.now

    def rank_move(helper: int, stripe: Stripe) -> tuple[float, bool, int] | None:
        if (node := pullers.get(stripe.start)) is None:
            return None
        if (end := ends[node]) == math.inf:
            return end, True, stripe.start
        if _has_lost_source(attempt, node, helper):
            return math.inf, True, stripe.start
        if _has_lost_source(attempt, helper, node):
            return None
        status = attempt.get_status(node)
        is_started = _is_started(status, stripe)
        may_restart = is_started and node == stripe.holders[0] and _is_own_limit(status)
        if stripe.reuse or (is_started and not may_restart):
            return None
        if attempt.record.shuffle and not _may_take_over(attempt, helper, queues[helper], stripe):
            return None
        seconds = estimate_seconds(helper, [*queues[helper], stripe])
        is_faster = seconds * (_RESTART_FACTOR if is_started else 1) + MIN_POLL_SECONDS < end
        return (end, not is_started, stripe.start) if is_faster else None

    ends = {node: estimate_end(node) for node in queues}
    # The helpers take turns, so that each gets an equal share.
    while helpers:
        helper = helpers.pop(0)
        stripes = attempt.plan.node_stripes[helper]
        if ranked := [(rank, s) for s in stripes if (rank := rank_move(helper, s))]:
            _, stripe = max(ranked, key=lambda item: item[0])
            node = pullers.pop(stripe.start)
            if _has_lost_source(attempt, node, helper):
                _record_stalled_stripe(attempt, node, stripe)
            queues[node].remove(stripe)
            queues[helper].append(stripe)
            ends[node] = estimate_end(node)
            helpers.append(helper)


def _record_stalled_stripe(attempt: Attempt, node: int, stripe: Stripe) -> None:
    stalled, status = attempt.delivery.stalled_stripes, attempt.get_status(node)
    move_count, row_count = stalled.get(stripe.start, StalledStripe())
    row_count = max(row_count, stripe.row_count - status.count_missing_rows(stripe))
    attempt.delivery.stalled_stripes = {
        **stalled,
        stripe.start: StalledStripe(move_count + 1, row_count),
    }


def _may_take_over(attempt: Attempt, helper: int, queue: list[Stripe], stripe: Stripe) -> bool:
    """Return whether `helper` may take a stripe of a shuffle from a node that is only slow."""
    node_stripes, verified = attempt.plan.node_stripes, attempt.delivery.holdings.verified
    if stripe.is_staged:
        # The reservation has room for another node's staged rows, but a loss may need that.
        held = (s for s in node_stripes[helper] if attempt.get_status(helper).get_row_count(s))
        taken = (s for s in {*held, *queue, stripe} if s.is_staged and s.holders[0] != helper)
        report = attempt.nodes.reports.get(helper)
        free_bytes = report.capacity.available_bytes if report else 0
        return sum(each.stored_bytes for each in taken) <= free_bytes
    if attempt.record.partitioning and attempt.record.partitioning.nodes:
        # The result is colocated from its commit on.
        return False
    # An owner that is late because its partitions are large keeps them.
    owner = stripe.holders[0]
    owned = [s for s in node_stripes[owner] if s.is_staged and s.holders[0] == owner]
    moved = [s for s in owned if s.start in verified and owner not in verified[s.start].nodes]
    return len(moved) > _SLOW_STAGING_SHARE * len(owned)


def _has_lost_source(attempt: Attempt, node: int, other_node: int) -> bool:
    """Return whether `node` has failed to receive rows for much longer than `other_node`."""
    receivers = attempt.delivery.receivers
    if not attempt.get_status(node).fault:
        return False
    other_seconds = receivers[other_node].stalled_seconds if other_node in receivers else 0.0
    timeout = max(attempt.record.stall_timeout * _STALL_SHARE, _MIN_STALLED_SECONDS)
    return receivers[node].stalled_seconds - other_seconds >= min(timeout, _MAX_STALLED_SECONDS)


def _is_started(status: ReceiverStatus, stripe: Stripe) -> bool:
    return stripe.start in status.arriving_row_counts or status.get_row_count(stripe) > 0


def _is_own_limit(status: ReceiverStatus) -> bool:
    """Return whether the node's link or CPU limits it. A slow source would limit a helper too."""
    seconds = status.limit_seconds
    return max(seconds, key=seconds.__getitem__, default=None) in ("link", "receiver_cpu")
