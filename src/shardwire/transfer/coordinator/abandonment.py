"""Decides when replication ends because the rows that it lacks can never arrive.

Invariants:
- Silence never ends it. Every node that may have rows of a missing stripe must answer, and the
  source must say that the pin is gone, or that it cannot send any row which the stripe lacks.
  Only an operator's deletion overrides that.
- It ends only after stall_timeout, so every row that could still arrive has arrived.
- The last manifests list those rows too. The others become extents that their holder lacks.
"""

import math
from itertools import accumulate

from shardwire.store.ranges import Range, RangeSet
from shardwire.transfer.coordinator.attempt import Attempt, Holdings
from shardwire.transfer.coordinator.pinning import is_source_usable
from shardwire.transfer.receiver.messages import Stripe, VerifiedStripe


def _list_lost_source_rows(attempt: Attempt) -> tuple[Range, ...]:
    """Return the slice rows that the source can never send."""
    record, snapshot = attempt.record, attempt.pin.snapshot
    # A source that has stopped answering may still have the other rows of its damaged shards.
    if snapshot is None or not snapshot.damaged_shards or not is_source_usable(attempt):
        return ()
    if snapshot.layout != record.source_layout:
        # The slice must be counted again, which needs all of the source's rows.
        return ((0, record.status.row_count),)
    offsets = [0, *accumulate(record.source_row_counts)]
    ranges = [
        (offsets[index], offsets[index + 1])
        for index, lost_row_count in snapshot.damaged_shards.items()
        if lost_row_count == snapshot.shards[index].shard.row_count
    ]
    ranges += [r for each in attempt.delivery.receivers.values() for r in each.status.lost_rows]
    return tuple(ranges)


def cannot_finish(attempt: Attempt, holdings: Holdings) -> bool:
    """Return whether stripes are missing, and none of them is likely to become complete."""
    if not holdings.missing:
        return False
    # Until a node has reported, its stripes only seem to be missing.
    receivers = attempt.delivery.receivers
    if not all(
        node in receivers and receivers[node].report_time > -math.inf
        for node in attempt.plan.node_stripes.keys() - holdings.silent_nodes
    ):
        return False
    if attempt.publication.is_abandoned:
        return True
    lost_rows = RangeSet(_list_lost_source_rows(attempt))
    possible_holders = (_list_possible_holders(attempt, stripe) for stripe in holdings.missing)
    # An output stripe needs every staged stripe, and nothing else from the source.
    quantifier = any if attempt.record.shuffle else all
    return all(map(holdings.silent_nodes.isdisjoint, possible_holders)) and quantifier(
        attempt.pin.is_lost or _lacks_only_lost_rows(attempt, stripe, lost_rows)
        for stripe in holdings.missing
        if not stripe.buckets
    )


def _list_possible_holders(attempt: Attempt, stripe: Stripe) -> list[int]:
    """Reused extents have holders of their own, and only a manifest may list them."""
    if stripe.reuse is None:
        return list(stripe.holders)
    shards = attempt.publication.shards or ()
    manifest_holders = (node for shard in shards for node in shard.manifest_holders)
    return [*stripe.holders, *stripe.reuse.holders, *manifest_holders]


def _lacks_only_lost_rows(attempt: Attempt, stripe: Stripe, lost_rows: RangeSet) -> bool:
    """A stripe can also span an intact source shard, whose nodes may only be silent."""
    all_rows = [(stripe.start, stripe.stop)]
    listings = (attempt.get_status(node).missing_rows.get(stripe.start) for node in stripe.holders)
    return any(
        all(lost_rows.intersect(*rows) == [rows] for rows in listing or all_rows)
        for listing in listings
    )


def describe_missing_stripe(attempt: Attempt, holdings: Holdings, stripe: Stripe) -> VerifiedStripe:
    """Return `stripe` with digest 0, and the node that has most of its rows if one has any."""
    row_counts = {
        node: row_count
        for node in stripe.holders
        if node not in holdings.silent_nodes
        and (row_count := attempt.get_status(node).get_row_count(stripe))
    }
    nodes = (max(row_counts, key=row_counts.__getitem__),) if row_counts else ()
    return VerifiedStripe(stripe, 0, nodes)
