"""Tells each receiver which stripes to pull and to copy, and records its reports."""

import math
from collections.abc import Sequence
from itertools import accumulate

from msgspec.structs import replace

from shardwire.model.planning import intersect_range
from shardwire.transfer.arrivals import MAX_REPEAT_COUNT
from shardwire.transfer.assignment import count_shard_rows
from shardwire.transfer.coordinator import (
    balancing,
    events,
    pinning,
    planning,
    reservations,
    shuffling,
)
from shardwire.transfer.coordinator.attempt import (
    RENEWAL_SECONDS,
    Attempt,
    Holdings,
    Receiver,
    StalledStripe,
)
from shardwire.transfer.coordinator.events import RECORD_KEY
from shardwire.transfer.coordinator.holdings import list_lost_link_holders
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import (
    MIN_POLL_SECONDS,
    Assignment,
    PollRequest,
    ReceiverStatus,
    SliceSource,
    SourceAccess,
    Stripe,
    StripeStatus,
    VerifiedStripe,
)

# An owner that sends more than this fraction of a receiver's share needs help from its replicas.
_SENDER_BOUND_SHARE = 0.7
# They can help only if it also sends this multiple of the mean over all source nodes.
_UNEVEN_SHARE_FACTOR = 1.15
_RATE_DECAY_SECONDS = 5.0
# Far below the gap between polls after which a receiver stops its jobs.
_MAX_POLL_PAUSE_SECONDS = 4.0
# The copies of a slice of this size delay no call on any link.
_MAX_SMALL_SLICE_BYTES = 64 << 10


def dispatch_stripes(attempt: Attempt, holdings: Holdings) -> None:
    """Keep a poll open for each busy receiver, and confirm the others at an interval."""
    delivery, node_stripes = attempt.delivery, attempt.plan.node_stripes
    snapshot = _get_snapshot(attempt)
    # Until a successor knows what every node has, the nodes continue with their assignments.
    is_informed = node_stripes.keys() <= delivery.receivers.keys() | holdings.silent_nodes
    may_assign = is_informed and (snapshot is not None or attempt.record.is_replicating)
    obtainable = shuffling.omit_blocked_stripes(attempt, holdings)
    queues = balancing.choose_pullers(attempt, obtainable) if may_assign else {}
    for node in node_stripes:
        if not attempt.can_issue(("poll", node)) or not reservations.is_confirmed(attempt, node):
            continue
        receiver = delivery.receivers.get(node)
        if receiver is None:
            _send_request(attempt, node, PollRequest(attempt.record.fence, 0.0))
        elif may_assign and node not in holdings.silent_nodes:
            pulls = queues.get(node, []) if snapshot and attempt.publication.is_needed else []
            _assign_stripes(attempt, node, snapshot, pulls, _list_copies(attempt, holdings, node))
        elif receiver.report_time == -math.inf:
            _assign_stripes(attempt, node, None, [], ())
        else:
            _poll_receiver(attempt, node, is_busy=True)


def _get_snapshot(attempt: Attempt) -> Snapshot | None:
    snapshot, count = attempt.pin.snapshot, attempt.plan.count
    # Recovery on the source can divide the same rows into other shards. The stripes stay valid.
    if snapshot and snapshot.layout not in (attempt.record.source_layout, count and count.layout):
        planning.count_slice(attempt, snapshot)
        return None
    return snapshot


def _list_copies(attempt: Attempt, holdings: Holdings, node: int) -> tuple[VerifiedStripe, ...]:
    record, delivery = attempt.record, attempt.delivery
    copies, digests = holdings.copies.get(node, ()), delivery.receivers[node].digests
    if not copies or not attempt.publication.is_needed:
        return ()
    if record.is_replicating or pinning.must_replicate_first(attempt):
        # A copy replaces the node's own extents, which must not be published meanwhile.
        may_discard = RECORD_KEY not in attempt.pending and not attempt.needs_reload
        return tuple(
            each
            for each in copies
            if (not record.is_replicating or each.digest == record.digests.get(each.stripe.start))
            and (may_discard or each.stripe.start not in digests)
        )
    # Copies would delay the last rows, and the calls that the commit needs.
    if attempt.publication.is_delivered and record.status.logical_bytes <= _MAX_SMALL_SLICE_BYTES:
        return tuple(each for each in copies if each.stripe.start not in digests)
    return ()


def _assign_stripes(
    attempt: Attempt,
    node: int,
    snapshot: Snapshot | None,
    pulls: Sequence[Stripe],
    copies: tuple[VerifiedStripe, ...],
) -> None:
    record, receiver = attempt.record, attempt.delivery.receivers[node]
    stripes, starts = attempt.plan.node_stripes[node], frozenset(s.start for s in pulls)
    lost_holders, digests = frozenset[int](), receiver.digests
    if any(stripe.reuse for stripe in pulls):
        silent_nodes = attempt.delivery.holdings.silent_nodes
        lost_holders = silent_nodes | list_lost_link_holders(attempt, node, silent_nodes)
    tasks = shuffling.build_tasks(attempt, node, snapshot, pulls)
    if (
        (current := receiver.assignment)
        and current.stripes == stripes
        and current.pulls - digests.keys() <= starts <= current.pulls
        and copies == tuple(c for c in current.copies if digests.get(c.stripe.start) != c.digest)
        and lost_holders <= current.lost_holders
        and (not pulls or (receiver.snapshot is snapshot and current.shuffle == tasks))
        and not (tasks and tasks.surplus_starts)
    ):
        return _poll_receiver(attempt, node, is_busy=bool(pulls or copies))
    attempt.delivery.assignment_count += 1
    pulls = [stripe for stripe in pulls if not stripe.buckets]
    assignment = Assignment(
        fence=record.fence,
        sequence=attempt.delivery.assignment_count,
        transfer_id=record.status.id,
        replicas=record.replicas,
        stripes=stripes,
        pulls=starts,
        source=_build_access(attempt, snapshot, pulls) if snapshot and pulls else None,
        copies=copies,
        lost_holders=lost_holders,
        shuffle=tasks,
        is_plan_early=record.is_plan_early,
    )
    replaced_starts = {each.stripe.start for each in copies}
    digests = {start: digest for start, digest in digests.items() if start not in replaced_starts}
    attempt.delivery.receivers[node] = replace(
        receiver, assignment=None, snapshot=snapshot, digests=digests
    )
    _send_request(attempt, node, assignment)


def _poll_receiver(attempt: Attempt, node: int, is_busy: bool) -> None:
    receiver = attempt.delivery.receivers[node]
    time = receiver.next_poll_time if is_busy else receiver.report_time + RENEWAL_SECONDS
    if attempt.has_passed(time):
        _send_request(attempt, node, PollRequest(attempt.record.fence, attempt.get_poll_seconds()))


def _send_request(attempt: Attempt, node: int, request: Assignment | PollRequest) -> None:
    seconds = request.wait_seconds if isinstance(request, PollRequest) else MIN_POLL_SECONDS
    attempt.issue_command(events.PollReceiver(("poll", node), node, request, attempt.now + seconds))


def _build_access(attempt: Attempt, snapshot: Snapshot, pulls: Sequence[Stripe]) -> SourceAccess:
    record, count = attempt.record, attempt.plan.count
    row_counts = record.source_row_counts
    if count is not None and snapshot.layout != record.source_layout:
        row_counts = count_shard_rows(count.shard_runs)
    offsets, pieces = [0, *accumulate(row_counts)], count.pieces if count else {}
    indices = sorted({i for s in pulls for i, _, _ in intersect_range(offsets, s.start, s.stop)})
    shards = [snapshot.shards[index] for index in indices]
    # The helpers of a slow receiver share a few owners, while the other source nodes are idle.
    missing_row_count = sum(s.row_count for s in attempt.delivery.holdings.missing if not s.buckets)
    max_owner_share = max(
        _SENDER_BOUND_SHARE * sum(stripe.row_count for stripe in pulls),
        _UNEVEN_SHARE_FACTOR * missing_row_count / max(1, len(snapshot.addresses)),
    )
    is_uneven = max(row_counts[index] for index in indices) > max_owner_share
    nodes = {n for s in shards for n in (*s.shard.manifest_holders, *s.shard.extent_holders)}
    return SourceAccess(
        cluster=record.status.request.source_cluster,
        ticket=snapshot.ticket,
        sources=tuple(
            SliceSource(
                shard,
                offsets[index],
                offsets[index + 1],
                pieces.get(shard, ()),
                snapshot.damaged_shards.get(index, 0),
                offsets[index + 1] == snapshot.limit,
            )
            for index, shard in zip(indices, shards, strict=True)
        ),
        is_sender_bound=is_uneven or bool(count and count.reuse.matches),
        addresses=tuple(address for address in snapshot.addresses if address.node in nodes),
        suspects=tuple(nodes & {*snapshot.suspects, *(count.suspects if count else ())}),
    )


def record_report(
    attempt: Attempt, command: events.PollReceiver, status: ReceiverStatus | None
) -> None:
    node, receivers = command.node, attempt.delivery.receivers
    previous = receivers.get(node) or Receiver()
    if status is not None and status.is_plan_early != attempt.record.is_plan_early:
        # These rows belong to a plan that was never recorded.
        status = None
    if status is None or status.incarnation != attempt.nodes.incarnations.get(node):
        # The worker has restarted. The reply to its next reservation shows what it has kept.
        attempt.nodes.reports.pop(node, None)
        receivers[node] = replace(previous, assignment=None, report_time=-math.inf)
        return
    digests = {start: each.digest for start, each in status.stripes.items() if each.digest}
    request = command.request
    has_discarded = any(
        status.stripes.get(start, StripeStatus()).row_count < each.row_count
        for start, each in previous.status.stripes.items()
    )
    next_poll_time = command.reply_time
    if status.wire_bytes == previous.status.wire_bytes:
        next_poll_time += _get_poll_pause_seconds(attempt)
    receiver = replace(
        previous,
        status=status,
        digests=digests,
        report_time=min(attempt.now, command.reply_time),
        next_poll_time=next_poll_time if digests == previous.digests else -math.inf,
        assignment=request if isinstance(request, Assignment) else previous.assignment,
        discard_count=previous.discard_count + has_discarded,
    )
    is_new = isinstance(request, Assignment)
    start_time = command.reply_time - MIN_POLL_SECONDS if is_new else previous.report_time
    receivers[node] = _add_rate_sample(previous, receiver, receiver.report_time - start_time)
    if events.PIN_KEY in attempt.backoffs:
        receivers[node] = replace(receivers[node], stalled_seconds=0.0)
    if status.serving_nodes:
        times = dict.fromkeys(status.serving_nodes, receiver.report_time)
        attempt.nodes.serving_times = {**attempt.nodes.serving_times, **times}
    if not _is_repeating_rows(attempt, previous, receiver):
        _record_progress(attempt, node, previous, receiver)
    elif (idle_seconds := status.idle_seconds) is not None:
        receivers[node] = replace(receivers[node], repeat_time=attempt.now)
        attempt.pause_stall_timer(receiver.report_time - idle_seconds - start_time, idle_seconds)


def _get_poll_pause_seconds(attempt: Attempt) -> float:
    """A pause adds little to a short pull, and ends before the stall timer needs a report."""
    return min(
        attempt.timers.poll_pause_seconds,
        _MAX_POLL_PAUSE_SECONDS,
        (attempt.now - attempt.timers.start_time) / 4,
        max(0.0, attempt.get_stall_time() - attempt.now) / 2,
    )


def _add_rate_sample(previous: Receiver, receiver: Receiver, seconds: float) -> Receiver:
    if (assignment := receiver.assignment) is None or assignment.pulls <= previous.digests.keys():
        return receiver
    stripes = [stripe for stripe in assignment.stripes if stripe.start in assignment.pulls]
    before, after = (
        balancing.measure_missing_bytes(r.status, stripes) for r in (previous, receiver)
    )
    idle_seconds = receiver.status.idle_seconds
    max_stalled_seconds = math.inf if idle_seconds is None else idle_seconds
    weight = math.exp(-seconds / _RATE_DECAY_SECONDS)
    return replace(
        receiver,
        pulled_bytes=max(0.0, weight * previous.pulled_bytes + before - after),
        pull_seconds=weight * previous.pull_seconds + seconds,
        stalled_seconds=min(previous.stalled_seconds + seconds, max_stalled_seconds),
    )


def _is_repeating_rows(attempt: Attempt, previous: Receiver, receiver: Receiver) -> bool:
    """Return whether the node only receives rows of stalled stripes that another has had.

    Their other rows may be unreachable for every node. Only the first to take over may have found
    a better link, so the rows that it seals count.
    """
    stalled, assignment = attempt.delivery.stalled_stripes, receiver.assignment
    if not stalled or assignment is None or assignment.copies:
        return False
    before, after, is_repeating = previous.status, receiver.status, False
    for stripe in assignment.stripes:
        if stripe.start in assignment.pulls and stripe.start not in previous.digests:
            move_count, row_count = stalled.get(stripe.start, StalledStripe())
            if move_count < 2 and after.get_row_count(stripe) > before.get_row_count(stripe):
                return False
            if not move_count:
                row_count = stripe.row_count - before.count_missing_rows(stripe)
            if stripe.row_count - after.count_missing_rows(stripe) > row_count:
                return False
            is_repeating |= move_count > 0
    return is_repeating


def _record_progress(attempt: Attempt, node: int, previous: Receiver, receiver: Receiver) -> None:
    # Nodes that keep leaving and returning make each other receive rows again and again.
    max_discard_count = MAX_REPEAT_COUNT * len(attempt.plan.node_stripes.get(node, ()))
    if attempt.is_unreliable(node) or receiver.discard_count > max_discard_count:
        return
    row_count, status = previous.status.count_rows(), receiver.status
    if not previous.status.incarnation:
        row_count = attempt.inherited.row_counts.get(node, 0)
    if status.count_rows() > row_count:
        attempt.record_progress(status.idle_seconds or 0.0)
    elif status.idle_seconds is None or attempt.now - status.idle_seconds < receiver.repeat_time:
        return
    elif status.is_waiting:
        attempt.record_wait(node, status.idle_seconds)
    else:
        attempt.record_activity(status.idle_seconds)
