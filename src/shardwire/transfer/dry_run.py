"""Counts and plans a pull without reserving memory or moving rows."""

import time
from itertools import accumulate, chain

from msgspec.structs import replace

from shardwire.context import ControlContext
from shardwire.model import generate_id
from shardwire.planning import compute_overlaps
from shardwire.scan.pieces import sum_sizes
from shardwire.statement_time import bind_time
from shardwire.transfer.assignment import assign_parts, compute_reservations
from shardwire.transfer.messages import PlannedOverlap, PlannedReceiver, PullPlan, SliceSpec
from shardwire.transfer.progress import Progress, Timers
from shardwire.transfer.receivers import connect_in_background, get_free_bytes
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

_PIN_TTL_SECONDS = 120.0


async def compute_plan(
    context: ControlContext, source: SourceClient, spec: SliceSpec, replicas: int
) -> PullPlan:
    spec = replace(spec, where=bind_time(spec.where, time.time()))
    pin_key = f"dry-run-{generate_id()}"
    snapshot = await source.pin_snapshot(pin_key, pin_key, spec, None, None, _PIN_TTL_SECONDS)
    try:
        with connect_in_background(context):
            shard_runs = await SliceCounter(context, Progress({}, Timers())).count_shards(snapshot)
    finally:
        await source.release_pin(pin_key)
    runs = list(chain.from_iterable(shard_runs))
    members = context.membership.list_members()
    parts = assign_parts(runs, members, spec.partition)
    reservations = compute_reservations(parts, members, replicas)
    free_bytes = await get_free_bytes(context, [m.node for m in members if m.is_alive])
    receivers = tuple(
        PlannedReceiver(p.node, p.stop - p.start, reservations[p.node], free_bytes.get(p.node, 0))
        for p in parts
    )
    overlaps = compute_overlaps(
        [0, *accumulate(sum_sizes(sizes).row_count for sizes in shard_runs)],
        [0, *(part.stop for part in parts)],
    )
    total = sum_sizes(runs)
    return PullPlan(
        source_version=snapshot.version_id,
        row_count=total.row_count,
        logical_bytes=total.logical_bytes,
        stored_bytes=total.stored_bytes,
        fits=all(receiver.required_bytes <= receiver.available_bytes for receiver in receivers),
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
