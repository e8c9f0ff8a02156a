"""Turns the shards that a client staged into the shards of a version."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Collection, Sequence
from contextlib import suppress

from cachetools import LRUCache

from shardwire.arrays import intents, layout, messages
from shardwire.arrays.messages import (
    CheckStoreRequest,
    InlineRows,
    ShardProof,
    StagedShard,
    WriteTicket,
)
from shardwire.arrays.placement import choose_holders, is_writable
from shardwire.cluster.calls import call_any_holder, get_peer_caller
from shardwire.cluster.holder_fence import list_drained_holders, loses_domains
from shardwire.cluster.placement import lacks_manifest_copies
from shardwire.cluster.tasks import run_all, run_until_first
from shardwire.context import ControlContext
from shardwire.errors import (
    DataUnavailableError,
    ErrorReason,
    InsufficientMemoryError,
    InvalidRequestError,
    PermissionDeniedError,
)
from shardwire.maintenance.repair import repair_all_shards
from shardwire.model.metadata import Shard, Version, generate_id, list_holders

# A holder that is restarting returns within these delays.
_CHECK_RETRY_DELAYS = (0.125, 0.25, 0.5, 1.0, 1.0)
# Replacing the copies of a larger write costs more than waiting for a silent holder.
_BULK_WRITE_BYTES = 32 << 20

# The origin and the next row index of this process's appends, by array name. Consecutive appends
# therefore merge into one lineage run.
_append_origins: LRUCache[str, tuple[str, int]] = LRUCache(65_536)


async def verify_staged_shards(
    context: ControlContext,
    ticket: WriteTicket,
    staged: Sequence[StagedShard],
    *,
    checks_holders: bool = True,
    base: Sequence[Shard] = (),
) -> tuple[Shard, ...]:
    """Return the shards, after replacing the copies that are lost or fail load_holder_fence."""
    proofs = [_verify_proof(context, ticket, shard) for shard in staged]
    manifest_ids = [proof.shard.manifest_id for proof in proofs if proof.shard.manifest_id]
    if len(set(manifest_ids)) < len(manifest_ids):
        raise InvalidRequestError("shards lists the same staged shard more than once")
    if not checks_holders:
        return tuple(proof.shard for proof in proofs)
    is_bulk = sum(proof.shard.stored_bytes for proof in proofs) >= _BULK_WRITE_BYTES
    for index, delay in enumerate(_CHECK_RETRY_DELAYS):
        with suppress(DataUnavailableError):
            return await _replace_lost_copies(context, ticket, proofs, base, not (is_bulk or index))
        await asyncio.sleep(delay)
    return await _replace_lost_copies(context, ticket, proofs, base, skips_suspects=False)


async def _replace_lost_copies(
    context: ControlContext,
    ticket: WriteTicket,
    proofs: Sequence[ShardProof],
    base: Sequence[Shard],
    skips_suspects: bool,
) -> tuple[Shard, ...]:
    shards = tuple(proof.shard for proof in proofs)
    errors = await find_failed_holders(context, proofs, skips_suspects)
    failed_nodes = errors.keys() | list_drained_holders(context.membership, shards, base)
    if not (failed_nodes or loses_domains(context.membership, shards, base, ticket.replicas)):
        return shards
    states = await intents.load_intents(context.catalog, ticket.array, [ticket.intent_id])
    if not states.open_revisions:
        # A repeated request must not tag repair's copies of its extents with a closed intent.
        return shards
    restarted_nodes = {node for node in errors if type(errors[node]) is DataUnavailableError}
    # A node restores the copies of `base` by itself. They must not depend on this intent.
    target_nodes = frozenset(restarted_nodes - list_holders(base))
    try:
        return await add_staged_copies(context, ticket, shards, failed_nodes, target_nodes)
    except DataUnavailableError as error:
        if restarted_nodes != target_nodes:
            error.reason = ErrorReason.RESTARTED_HOLDER
        raise


async def add_staged_copies(
    context: ControlContext,
    ticket: WriteTicket,
    shards: tuple[Shard, ...],
    failed_nodes: Collection[int] = (),
    restarted_nodes: frozenset[int] = frozenset(),
) -> tuple[Shard, ...]:
    """Return the shards with `ticket.replicas` copies, not counting those on `failed_nodes`."""
    version = Version(
        array=ticket.array,
        id=ticket.intent_id,
        schema=ticket.schema,
        replicas=ticket.replicas,
        shards=shards,
    )
    members = context.membership.list_members()
    usable_nodes = frozenset(member.node for member in members).difference(failed_nodes)
    return await repair_all_shards(
        context, version, ticket.intent_id, usable_nodes, restarted_nodes
    )


def _verify_proof(context: ControlContext, ticket: WriteTicket, staged: StagedShard) -> ShardProof:
    if staged.proof is None:
        # The owner may have been drained and removed since the write began.
        owner = staged.owner if context.membership.get_member(staged.owner) else context.config.node
        return ShardProof(ticket.intent_id, Shard(owner), [])
    proof = context.signer.verify(staged.proof, ShardProof)
    if proof.intent_id != ticket.intent_id:
        raise PermissionDeniedError("a shard was staged for another write")
    return proof


async def find_failed_holders(
    context: ControlContext, proofs: Sequence[ShardProof], skips_suspects: bool = False
) -> dict[int, DataUnavailableError]:
    """Return the error of each holder that is unreachable or has lost its memory.

    A busy holder is awaited.
    """
    requests = defaultdict[int, CheckStoreRequest](lambda: CheckStoreRequest([], []))
    for proof in proofs:
        for node, incarnation in proof.incarnations:
            requests[node].incarnations.append(incarnation)
        for node in proof.shard.manifest_holders:
            requests[node].manifest_ids.append(proof.shard.manifest_id or "")
    peers = get_peer_caller(context)

    async def check_holder(node: int, request: CheckStoreRequest) -> DataUnavailableError | None:
        call: Awaitable[object] = peers.call_node(node, messages.CHECK_STORE, request)
        try:
            await (
                run_until_first(call, peers.raise_on_suspicion([node])) if skips_suspects else call
            )
        except DataUnavailableError as error:
            return error
        return None

    results = await asyncio.gather(*map(check_holder, requests, requests.values()))
    return {node: error for node, error in zip(requests, results, strict=True) if error}


def choose_shard_limits(context: ControlContext, shards: Sequence[Shard]) -> layout.ShardLimits:
    node_count = len(context.membership.list_members())
    if not shards:
        return layout.ShardLimits(0, layout.get_max_shard_count(node_count), False)
    config = context.config
    return layout.choose_shard_limits(
        shards, node_count, config.memory_bytes, config.min_shard_bytes
    )


async def assemble_shards(
    context: ControlContext,
    ticket: WriteTicket,
    existing: tuple[Shard, ...],
    added: Sequence[Shard],
    rows: Sequence[InlineRows] = (),
) -> tuple[Shard, ...]:
    """Concatenate both lists, merging shards so that their number stays O(nodes).

    If there are `rows`, the last of `added` is their placeholder and has no manifest.
    """
    if not any(shard.row_count for shard in added):
        return existing or (added[0],)
    limits = choose_shard_limits(context, existing and (*existing, *added))
    groups = layout.group_shards(existing, added, limits)
    added_set = set(added)

    async def merge_group(group: layout.ShardGroup) -> list[Shard]:
        group_rows = list(rows) if group is groups[-1] else []
        added_count = sum(shard.row_count for shard in group.shards if shard in added_set)
        run = _reserve_run(ticket.array, added_count) if ticket.mode == "append" else None
        if group_rows and run and (shard := await _extend_shard(context, ticket, group, rows, run)):
            return [shard]
        try:
            return [
                await _merge_shards(
                    context,
                    ticket,
                    group.owner,
                    group.shards,
                    group_rows,
                    run,
                    limits.is_small_array,
                )
            ]
        except DataUnavailableError:
            if not existing or len(group.shards) == 1:
                raise
        # An append must not depend on the holders of older rows. A later one merges them.
        if not group_rows:
            return group.shards
        stored = await _merge_shards(context, ticket, added[-1].node, [], group_rows)
        return [*group.shards[:-1], stored]

    def needs_merge(group: layout.ShardGroup) -> bool:
        return len(group.shards) > 1 or group.shards[0].manifest_id is None

    merged = iter(await asyncio.gather(*map(merge_group, filter(needs_merge, groups))))
    parts = [next(merged) if needs_merge(group) else group.shards for group in groups]
    return tuple(shard for part in parts for shard in part)


def _reserve_run(array: str, row_count: int) -> tuple[str, int, int]:
    origin, start = _append_origins.get(array) or (generate_id(), 0)
    _append_origins[array] = origin, start + row_count
    return origin, start, start + row_count


async def _extend_shard(
    context: ControlContext,
    ticket: WriteTicket,
    group: layout.ShardGroup,
    rows: Sequence[InlineRows],
    appended_run: tuple[str, int, int],
) -> Shard | None:
    """Add `rows` in one round trip, if the group's only shard can keep its manifest's holders."""
    shard, peers = group.shards[0], get_peer_caller(context)
    if len(group.shards) != 2 or shard.node != group.owner:
        return None
    members, index = context.membership.list_members(), layout.get_inline_extent_index(group.shards)
    holders = choose_holders(members, shard.node, index, None, ticket.replicas)
    nodes = {*holders, *shard.manifest_holders}
    if (
        min(len(holders), len(shard.manifest_holders)) < ticket.replicas
        or lacks_manifest_copies(
            shard.manifest_holders, {*holders, *shard.extent_holders}, ticket.replicas
        )
        or any(peers.is_suspect(node) for node in nodes)
        or any(member.node in nodes and not is_writable(member) for member in members)
    ):
        return None
    request = messages.ExtendShardRequest(
        context.signer.sign(ticket), shard, list(rows), appended_run, holders, generate_id()
    )
    calls = run_all(peers.call_node(node, messages.EXTEND_SHARD, request) for node in nodes)
    try:
        results = await run_until_first(calls, peers.raise_on_suspicion(nodes))
    except (DataUnavailableError, InsufficientMemoryError):
        return None
    shards = {result.shard for result in results if result.shard}
    is_consistent = len(shards) == len({result.extent_id for result in results}) == 1
    return shards.pop() if is_consistent else None


async def stage_inline_rows(
    context: ControlContext, ticket: WriteTicket, owner: int, rows: InlineRows
) -> Shard:
    """Store `rows` as a shard of their own."""
    return await _merge_shards(context, ticket, owner, [], [rows])


async def _merge_shards(
    context: ControlContext,
    ticket: WriteTicket,
    owner: int,
    shards: list[Shard],
    rows: list[InlineRows],
    appended_run: tuple[str, int, int] | None = None,
    moves_rows: bool = False,
) -> Shard:
    peers = get_peer_caller(context)
    # The holders of the newest shard are the most likely to have its extents too.
    holders = [node for shard in reversed(shards) for node in shard.manifest_holders]
    nodes = list(dict.fromkeys([owner, *holders[:2], context.config.node]))

    async def call_holder(node: int) -> Shard:
        request = messages.MergeShardsRequest(
            context.signer.sign(ticket),
            owner,
            shards,
            rows,
            appended_run,
            moves_rows,
            suspects=context.rpc.suspects.list_keys(),
        )
        return await peers.call_node(node, messages.MERGE_SHARDS, request)

    live_nodes = list(filter(context.membership.is_alive, nodes)) or nodes
    subject = f"cannot store a shard of array {ticket.array!r}"
    return await call_any_holder(live_nodes, call_holder, peers.is_suspect, subject=subject)
