"""The coordinator's part in a pull that partitions or sorts. transfer/shuffle has the protocol.

Output stripes are built only while every staged stripe has a holder that answers. Otherwise all
nodes stage, so a lost node's share is received again at once, before and after the commit.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.coordinator import events, planning
from shardwire.transfer.coordinator.attempt import Attempt, Holdings
from shardwire.transfer.coordinator.events import MEASURE_KEY, RECORD_KEY
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import ShuffleTasks, Stripe
from shardwire.transfer.shuffle.messages import BucketSizes, BucketSizesRequest


def omit_blocked_stripes(attempt: Attempt, holdings: Holdings) -> Holdings:
    """Return `holdings` with only the missing stripes that a holder could obtain now."""
    staged = tuple(stripe for stripe in holdings.missing if stripe.is_staged)
    return holdings._replace(missing=staged) if staged or attempt.record.is_staging else holdings


def build_tasks(
    attempt: Attempt, node: int, snapshot: Snapshot | None, pulls: Sequence[Stripe]
) -> ShuffleTasks | None:
    if (plan := attempt.record.shuffle) is None:
        return None
    tasks = ShuffleTasks(plan, surplus_starts=_list_surplus_starts(attempt, node))
    if snapshot is None or not pulls:
        return tasks
    verified = () if pulls[0].is_staged else attempt.delivery.holdings.verified.items()
    staged_nodes = {start: each.nodes[0] for start, each in verified if each.stripe.is_staged}
    return replace(tasks, schema=snapshot.schema, staged_nodes=staged_nodes)


def _list_surplus_starts(attempt: Attempt, node: int) -> frozenset[int]:
    """A node has memory for the stripes of only one other owner, so it must free them."""
    holdings, pullers = attempt.delivery.holdings, attempt.delivery.pullers

    def is_needed(start: int) -> bool:
        verified = holdings.verified.get(start)
        provider = verified.nodes[0] if verified else pullers.get(start, node)
        return bool(holdings.missing) and provider == node

    return frozenset(
        stripe.start
        for stripe in attempt.plan.node_stripes[node]
        if stripe.is_staged and stripe.holders[0] != node
        if attempt.get_status(node).get_row_count(stripe) and not is_needed(stripe.start)
    )


def finish_staging(attempt: Attempt, holdings: Holdings) -> None:
    """Once every staged stripe is complete, record the rows of each bucket."""
    record, sizes = attempt.record, attempt.plan.bucket_sizes
    if record.shuffle is None or not record.is_staging:
        return
    if sizes is not None and attempt.can_issue(RECORD_KEY):
        attempt.finish_phase("stage")
        planning.plan_outputs(attempt, record.shuffle, sizes)
    is_staged = not any(stripe.is_staged for stripe in holdings.missing)
    if sizes is None and is_staged and attempt.can_issue(MEASURE_KEY):
        starts, bucket_count = defaultdict(list), len(record.shuffle.buckets.partitions)
        for stripe in list_stripes(part for part in record.parts if part.is_staged):
            starts[holdings.verified[stripe.start].nodes[0]].append(stripe.start)
        requests = {
            node: BucketSizesRequest(record.intent_id, tuple(each), bucket_count)
            for node, each in starts.items()
        }
        attempt.issue_command(events.MeasureBuckets(MEASURE_KEY, requests))


def record_buckets(attempt: Attempt, command: events.Command, replies: list[BucketSizes]) -> None:
    plan = attempt.record.shuffle
    zeros = [0] * len(plan.buckets.partitions if plan else ())
    totals = np.sum([(zeros, zeros), *((r.row_counts, r.stored_bytes) for r in replies)], axis=0)
    attempt.plan.bucket_sizes = BucketSizes(*totals.tolist())
    attempt.record_step("measured")
