"""Counts and plans a pull without reserving memory or moving rows."""

import asyncio
import time
from contextlib import suppress
from itertools import accumulate, chain

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.cluster.placement import subdivide_domains
from shardwire.cluster.tasks import run_until_first
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, OutcomeUnknownError
from shardwire.model import generate_id, get_original_id
from shardwire.planning import compute_overlaps
from shardwire.rpc.endpoint import Empty
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import (
    apply_grouped_sizes,
    count_shard_rows,
    list_stripes,
    list_unsized_stripes,
)
from shardwire.transfer.coordinator.executor import call_worker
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
from shardwire.transfer.receiver.messages import GET_CAPACITY
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.parts import plan_parts
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

_PIN_TTL_SECONDS = 30.0


async def _fetch_free_bytes(context: ControlContext) -> dict[int, int]:
    """Return the bytes that a pull could reserve on each live node that answers."""
    free_bytes = {}

    async def fetch_capacity(node: int) -> None:
        with suppress(DataUnavailableError):
            capacity = await call_worker(context, node, GET_CAPACITY, Empty())
            free_bytes[node] = capacity.available_bytes

    members = context.membership.list_members()
    await asyncio.gather(*(fetch_capacity(member.node) for member in members if member.is_alive))
    return free_bytes


async def compute_plan(
    context: ControlContext, source: SourceClient, spec: SliceSpec, replicas: int, user: str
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
        return await run_until_first(_plan_slice(context, snapshot, spec, replicas), renew_pin())
    finally:
        await source.release_pin(UnpinRequest(pin_key))


async def _plan_slice(
    context: ControlContext, snapshot: Snapshot, spec: SliceSpec, replicas: int
) -> PullPlan:
    counter = SliceCounter(context, lambda age_seconds: None)
    shard_runs, free_bytes = await asyncio.gather(
        counter.count_shards(snapshot), _fetch_free_bytes(context)
    )
    members = {m.node: m for m in subdivide_domains(context.membership.list_members(), replicas)}
    capacities = {
        n: free_bytes[n] for n, m in members.items() if n in free_bytes and is_writable(m)
    }
    parts = plan_parts(shard_runs, Reuse(), members, capacities, spec, replicas)
    limits = (capacities, members, replicas, False)
    if (fitting := fit_holders(parts, *limits)) is None:
        sizes = await counter.size_stripes(snapshot, list_unsized_stripes(parts, {}), capacities)
        parts = apply_grouped_sizes(parts, sizes)
        fitting = fit_holders(parts, *limits)
    reservations = compute_reservations(fitting or parts)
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
        fits=fitting is not None,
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
