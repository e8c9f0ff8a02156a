"""Counts and plans a pull without reserving memory or moving rows."""

import asyncio
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import accumulate, chain

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.fan_out import collect_answers
from shardwire.cluster.placement import resolve_write_members
from shardwire.cluster.tasks import run_until_first
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, OutcomeUnknownError
from shardwire.maintenance.jobs import get_fan_out
from shardwire.model.metadata import generate_id, get_original_id
from shardwire.model.planning import compute_overlaps
from shardwire.rpc.endpoint import Empty
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import (
    apply_grouped_sizes,
    count_shard_rows,
    list_stripes,
    list_unsized_stripes,
)
from shardwire.transfer.holders import compute_reservations, fit_holders
from shardwire.transfer.messages import (
    PlannedOverlap,
    PlannedReceiver,
    PullPlan,
    SliceSpec,
    Snapshot,
    UnpinRequest,
    build_pin_request,
)
from shardwire.transfer.receiver.messages import GET_CAPACITY, Part
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.parts import plan_parts
from shardwire.transfer.reuse.search import ShardRuns
from shardwire.transfer.shuffle.messages import Partitioning
from shardwire.transfer.shuffle.planning import Shuffle, create_planner
from shardwire.transfer.shuffle.sampling import fetch_sample
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

_PIN_TTL_SECONDS = 30.0


async def _fetch_free_bytes(context: ControlContext) -> dict[int, int]:
    """Return the bytes that a pull could reserve on each live node that answers."""
    free_bytes = {}

    async def fetch_capacity(node: int) -> None:
        with suppress(DataUnavailableError):
            capacity = await get_fan_out(context).call_node(node, GET_CAPACITY, Empty())
            free_bytes[node] = capacity.available_bytes

    members = context.membership.list_members()
    calls = {member.node: fetch_capacity(member.node) for member in members if member.is_alive}
    await collect_answers(get_peer_caller(context), calls)
    return free_bytes


async def compute_plan(
    context: ControlContext,
    source: SourceClient,
    spec: SliceSpec,
    replicas: int,
    partitioning: Partitioning | None,
    user: str,
) -> PullPlan:
    pin_key = f"dry-run-{generate_id()}"
    request = build_pin_request(
        spec,
        time.time(),
        pin_key=pin_key,
        transfer_id=pin_key,
        version_id=None,
        ttl=_PIN_TTL_SECONDS,
        phase="planning",
        user=user,
    )
    snapshot = await source.pin_snapshot(request)

    async def renew_pin() -> PullPlan:
        renewal = replace(request, version_id=snapshot.version_id, known_checksum=snapshot.checksum)
        while True:
            await asyncio.sleep(_PIN_TTL_SECONDS / 6)
            with suppress(DataUnavailableError, OutcomeUnknownError):
                await source.pin_snapshot(renewal)

    try:
        planning = _plan_slice(context, snapshot, spec, replicas, partitioning)
        return await run_until_first(planning, renew_pin())
    finally:
        await source.release_pin(UnpinRequest(pin_key))


async def _plan_slice(
    context: ControlContext,
    snapshot: Snapshot,
    spec: SliceSpec,
    replicas: int,
    partitioning: Partitioning | None,
) -> PullPlan:
    counter = SliceCounter(context, lambda age_seconds: None)
    shard_runs, free_bytes = await asyncio.gather(
        counter.count_shards(snapshot), _fetch_free_bytes(context)
    )
    members = {
        m.node: m for m in resolve_write_members(context.membership.list_members(), replicas)
    }
    capacities = {
        n: free_bytes[n] for n, m in members.items() if n in free_bytes and is_writable(m)
    }
    if partitioning is not None:
        sample = await fetch_sample(context, snapshot, shard_runs, spec, partitioning, counter)
        planner = create_planner(shard_runs, sample, members, capacities, spec, replicas)
        shuffle = planner.plan_shuffle(partitioning, capacities)
        return _describe_shuffle(snapshot, shard_runs, shuffle, free_bytes)
    arguments = members, capacities, spec, replicas, context.config.min_shard_bytes
    parts = plan_parts(shard_runs, Reuse(), *arguments)
    limits = (capacities, members, replicas, False)
    if (fitting := fit_holders(parts, *limits)) is None:
        sizes = await counter.size_stripes(snapshot, list_unsized_stripes(parts, {}), capacities)
        parts = apply_grouped_sizes(parts, sizes)
        fitting = fit_holders(parts, *limits)
    reservations = compute_reservations(fitting or parts)
    return _describe_plan(
        snapshot, shard_runs, parts, reservations, free_bytes, fitting is not None
    )


def _describe_shuffle(
    snapshot: Snapshot, shard_runs: ShardRuns, shuffle: Shuffle, free_bytes: Mapping[int, int]
) -> PullPlan:
    """The schedule is that of the staging, and the receivers' rows are those of the result."""
    staged, row_counts = [part for part in shuffle.parts if part.is_staged], Counter[int]()
    for part, row_count in zip(shuffle.parts, shuffle.row_counts, strict=False):
        row_counts[part.node] += row_count
    reservations = compute_reservations(shuffle.parts)
    plan = _describe_plan(snapshot, shard_runs, staged, reservations, free_bytes, shuffle.fits)
    plan = replace(
        plan,
        stored_bytes=int(plan.row_count * shuffle.plan.row_bytes),
        receivers=tuple(replace(each, row_count=row_counts[each.node]) for each in plan.receivers),
    )
    if not shuffle.plan.order.partition_indices:
        return plan
    return replace(
        plan,
        partition_count=len(shuffle.row_counts),
        largest_partition_row_count=max(shuffle.row_counts),
        largest_partition_bytes=shuffle.plan.largest_partition_bytes,
    )


def _describe_plan(
    snapshot: Snapshot,
    shard_runs: ShardRuns,
    parts: Sequence[Part],
    reservations: Counter[int],
    free_bytes: Mapping[int, int],
    fits: bool,
) -> PullPlan:
    overlaps = compute_overlaps(
        [0, *accumulate(count_shard_rows(shard_runs))],
        [0, *(part.stop for part in parts)],
    )
    total = sum_sizes(list(chain.from_iterable(shard_runs)))
    return PullPlan(
        source_version=get_original_id(snapshot.version_id),
        row_count=total.row_count,
        logical_bytes=total.logical_bytes,
        stored_bytes=min(total.stored_bytes, sum(s.stored_bytes for s in list_stripes(parts))),
        fits=fits,
        peak_bytes=reservations.total(),
        receivers=tuple(
            PlannedReceiver(
                p.node, p.stop - p.start, reservations[p.node], free_bytes.get(p.node, 0)
            )
            for p in parts
        ),
        schedule=tuple(
            PlannedOverlap(
                snapshot.shards[overlap.source_index].shard.node,
                parts[overlap.destination_index].node,
                overlap.start,
                overlap.stop,
            )
            for overlap in overlaps
        ),
    )
