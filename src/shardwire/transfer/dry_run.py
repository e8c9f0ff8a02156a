"""Counts and plans a pull without reserving memory or moving rows."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import accumulate, chain

from shardwire.arrays.placement import is_writable
from shardwire.cluster.members import Member
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.model import generate_id, get_original_id
from shardwire.planning import compute_overlaps
from shardwire.rpc.endpoint import Empty
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import (
    CopyPlan,
    apply_grouped_sizes,
    assign_parts,
    compute_placement,
    count_shard_rows,
    list_unsized_parts,
    plan_grouped_copies,
)
from shardwire.transfer.coordinator.executor import call_worker
from shardwire.transfer.messages import (
    PlannedOverlap,
    PlannedReceiver,
    PullPlan,
    SliceSpec,
    UnpinRequest,
    build_pin_request,
)
from shardwire.transfer.receiver.messages import GET_CAPACITY, Part
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

_PIN_TTL_SECONDS = 120.0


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


def _plan_receivers(
    parts: Sequence[Part],
    capacities: Mapping[int, int],
    members: Mapping[int, Member],
    replicas: int,
    free_bytes: Mapping[int, int],
) -> tuple[PlannedReceiver, ...]:
    copy_plan = plan_grouped_copies(parts, capacities, members, replicas)
    placement = compute_placement(
        parts, copy_plan or CopyPlan(tuple(capacities)), members, replicas
    )
    return tuple(
        PlannedReceiver(
            p.node, p.stop - p.start, placement.get_total_bytes(p.node), free_bytes.get(p.node, 0)
        )
        for p in parts
    )


def _fits_receivers(receivers: Sequence[PlannedReceiver]) -> bool:
    return all(receiver.required_bytes <= receiver.available_bytes for receiver in receivers)


async def compute_plan(
    context: ControlContext, source: SourceClient, spec: SliceSpec, replicas: int, user: str
) -> PullPlan:
    pin_key = f"dry-run-{generate_id()}"
    snapshot = await source.pin_snapshot(
        build_pin_request(
            spec,
            time.time(),
            pin_key=pin_key,
            transfer_id=pin_key,
            version_id=None,
            ttl=_PIN_TTL_SECONDS,
            phase="planning",
            user=user,
        )
    )
    counter = SliceCounter(context, lambda age_seconds: None)
    try:
        shard_runs, free_bytes = await asyncio.gather(
            counter.count_shards(snapshot), _fetch_free_bytes(context)
        )
        members = {member.node: member for member in context.membership.list_members()}
        capacities = {
            n: free_bytes[n] for n, m in members.items() if n in free_bytes and is_writable(m)
        }
        parts = assign_parts(shard_runs, list(members), capacities, spec.partition, pin_key)
        receivers = _plan_receivers(parts, capacities, members, replicas, free_bytes)
        if not _fits_receivers(receivers):
            sizes = await counter.size_parts(snapshot, list_unsized_parts(parts, {}), capacities)
            parts = apply_grouped_sizes(parts, sizes)
            receivers = _plan_receivers(parts, capacities, members, replicas, free_bytes)
    finally:
        await source.release_pin(UnpinRequest(pin_key))
    overlaps = compute_overlaps(
        [0, *accumulate(count_shard_rows(shard_runs))],
        [0, *(part.stop for part in parts)],
    )
    total = sum_sizes(list(chain.from_iterable(shard_runs)))
    return PullPlan(
        source_version=get_original_id(snapshot.version_id),
        row_count=total.row_count,
        logical_bytes=total.logical_bytes,
        stored_bytes=min(total.stored_bytes, sum(part.stored_bytes for part in parts)),
        fits=_fits_receivers(receivers),
        receivers=receivers,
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
