"""Commits relocated shards to whichever version is current, in turn with the array's writers."""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from shardwire.arrays.commit import derive_version
from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.commit_routing import get_commit_router
from shardwire.arrays.messages import MutationRequest, Receipt
from shardwire.arrays.records import (
    ANNOUNCE_GARBAGE,
    build_publish,
    build_relocate,
    get_retired_key,
    load_array,
)
from shardwire.catalog import Transaction
from shardwire.catalog.backend import ABSENT
from shardwire.cluster.holder_fence import load_holder_fence
from shardwire.cluster.tasks import discard_task, run_all
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, IntentFence
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.messages import REBASE_SHARD, RebaseRequest
from shardwire.model.metadata import Shard, Version
from shardwire.rpc.endpoint import Access, Endpoint

logger = logging.getLogger(__name__)

_MAX_REBASE_COUNT = 16
# How long the array's writers wait for a rebase. The limit doubles each time.
_FIRST_REBASE_SECONDS = 0.125
_MAX_REBASE_SECONDS = 4.0
_TIMEOUT_SECONDS = 600.0


class ReplaceShardsRequest(MutationRequest, frozen=True):
    """`intent_id` is the token of the intent `copy_intent_id`. A repetition has no effect."""

    copy_intent_id: str
    # Each shard before and after its relocation.
    replacements: list[tuple[Shard, Shard]]
    # The manifests of the version for which the relocations were planned.
    planned_ids: list[str | None]
    replicas: int
    member_revision: int
    is_in_place: bool


# The receipt's `row_count` is the number of replaced shards.
REPLACE_SHARDS = Endpoint("maintenance.replace_shards", ReplaceShardsRequest, Receipt, Access.NODE)


def register_publication(context: ControlContext) -> None:
    context.server.register(
        REPLACE_SHARDS, lambda request, _: _replace_shards(context, request), is_cancellable=True
    )


def select_replacements(
    array: str, results: Mapping[Shard, Shard | BaseException]
) -> dict[Shard, Shard]:
    if errors := [error for error in results.values() if isinstance(error, BaseException)]:
        logger.warning("cannot relocate %d shards of array %r: %s", len(errors), array, errors[0])
    return {old: new for old, new in results.items() if isinstance(new, Shard) and new != old}


async def commit_replacements(
    context: ControlContext,
    planned: Version,
    replacements: Mapping[Shard, Shard],
    intent: ExclusiveIntent,
    member_revision: int,
    *,
    is_in_place: bool,
) -> bool:
    """Commit the replacements of the shards of `planned`. Return False if none took effect.

    Unless `is_in_place`, the version gets a new record, and its pins keep the previous copies.
    """
    if not (pairs := [(old, replacements[old]) for old in planned.shards if old in replacements]):
        return False
    request = ReplaceShardsRequest(
        planned.array,
        intent.token,
        intent.id,
        pairs,
        [shard.manifest_id for shard in planned.shards],
        planned.replicas,
        member_revision,
        is_in_place,
    )
    receipt = await get_commit_router(context).route_mutation(
        REPLACE_SHARDS,
        request,
        partial(_replace_shards, context),
        time.monotonic() + _TIMEOUT_SECONDS,
    )
    if receipt.row_count:
        logger.info("relocated %d shards of array %r", receipt.row_count, planned.array)
    return receipt.row_count > 0


async def _replace_shards(context: ControlContext, request: ReplaceShardsRequest) -> Receipt:
    """A writer may have replaced a shard during its relocation.

    Its successor then gets the same new holders, which takes far less time than a relocation.
    """
    lock = get_commit_queue(context).get_lock(request.array)
    pending = ready = dict(request.replacements)
    known_ids = {None, *request.planned_ids, *(shard.manifest_id for shard in ready.values())}
    replaced_count, wait_seconds = 0, _FIRST_REBASE_SECONDS
    rebase: asyncio.Task[dict[Shard, Shard]] | None = None
    await lock.acquire()
    is_locked = True
    try:
        for _ in range(_MAX_REBASE_COUNT):
            applied, current = await _commit_shards(context, request, ready)
            replaced_count += len(applied)
            owners = {shard.node for shard in ready.keys() - applied}
            pending = {
                old: new
                for old, new in pending.items()
                if old.node in owners and old not in applied
            }
            successors = [s for s in current if s.node in owners and s.manifest_id not in known_ids]
            if not successors:
                break
            rebase = asyncio.create_task(_rebase_shards(context, request, pending, successors))
            if not (await asyncio.wait([rebase], timeout=wait_seconds))[0]:
                lock.release()
                is_locked, wait_seconds = False, min(2 * wait_seconds, _MAX_REBASE_SECONDS)
                await rebase
                is_locked = await lock.acquire()
            known_ids.update(shard.manifest_id for shard in successors)
            if not (ready := rebase.result()):
                break
            known_ids.update(shard.manifest_id for shard in ready.values())
    finally:
        if is_locked:
            lock.release()
        if rebase is not None:
            discard_task(rebase)
    return Receipt(None, replaced_count)


async def _rebase_shards(
    context: ControlContext,
    request: ReplaceShardsRequest,
    relocated: Mapping[Shard, Shard],
    shards: Sequence[Shard],
) -> dict[Shard, Shard]:
    async def rebase_shard(shard: Shard) -> Shard:
        relocations = tuple(item for item in relocated.items() if item[0].node == shard.node)
        job = RebaseRequest(
            request.copy_intent_id, shard, request.replicas, relocations, request.is_in_place
        )
        # The node that relocated the shard has both manifests in its cache.
        with suppress(DataUnavailableError, InsufficientMemoryError):
            return await run_job(context, relocations[0][1].manifest_holders, REBASE_SHARD, job)
        return shard

    results = await run_all(map(rebase_shard, shards))
    return select_replacements(request.array, dict(zip(shards, results, strict=True)))


async def _commit_shards(
    context: ControlContext, request: ReplaceShardsRequest, replacements: Mapping[Shard, Shard]
) -> tuple[set[Shard], tuple[Shard, ...]]:
    """Return the shards that were replaced, and those of the current version."""
    array, membership, member_revision = request.array, context.membership, request.member_revision
    intent = IntentFence(context.catalog, request.copy_intent_id, request.intent_id)
    while True:
        state, fence, _ = await asyncio.gather(
            load_array(context.catalog, array),
            intent.load_copy_fence(member_revision),
            membership.refresh(),
        )
        if state.version is None:
            return set(), ()
        if not (applied := replacements.keys() & state.version.shards):
            return applied, state.version.shards
        relocated = replace_shards(state.version, replacements)
        if request.is_in_place:
            transaction = build_relocate(relocated, state.version_revision)
            transaction |= Transaction({get_retired_key(array, relocated.id): ABSENT})
        else:
            successor = derive_version(state.version, relocated.shards, changes_rows=False)
            transaction = build_publish(state, successor) | ANNOUNCE_GARBAGE
        base = state.version.shards
        fence |= await load_holder_fence(membership, relocated, base, member_revision)
        if await get_commit_queue(context).commit_transaction(array, transaction | fence):
            return applied, relocated.shards


def replace_shards(version: Version, replacements: Mapping[Shard, Shard]) -> Version:
    return replace(
        version, shards=tuple(replacements.get(shard, shard) for shard in version.shards)
    )
