"""Finds a version's lost rows, and deletes them.

The catalog marks the nodes that may lack copies, so a healthy cluster needs no calls. The marks
only say whom to ask: a row is lost when each of its holders has answered that it lacks it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import accumulate
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import asdict, replace

from shardwire.arrays import records
from shardwire.arrays.access import authorize_array
from shardwire.arrays.commit_queue import Change, CommitConflictError, get_commit_queue
from shardwire.arrays.messages import (
    DescribedVersion,
    DescribeRequest,
    Receipt,
    RowRange,
)
from shardwire.arrays.mutations import register_mutation
from shardwire.arrays.named_versions import find_version, load_whole_version
from shardwire.arrays.pins import Pin, check_retention
from shardwire.catalog import Catalog, Transaction
from shardwire.cluster.membership import INCOMPLETE_PREFIX
from shardwire.cluster.placement import is_writable
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import ArrayNotFoundError, DataUnavailableError, OverloadedError
from shardwire.maintenance.collection import get_missing_bytes
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.losses import messages
from shardwire.maintenance.losses.abandonment import request_abandonment
from shardwire.maintenance.losses.messages import DeleteLostRequest, Losses, StoreHints, count_rows
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS, ObjectIds
from shardwire.maintenance.repair import MAX_CONCURRENT_SHARDS
from shardwire.maintenance.snapshot import CatalogSnapshot
from shardwire.model.metadata import Shard, Version
from shardwire.rpc.endpoint import Caller
from shardwire.store.ranges import merge_ranges


class LossCounts(NamedTuple):
    lost_row_count: int = 0
    unavailable_row_count: int = 0


def register_control(context: ControlContext) -> None:
    queue = get_commit_queue(context)

    async def delete_lost_rows(request: DeleteLostRequest) -> Receipt:
        if request.include_unavailable:
            await request_abandonment(context.catalog, request.array)
        # Each request has its own function, so the queue does not batch it.
        return await queue.commit_change(request, partial(_build_deletion, context))

    register_mutation(context, messages.DELETE_LOST_ROWS, delete_lost_rows)


async def update_store_marker(context: ControlContext) -> None:
    key = f"{INCOMPLETE_PREFIX}{context.config.node}"
    is_marked = await context.catalog.get(key) is not None
    if is_marked == (await get_missing_bytes(context) == 0):
        await context.catalog.commit(
            Transaction(deletes=[key]) if is_marked else Transaction(puts={key: b""})
        )


async def describe_array(
    context: ControlContext, request: DescribeRequest, caller: Caller
) -> DescribedVersion:
    await authorize_array(context, caller, "read", request.array)
    while True:
        version, hints = await asyncio.gather(
            load_whole_version(context, caller, request.array, request.version_name),
            _load_hints(context),
        )
        if (found := await _confirm_losses(context, version, hints)) is not None:
            return DescribedVersion(**asdict(version), **asdict(_merge_losses(version, found)))


async def count_losses(
    context: ControlContext, snapshot: CatalogSnapshot, silent_nodes: Iterable[int]
) -> dict[str, LossCounts]:
    """Count the losses of all versions that can be read whole, by array. Intact ones are omitted.

    Versions share rows, so an array has the counts of the version that lacks most.
    """
    hints = await _load_hints(context, silent_nodes)
    checks = [
        # A current version is followed through its changes.
        (record.version, record.version.id if key in snapshot.retired_keys else None)
        for key, record in (snapshot.records.items() if hints.suspect_nodes else ())
        if key not in snapshot.retired_keys
        or any(pin.retains_whole_version for pin in snapshot.pins.get(key, ()))
    ]
    checks.sort(key=lambda check: check[1] is not None)
    results = await map_concurrently(
        lambda check: _find_losses(context, hints, *check), checks, MAX_CONCURRENT_SHARDS
    )
    counts, shard_arrays = defaultdict[str, LossCounts](LossCounts), dict[Shard, str]()
    for version, found in filter(itemgetter(1), results):
        # After a rename, readers retain the same shards under the old name.
        array = version.array
        own = {s: each for s, each in found.items() if shard_arrays.setdefault(s, array) == array}
        losses = _merge_losses(version, own)
        counts[array] = LossCounts(
            max(counts[array].lost_row_count, count_rows(losses.lost_ranges)),
            max(counts[array].unavailable_row_count, count_rows(losses.unavailable_ranges)),
        )
    return dict(counts)


async def count_lost_rows(context: ControlContext, versions: Iterable[Version]) -> list[int]:
    hints = await _load_hints(context)
    results = await map_concurrently(
        lambda each: _find_losses(context, hints, each, each.id), versions, MAX_CONCURRENT_SHARDS
    )
    return [count_rows(_merge_losses(*result).lost_ranges) for result in results]


async def find_damaged_shards(context: ControlContext, version: Version) -> dict[int, int]:
    """Return, by index, the lost row counts of the shards that have no rows that may still return.

    `version` may be retired, but must be pinned.
    """
    if version.pending_transfer is not None:
        return {}
    found = await _check_suspect_shards(context, version, await _load_hints(context))
    # The copies of a shard that repair has replaced meanwhile were freed, not lost.
    latest = await records.load_version(context.catalog, version.array, version.id)
    damaged = {shard for shard, losses in found.items() if not losses.unavailable_ranges}
    damaged.intersection_update(latest[0].shards if latest else ())
    shards = enumerate(version.shards)
    return {i: count_rows(found[shard].lost_ranges) for i, shard in shards if shard in damaged}


async def load_incomplete_nodes(catalog: Catalog) -> list[int]:
    """Return the nodes that may lack copies."""
    entries = await catalog.list_prefixes([INCOMPLETE_PREFIX], keys_only=True)
    return [int(entry.key.removeprefix(INCOMPLETE_PREFIX)) for entry in entries]


async def _load_hints(context: ControlContext, silent_nodes: Iterable[int] = ()) -> StoreHints:
    marked_nodes = await load_incomplete_nodes(context.catalog)
    dead_nodes = (
        member.node for member in context.membership.list_members() if not member.is_alive
    )
    silent = frozenset(dead_nodes).union(silent_nodes)
    removed = context.membership.removed_nodes
    return StoreHints(silent.union(marked_nodes, removed), silent, removed_nodes=removed)


async def _find_losses(
    context: ControlContext, hints: StoreHints, version: Version, version_name: str | None
) -> tuple[Version, dict[Shard, Losses]]:
    """Return the record that was checked last, which `version_name` named, and its losses."""
    while (found := await _confirm_losses(context, version, hints)) is None:
        latest = await find_version(context.catalog, version.array, version_name)
        if latest is None or latest == version:
            return version, {}
        version = latest
    return version, found


async def _confirm_losses(
    context: ControlContext, version: Version, hints: StoreHints
) -> dict[Shard, Losses] | None:
    """Return the shards that have losses, or None if their copies may have been freed instead.

    A replaced version keeps its blocks for seconds, so writers alone never cause None.
    """
    if found := await _check_suspect_shards(context, version, hints):
        try:
            await check_retention(context.catalog, Pin("", version.array, version.id, None, ""))
        except ArrayNotFoundError:
            return None
        latest = await records.load_version(context.catalog, version.array, version.id)
        if latest is None or not found.keys() <= set(latest[0].shards):
            return None
    return found


def _merge_losses(version: Version, results: dict[Shard, Losses]) -> Losses:
    offsets = accumulate((shard.row_count for shard in version.shards), initial=0)
    lost, unavailable = list[RowRange](), list[RowRange]()
    for shard, offset in zip(version.shards, offsets, strict=False):
        if results and (losses := results.get(shard)):
            lost += [(offset + start, offset + stop) for start, stop in losses.lost_ranges]
            unavailable += [(offset + a, offset + b) for a, b in losses.unavailable_ranges]
    if version.pending_transfer is not None:
        # The transfer pulls the rows again from its source.
        lost, unavailable = [], lost + unavailable
    return Losses(merge_ranges(lost), merge_ranges(unavailable))


async def _check_suspect_shards(
    context: ControlContext, version: Version, hints: StoreHints
) -> dict[Shard, Losses]:
    """Return the shards that have losses."""
    suspects = hints.suspect_nodes
    shards = [
        shard
        for shard in (version.shards if suspects else ())
        if shard.manifest_id is not None
        and (
            suspects.issuperset(shard.manifest_holders)
            or len(suspects.intersection(shard.extent_holders)) >= shard.copy_count
        )
    ]
    check_shard = partial(_check_shard, context, hints)
    results = await map_concurrently(check_shard, shards, MAX_CONCURRENT_SHARDS)
    return {shard: item for shard, item in zip(shards, results, strict=True) if item != Losses()}


async def _check_shard(context: ControlContext, hints: StoreHints, shard: Shard) -> Losses:
    """Only the manifest has the order of a shard's extents, so all its rows are lost with it."""
    all_rows, earlier_ids = [(0, shard.row_count)], dict(shard.earlier_manifests)
    holders = [node for node in shard.list_manifest_nodes() if node not in hints.removed_nodes]
    absent_count, failure = 0, None
    for node in [node for node in holders if node not in hints.silent_nodes]:
        query = ObjectIds([earlier_ids.get(node, shard.manifest_id or "")])
        try:
            address = context.membership.get_address(node)
            absent = await context.rpc.call_data(
                address, messages.LIST_ABSENT, query, timeout=JOB_POLL_TIMEOUT_SECONDS
            )
            if not absent.ids and node in earlier_ids:
                raise DataUnavailableError(
                    "it has only an earlier manifest: wait for repair, and start or drain those "
                    f"of nodes {list(shard.manifest_holders)} that are down"
                )
            if not absent.ids:
                request = messages.CheckShardRequest(shard, hints)
                return await run_job(context, [node], messages.CHECK_SHARD, request)
        except OverloadedError:
            raise
        except DataUnavailableError as error:
            if node in hints.required_nodes:
                failure = f"live node {node} cannot check the shard of node {shard.node}: {error}"
            continue
        absent_count += 1
    if failure is not None:
        raise DataUnavailableError(f"no row was deleted, because {failure}")
    return Losses(all_rows) if absent_count == len(holders) else Losses([], all_rows)


async def _build_deletion(
    context: ControlContext, version: Version, requests: Sequence[DeleteLostRequest]
) -> Change:
    [request] = requests
    await context.membership.refresh()
    hints = await _load_hints(context)
    live_nodes = frozenset(m.node for m in context.membership.list_members() if m.is_alive)
    required_nodes = live_nodes if request.include_unavailable else frozenset()
    # A node that is reported dead is asked too, so that no row is deleted on a stale report.
    hints = replace(hints, silent_nodes=frozenset(), required_nodes=required_nodes)
    if found := await _check_suspect_shards(context, version, hints):
        # The copies of a shard that was replaced meanwhile were freed, not lost.
        current = await find_version(context.catalog, version.array, None)
        if not found.keys() <= set(current.shards if current else ()):
            raise CommitConflictError
    members = context.membership.list_members()
    replicas = min(
        version.replicas, max(1, len({m.failure_domain for m in members if is_writable(m)}))
    )

    async def remove_losses(shard: Shard) -> Shard:
        losses = found.get(shard, Losses())
        unavailable = losses.unavailable_ranges if request.include_unavailable else []
        if not (ranges := (*losses.lost_ranges, *unavailable)):
            return shard
        if count_rows(ranges) == shard.row_count:
            return Shard(shard.node)
        job = messages.RemoveRangesRequest(request.intent_id, shard, replicas, ranges)
        return await run_job(context, shard.manifest_holders, messages.REMOVE_RANGES, job)

    shards = await map_concurrently(remove_losses, version.shards, MAX_CONCURRENT_SHARDS)
    row_counts = [sum(shard.row_count for shard in each) for each in (version.shards, shards)]
    return Change(tuple(shards), [row_counts[0] - row_counts[1]], assigned_indices=frozenset())
