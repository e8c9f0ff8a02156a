"""Makes the copies that a version lacks. The workers move the data; nothing here is committed."""

import asyncio
from collections.abc import Mapping

from shardwire.arrays.placement import choose_holders
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.maintenance.health import estimate_absent_bytes, get_holders, needs_repair
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT, RELOCATE_SHARD, RelocateRequest
from shardwire.maintenance.snapshot import CatalogSnapshot
from shardwire.model import Shard, Version

_MAX_CONCURRENT_SHARDS = 64


async def replicate_shards(
    context: ControlContext, version: Version, intent_id: str
) -> tuple[Shard, ...]:
    """Return the version's shards with all their copies, which are stored under `intent_id`.

    A repeated call reuses the copies that exist.

    Raises:
        OverloadedError: Too few failure domains accept copies at present.
        InsufficientMemoryError: The copies do not fit.
        DataUnavailableError: Some rows have no reachable holder.
    """
    members = context.membership.list_members()
    # A holder that is reported dead keeps its copy if it answers.
    usable_nodes = frozenset(member.node for member in members if not member.is_draining)
    return await repair_all_shards(context, version, intent_id, usable_nodes)


async def repair_all_shards(
    context: ControlContext, version: Version, intent_id: str, usable_nodes: frozenset[int]
) -> tuple[Shard, ...]:
    """Return the version's shards with all copies on `usable_nodes`, or raise the first error."""
    results = await relocate_shards(context, version, intent_id, usable_nodes, is_background=False)
    shards = []
    for shard in version.shards:
        result = results.get(shard, shard)
        if isinstance(result, BaseException):
            raise result
        shards.append(result)
    return tuple(shards)


async def relocate_shards(
    context: ControlContext,
    version: Version,
    intent_id: str,
    usable_nodes: frozenset[int],
    *,
    is_background: bool,
) -> dict[Shard, Shard | BaseException]:
    """Map each shard that needs repair to its replacement, or to the error that prevented one."""
    slots = asyncio.Semaphore(_MAX_CONCURRENT_SHARDS)

    async def relocate_shard(shard: Shard) -> Shard:
        excluded_nodes = get_holders(shard) - usable_nodes
        request = RelocateRequest(intent_id, shard, version.replicas, excluded_nodes, is_background)
        async with slots:
            return await _run_relocation(context, request)

    shards = [s for s in version.shards if needs_repair(s, version.replicas, usable_nodes)]
    results = await asyncio.gather(*map(relocate_shard, shards), return_exceptions=True)
    return dict(zip(shards, results, strict=True))


async def _run_relocation(context: ControlContext, request: RelocateRequest) -> Shard:
    membership, shard = context.membership, request.shard
    # The node that runs the relocation becomes a holder of the new manifest.
    candidates = [node for node in shard.manifest_holders if node not in request.excluded_nodes]
    candidates.sort(key=lambda node: not membership.is_alive(node))
    if not candidates:
        candidates = list(choose_holders(membership.list_members(), shard.node, 0, None, 1))
    cause = "no node accepts copies"
    for node in candidates:
        try:
            while True:
                response = await context.rpc.call_data(
                    membership.get_address(node), RELOCATE_SHARD, request, timeout=JOB_POLL_TIMEOUT
                )
                if response.shard is not None:
                    return response.shard
        except NodeUnreachableError as error:
            cause = str(error)
    raise DataUnavailableError(f"the shard of node {shard.node} is unreachable: {cause}")


def measure_under_replicated_bytes(
    snapshot: CatalogSnapshot, missing_bytes: Mapping[int, int]
) -> int:
    """Estimate the size of the copies that current and pinned versions lack.

    `missing_bytes` has an entry for each reachable node: the size of the copies that it lost.
    """
    live_nodes = frozenset(missing_bytes)
    return sum(missing_bytes.values()) + sum(
        estimate_absent_bytes(shard, record.version.replicas, live_nodes)
        for record in snapshot.records.values()
        if record.needs_repair(live_nodes)
        for shard in record.version.shards
    )
