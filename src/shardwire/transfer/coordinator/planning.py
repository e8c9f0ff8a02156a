"""Makes the first plan from the source's count, and adds holders when nodes are lost or full.

An attempt's first plan is early: its rows move while the catalog records it.

- No other change of the record is sent until that write has succeeded, or a read has shown its
  outcome. So only the rows of a recorded plan are published.
- An attempt has at most one early plan. Any other plan moves rows only once it is recorded, and
  neither it nor its receivers use the early plan's rows or reports.
"""

import math
import zlib
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import chain

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.catalog import Transaction
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, InvalidRequestError
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.arrivals import MAX_REPEAT_COUNT
from shardwire.transfer.assignment import (
    MARGIN_BYTES,
    GroupedSizes,
    adapt_partition,
    apply_grouped_sizes,
    count_shard_rows,
    list_stripes,
    list_unsized_stripes,
    map_stripes,
)
from shardwire.transfer.coordinator import events, reporting, reservations
from shardwire.transfer.coordinator.attempt import (
    RENEWAL_SECONDS,
    RETRY_SECONDS,
    Attempt,
    Holdings,
    Receiver,
)
from shardwire.transfer.coordinator.events import COUNT_KEY, RECORD_KEY, SliceCount
from shardwire.transfer.coordinator.holdings import list_usable_holders
from shardwire.transfer.holders import (
    Parts,
    add_holders,
    compute_free_bytes,
    compute_reservations,
    fit_holders,
)
from shardwire.transfer.messages import SliceSpec, Snapshot
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS, Stripe
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.reuse.parts import plan_parts
from shardwire.transfer.shuffle.messages import BucketSizes, Partitioning, ShufflePlan
from shardwire.transfer.shuffle.planning import (
    ShufflePlanner,
    correct_estimates,
    create_planner,
    locate_buckets,
)

_MAX_REFUSAL_COUNT = 5


def count_slice(attempt: Attempt, snapshot: Snapshot) -> None:
    if attempt.can_issue(COUNT_KEY):
        spec, is_first = attempt.record.status.request, not attempt.record.parts
        finds_reuse = is_first and spec.replace and not spec.is_reordered
        takes_sample = is_first and spec.is_reordered
        attempt.issue_command(events.CountSlice(COUNT_KEY, snapshot, finds_reuse, takes_sample))


def record_count(attempt: Attempt, command: events.CountSlice, count: SliceCount) -> None:
    attempt.plan.count = count


def record_sizes(attempt: Attempt, command: events.SizeStripes, sizes: GroupedSizes) -> None:
    attempt.plan.grouped_sizes = {**attempt.plan.grouped_sizes, **sizes}


def plan_transfer(attempt: Attempt) -> None:
    """Count the slice, divide it and reserve its memory, all or nothing.

    All of that may overlap the write that accepts the pull.
    """
    if attempt.pin.snapshot is None or attempt.pin.queue_position:
        return
    if attempt.plan.count is None:
        count_slice(attempt, attempt.pin.snapshot)
        # A long count leaves time for the TLS handshakes that the reservations need.
        if attempt.has_passed(attempt.timers.phase_start_time + RETRY_SECONDS):
            reservations.reserve_memory(attempt, RENEWAL_SECONDS)
        return
    if attempt.plan.proposal is not None:
        _review_proposal(attempt, attempt.plan.proposal)
    if attempt.failure is not None or attempt.record.status.state == "streaming":
        return
    is_sizing = COUNT_KEY in attempt.pending
    if (
        attempt.plan.proposal is None
        and not is_sizing
        and attempt.has_passed(attempt.plan.next_time)
    ):
        _propose_plan(attempt, attempt.pin.snapshot, attempt.plan.count)
    reservations.reserve_memory(attempt, RENEWAL_SECONDS)


def _list_usable_nodes(attempt: Attempt) -> list[int]:
    members = attempt.members.items()
    return [n for n, m in members if is_writable(m) and n not in attempt.nodes.unreachable_times]


def _resolve_weights(attempt: Attempt) -> SliceSpec:
    """Return the request with one weight for each current member. A node added since gets none."""
    spec, nodes = attempt.record.status.request, attempt.record.weighted_nodes
    if isinstance(spec.partition, str):
        return spec
    if not nodes:
        return replace(spec, partition=adapt_partition(spec.partition, len(attempt.members)))
    node_weights = dict(zip(nodes, spec.partition, strict=True))
    weights = tuple(node_weights.get(node, 0.0) for node in attempt.members)
    candidates = {
        n for n, m in attempt.members.items() if node_weights.get(n) and not m.is_draining
    }
    fallback_time = attempt.timers.progress_time + reservations.get_restart_wait_seconds(attempt)
    if not candidates or (
        candidates.isdisjoint(_list_usable_nodes(attempt)) and attempt.has_passed(fallback_time)
    ):
        return replace(spec, partition="bytes")
    return replace(spec, partition=weights)


def _require_owners(attempt: Attempt, partitioning: Partitioning, usable_nodes: list[int]) -> None:
    """An owner that only restarts must not end a colocation."""
    owners = {nodes[0] for nodes in partitioning.nodes}
    members = map(attempt.members.get, owners.difference(usable_nodes))
    nodes = sorted(member.node for member in members if member and not member.is_draining)
    fallback_time = attempt.timers.progress_time + reservations.get_restart_wait_seconds(attempt)
    if nodes and not attempt.has_passed(fallback_time):
        raise DataUnavailableError(f"destination node {nodes[0]} owns a partition, but is down")


def _propose_plan(attempt: Attempt, snapshot: Snapshot, count: SliceCount) -> None:
    record, plan, nodes = attempt.record, attempt.plan, _list_usable_nodes(attempt)
    if "count" not in attempt.timers.phase_seconds:
        attempt.finish_phase("count")
    capacities = reservations.get_capacities(attempt, nodes) if plan.refusal_count else None
    shuffle = None
    try:
        arguments = (attempt.members, nodes, _resolve_weights(attempt), record.replicas)
        if count.sample and record.partitioning:
            _require_owners(attempt, record.partitioning, nodes)
            planner = create_planner(count.shard_runs, count.sample, *arguments)
            shuffle, parts, *_ = planner.plan_shuffle(record.partitioning, capacities)
        else:
            parts = plan_parts(count.shard_runs, count.reuse, *arguments, attempt.min_shard_bytes)
    except DataUnavailableError as error:
        plan.fault = error
        return
    except InvalidRequestError as error:
        attempt.failure = error
        return
    total = sum_sizes(list(chain.from_iterable(count.shard_runs)))
    if capacities is not None and shuffle is None:
        limits = (capacities, attempt.members, record.replicas, bool(count.reuse.matches))
        if not (fitting := fit_holders(parts, *limits)):
            # The count's bound does not fit, but the exact size may.
            if unsized := list_unsized_stripes(parts, plan.grouped_sizes):
                if attempt.can_issue(COUNT_KEY):
                    command = events.SizeStripes(COUNT_KEY, snapshot, unsized, capacities)
                    attempt.issue_command(command)
                return
            parts = apply_grouped_sizes(parts, plan.grouped_sizes)
        parts = fitting or fit_holders(parts, *limits) or parts
    # An answer to an earlier proposal must not count for an equal one.
    attempt.nodes.reports.clear()
    attempt.plan.proposal = replace(
        record.update_status(
            state="streaming", row_count=total.row_count, logical_bytes=total.logical_bytes
        ),
        source_layout=count.layout,
        column_digest=snapshot.column_digest,
        source_row_counts=count_shard_rows(count.shard_runs),
        parts=parts,
        shuffle=shuffle,
        is_plan_early=plan.is_first and shuffle is None,
    )
    reservations.apply_plan(attempt)
    _review_proposal(attempt, attempt.plan.proposal)


def plan_outputs(attempt: Attempt, plan: ShufflePlan, measured: BucketSizes) -> None:
    """Record the rows of a shuffle's output stripes, after any correction of their nodes."""
    record, nodes, shuffle = attempt.record, _list_usable_nodes(attempt), None
    corrected = correct_estimates(plan, record.parts, measured, record.status.request)
    capacities = reservations.get_capacities(attempt, nodes)
    if corrected and record.partitioning and capacities:
        staged = record.parts[len(record.output_parts) :]
        arguments = (attempt.members, capacities, _resolve_weights(attempt), record.replicas)
        with suppress(DataUnavailableError):
            planner = ShufflePlanner(corrected[0], staged, corrected[1], *arguments)
            shuffle = planner.plan_shuffle(record.partitioning, capacities)
    # A node that is only restarting may have the memory that is missing.
    if shuffle and not shuffle.fits and len(capacities) == len(attempt.members):
        attempt.failure = InsufficientMemoryError(
            f"some keys have larger rows than others, so the slice needs "
            f"{compute_reservations(shuffle.parts).total()} bytes at its peak and does not fit; "
            f"its largest partition has {shuffle.plan.largest_partition_bytes} bytes"
        )
        return
    plan, parts = shuffle[:2] if shuffle and shuffle.fits else (plan, record.parts)
    plan, parts = locate_buckets(plan, parts, measured.row_counts, parts is not record.parts)
    _save_plan(attempt, replace(record, shuffle=plan, parts=parts))


def _review_proposal(attempt: Attempt, proposal: TransferRecord) -> None:
    """Once every node has answered or failed, save the proposal or withdraw it."""
    nodes = set(attempt.plan.node_stripes)
    unreachable = nodes & attempt.nodes.unreachable_times.keys()
    if RECORD_KEY in attempt.pending or not all(
        reservations.is_confirmed(attempt, node) for node in nodes - unreachable
    ):
        return
    if 2 * len(unreachable) > len(nodes) and not attempt.plan.has_repeated_reservation:
        # If most nodes time out at once, the likelier cause is this node. Ask them once more.
        attempt.plan.has_repeated_reservation = True
        attempt.nodes.unreachable_times.clear()
        attempt.nodes.reports.clear()
        return
    if refusing_nodes := reservations.list_refusing_nodes(attempt):
        _record_refusal(attempt, refusing_nodes[0])
    elif nodes.issubset(_list_usable_nodes(attempt)):
        if attempt.record.status.state == "counting" and attempt.can_issue(RECORD_KEY):
            attempt.finish_phase("reserve")
            _save_proposal(attempt, proposal)
        return
    attempt.plan.proposal, attempt.plan.asks_all_nodes = None, True
    reservations.apply_plan(attempt)


def _save_proposal(attempt: Attempt, proposal: TransferRecord) -> None:
    # The proposal may predate the acceptance.
    record = attempt.record
    proposal = replace(
        proposal.update_status(source_version=record.status.source_version),
        snapshot_id=record.snapshot_id,
        source_revision=record.source_revision,
        revision=record.revision,
    )
    _save_plan(attempt, proposal)
    attempt.plan.is_first = False
    if proposal.is_plan_early:
        attempt.plan.stored_record, attempt.record = record, proposal
        start_delivery(attempt)


def start_delivery(attempt: Attempt) -> None:
    attempt.finish_phase("plan")
    attempt.plan.proposal = attempt.plan.fault = None
    # No node has rows of this plan yet.
    attempt.delivery.receivers = dict.fromkeys(attempt.members, Receiver())


def _record_refusal(attempt: Attempt, node: int) -> None:
    attempt.plan.refusal_count += 1
    if attempt.plan.refusal_count == _MAX_REFUSAL_COUNT:
        attempt.failure = InsufficientMemoryError(reservations.describe_refusal(attempt, node))
    # Racing transfers can each take some of the nodes. Different delays let one take all.
    seed = f"{attempt.plan.refusal_count}/{attempt.record.intent_id}".encode()
    attempt.plan.next_time = attempt.now + RETRY_SECONDS * zlib.crc32(seed) / 2**32


def _save_plan(attempt: Attempt, record: TransferRecord) -> None:
    # Either a drain finds this plan in the catalog, or the plan was made with the drain in view.
    reporting.save_record(attempt, record, Transaction({CHANGE_KEY: attempt.members_revision}))


def _list_disconnected_nodes(attempt: Attempt) -> frozenset[int]:
    """Return the receivers whose requests keep failing although the source renews the pin."""
    min_seconds = reservations.get_restart_wait_seconds(attempt)
    return frozenset(
        node
        for node, receiver in attempt.delivery.receivers.items()
        if receiver.status.fault
        and receiver.stalled_seconds >= max(min_seconds, 2 * (attempt.now - attempt.pin.time))
    )


def _list_blocked_starts(attempt: Attempt, holdings: Holdings, nodes: frozenset[int]) -> set[int]:
    """Return the starts of the missing stripes whose usable holders are all among `nodes`."""
    snapshot, replicas, starts = attempt.pin.snapshot, attempt.record.replicas, set[int]()
    if snapshot is None or not nodes:
        return starts
    for stripe in holdings.missing:
        holders = list_usable_holders(attempt, holdings, stripe)
        # Rows that no node can get must not reserve memory on every node.
        if nodes.issuperset(holders) and len(holders) < MAX_REPEAT_COUNT * replicas:
            starts.add(stripe.start)
        if snapshot.suspects and nodes.issuperset(holders[:replicas]):
            # The rows may be unavailable on the source, so the next stripe waits for this one.
            break
    return starts


def _set_known_sizes(attempt: Attempt, holdings: Holdings) -> Parts:
    def set_known_size(stripe: Stripe) -> Stripe:
        if stripe.reuse or (verified := holdings.verified.get(stripe.start)) is None:
            return stripe
        size = attempt.get_status(verified.nodes[0]).stripes[stripe.start].stored_bytes
        return replace(stripe, stored_bytes=size + MARGIN_BYTES)

    return map_stripes(attempt.record.parts, set_known_size)


def reserve_copies(attempt: Attempt, holdings: Holdings) -> bool:
    """Return whether the copies of a delivered shuffle have their memory, so that it may commit.

    Its plan has only estimates. If a node needs more, the plan gets the real sizes, and the pull
    fails if no node takes the copies that one refuses.
    """
    parts, needed_bytes = _set_known_sizes(attempt, holdings), Counter[int]()
    for stripe in list_stripes(parts):
        if verified := holdings.verified.get(stripe.start):
            nodes = verified.nodes if stripe.is_staged else stripe.holders
            needed_bytes.update(dict.fromkeys(nodes, stripe.stored_bytes - MARGIN_BYTES))
    lost_nodes = {*holdings.silent_nodes, *attempt.nodes.unreachable_times}
    for node, report in attempt.nodes.reports.items():
        needed_bytes[node] -= report.capacity.held_bytes + report.capacity.reserved_bytes
    lacking_nodes = {node for node, size in needed_bytes.items() if size > 0} - lost_nodes
    if not lacking_nodes:
        return True
    if parts != attempt.record.parts:
        if attempt.can_issue(RECORD_KEY):
            _save_plan(attempt, replace(attempt.record, parts=parts))
        return False
    refusing_nodes = lacking_nodes.intersection(reservations.list_refusing_nodes(attempt))
    unplaced = (each for each in list_stripes(parts) if each.start in holdings.unplaced_starts)
    blocking_nodes = refusing_nodes & {node for stripe in unplaced for node in stripe.holders}
    if blocking_nodes and isinstance(attempt.plan.fault, InsufficientMemoryError):
        refusal = reservations.describe_refusal(attempt, min(blocking_nodes))
        attempt.failure = InsufficientMemoryError(f"the sample missed large rows: {refusal}")
    return lacking_nodes == refusing_nodes and not blocking_nodes


def revise_plan(attempt: Attempt, holdings: Holdings) -> None:
    """Give further holders to the stripes that lack usable ones. All other copies stay."""
    record, plan, members = attempt.record, attempt.plan, attempt.members
    disconnected_nodes = _list_disconnected_nodes(attempt)
    blocked_starts = _list_blocked_starts(attempt, holdings, disconnected_nodes)
    if not holdings.unplaced_starts:
        plan.fault = None
        if not blocked_starts:
            return
    if not plan.asks_all_nodes:
        plan.asks_all_nodes, plan.next_time = True, attempt.now + RETRY_SECONDS
        reservations.apply_plan(attempt)
        reservations.reserve_memory(attempt, RENEWAL_SECONDS)
    if not attempt.can_issue(RECORD_KEY) or not attempt.has_passed(plan.next_time):
        return
    plan.next_time = attempt.now + MAX_POLL_SECONDS

    parts = _set_known_sizes(attempt, holdings)
    reachable_nodes = [n for n in _list_usable_nodes(attempt) if n not in holdings.silent_nodes]

    def add_holders_except(excluded: frozenset[int]) -> Parts:
        capacities = reservations.get_capacities(attempt, sorted({*reachable_nodes} - excluded))
        list_counted = partial(
            list_usable_holders, attempt, holdings._replace(unusable_nodes=excluded)
        )
        free_bytes = compute_free_bytes(parts, capacities)
        return add_holders(parts, free_bytes, members, record.replicas, math.inf, list_counted)

    if (revised := add_holders_except(holdings.unusable_nodes)) == parts:
        # A node that has often restarted empty is better than none.
        unreliable_nodes = set(filter(attempt.is_unreliable, reachable_nodes))
        revised = add_holders_except(holdings.unusable_nodes - unreliable_nodes)
    if revised == parts and blocked_starts:
        nodes = sorted({*reachable_nodes} - holdings.unusable_nodes - disconnected_nodes)
        revised = add_holders(
            parts,
            compute_free_bytes(parts, reservations.get_capacities(attempt, nodes)),
            members,
            record.replicas,
            math.inf,
            lambda stripe: [] if stripe.start in blocked_starts else list(stripe.holders),
        )
    if revised != parts:
        _save_plan(attempt, replace(record, parts=revised))
    elif not holdings.unplaced_starts:
        return
    elif len({members[node].failure_domain for node in reachable_nodes}) < record.replicas:
        message = f"replicas={record.replicas} needs more reachable failure domains"
        plan.fault = DataUnavailableError(message)
    else:
        message = "a lost or full node's share does not fit on the other destination nodes"
        plan.fault = InsufficientMemoryError(message)
