"""Commits relocated shards to whichever version is current, so that writers rarely wait."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import partial

from msgspec.structs import replace

from shardwire.arrays.commit import derive_version
from shardwire.arrays.commit_pause import CommitPause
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
from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError
from shardwire.maintenance.exclusive_intent import ExclusiveIntent
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.messages import REBASE_SHARD, RebaseRequest
from shardwire.model import Shard, Version

logger = logging.getLogger(__name__)

_MAX_REBASE_COUNT = 16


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

    A writer may have replaced a shard during its relocation. Its successor then gets the same new
    holders, which takes far less time than another relocation.
    Unless `is_in_place`, the version gets a new record, and its pins keep the previous copies.
    """
    array = planned.array
    pending = {shard: replacements[shard] for shard in planned.shards if shard in replacements}
    known_shards = {*planned.shards, *pending.values()}

    async def rebase_shard(shard: Shard) -> Shard:
        relocations = tuple(item for item in pending.items() if item[0].node == shard.node)
        request = RebaseRequest(intent.id, shard, planned.replicas, relocations, is_in_place)
        # The node that relocated the shard has both manifests in its cache.
        with suppress(DataUnavailableError, InsufficientMemoryError):
            return await run_job(context, relocations[0][1].manifest_holders, REBASE_SHARD, request)
        return shard

    pause = CommitPause(context, array)
    commit_shards = partial(
        _commit_shards, context, array, intent, pause, member_revision, is_in_place
    )
    with closing(pause):
        applied, current = await commit_shards(pending)
        has_progress = bool(applied)
        pending = {old: new for old, new in pending.items() if old not in applied}
        for _ in range(_MAX_REBASE_COUNT):
            owners = {shard.node for shard in pending}
            successors = [s for s in current if s.node in owners and s not in known_shards]
            results = dict(
                zip(successors, await run_all(map(rebase_shard, successors)), strict=True)
            )
            known_shards.update(results, results.values())
            if not (rebased := select_replacements(array, results)):
                break
            applied, current = await commit_shards(rebased)
            has_progress |= bool(applied)
            owners = {shard.node for shard in rebased.keys() - applied}
            pending = {old: new for old, new in pending.items() if old.node in owners}
            if pending:
                await pause.acquire()
    return has_progress


async def _commit_shards(
    context: ControlContext,
    array: str,
    intent: ExclusiveIntent,
    pause: CommitPause,
    member_revision: int,
    is_in_place: bool,
    replacements: Mapping[Shard, Shard],
) -> tuple[set[Shard], tuple[Shard, ...]]:
    """Return the shards that were replaced, and those of the current version."""
    catalog = context.catalog
    while True:
        state, fence = await asyncio.gather(
            load_array(catalog, array), intent.load_copy_fence(member_revision)
        )
        if state.version is None:
            return set(), ()
        if not (applied := replacements.keys() & state.version.shards):
            return applied, state.version.shards
        relocated = replace_shards(state.version, replacements)
        if is_in_place:
            transaction = build_relocate(relocated, state.version_revision)
            transaction |= Transaction({get_retired_key(array, relocated.id): ABSENT})
        else:
            successor = derive_version(state.version, relocated.shards, changes_rows=False)
            transaction = build_publish(state, successor) | ANNOUNCE_GARBAGE
        base = state.version.shards
        fence |= await load_holder_fence(context.membership, relocated, base, member_revision)
        if await catalog.commit(transaction | fence):
            logger.info("relocated %d shards of array %r", len(applied), array)
            return applied, relocated.shards
        await pause.acquire()


def replace_shards(version: Version, replacements: Mapping[Shard, Shard]) -> Version:
    return replace(
        version, shards=tuple(replacements.get(shard, shard) for shard in version.shards)
    )
