"""One round of an array's compaction: plan runs, rewrite them, and commit like any other writer.

The commit replaces extents by ID in whichever version is current, so it never conflicts with an
append. It publishes a new record with the same rows, and leaves pinned records as they are.
"""

import asyncio
import random
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from shardwire.arrays import intents
from shardwire.arrays.assembly import find_failed_holders
from shardwire.arrays.commit_queue import Change, get_commit_queue
from shardwire.arrays.leases import get_lease
from shardwire.arrays.messages import MutationRequest, ShardProof
from shardwire.arrays.mutations import build_node_ticket
from shardwire.arrays.records import get_intent_key
from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import (
    ConflictError,
    DataUnavailableError,
    InsufficientMemoryError,
    ShardwireError,
)
from shardwire.maintenance import jobs
from shardwire.maintenance.compaction import messages, policy
from shardwire.maintenance.compaction.messages import RewriteRequest, RewrittenRun, Run
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS
from shardwire.model.metadata import Shard, Version
from shardwire.rpc.endpoint import Endpoint, Request, Response

# The array's writers wait while manifests are replaced.
_REPLACE_TIMEOUT_SECONDS = 1.0


async def call_manifest_holder(
    context: ControlContext,
    shard: Shard,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout_seconds: float = JOB_POLL_TIMEOUT_SECONDS,
) -> Response | None:
    """Make one attempt, and return None if it fails."""
    for node in _list_responsive(context, shard.manifest_holders)[:1]:
        with suppress(DataUnavailableError, InsufficientMemoryError):
            address = context.membership.get_address(node)
            return await context.rpc.call_data(address, endpoint, request, timeout=timeout_seconds)
    return None


def _list_responsive(context: ControlContext, nodes: Sequence[int]) -> list[int]:
    return [node for node in nodes if context.membership.is_responsive(node, context.rpc.suspects)]


class CompactionRound:
    def __init__(
        self, context: ControlContext, version: Version, runs: Mapping[Shard, Sequence[Run]]
    ) -> None:
        self._context = context
        self._version = version
        self._runs = runs
        # By the ID of the first extent that each replaces.
        self.rewrites: dict[str, RewrittenRun] = {}
        self.lacks_memory = False
        # The (node, store incarnation) pairs of the rewrites, and when those were last confirmed.
        self._incarnations: set[tuple[int, str]] = set()
        self._member_revision = context.membership.revision

    async def compact_runs(self, uses_headroom: bool, has_pins: bool, is_sequential: bool) -> None:
        """Concurrent jobs on full nodes can each take the memory for the other's second copy."""
        context, catalog = self._context, self._context.catalog
        intent = await intents.create_intent(catalog, self._version.array)
        ticket = build_node_ticket(context, self._version, intent.intent_id)
        ticket = replace(
            ticket, is_background=True, uses_headroom=uses_headroom, is_beside_pins=has_pins
        )
        assignments = self._assign_runs(is_sequential)
        slots = asyncio.Semaphore(1 if is_sequential else len(assignments))

        async def run_job(node: int, runs: list[Run]) -> None:
            async with slots:
                with suppress(DataUnavailableError):
                    await self._rewrite_runs(
                        node, RewriteRequest(ticket, tuple(runs), is_sequential)
                    )

        is_committed = False
        try:
            with get_lease(context).hold_record(get_intent_key(intent.intent_id)):
                await run_all(map(run_job, assignments, assignments.values()))
                if self.rewrites:
                    # After a conflict, the next round rewrites the runs again.
                    with suppress(ConflictError):
                        queue = get_commit_queue(context)
                        await queue.commit_change(intent, self._build_change, self._confirm_holders)
                        is_committed = True
        finally:
            if not is_committed:
                with suppress(ShardwireError):
                    await intents.abort_intent(catalog, intent)

    def _assign_runs(self, lacks_memory: bool) -> dict[int, list[Run]]:
        assignments = defaultdict(list)
        for shard, run in ((shard, run) for shard, runs in self._runs.items() for run in runs):
            nodes = (policy.choose_node(shard.node, run), *run[0].holders)
            for node in _list_responsive(self._context, nodes)[:1]:
                assignments[node].append(run)
        for runs in assignments.values():
            runs.sort(key=partial(policy.get_run_priority, lacks_memory))
        return dict(random.sample(list(assignments.items()), len(assignments)))

    async def _rewrite_runs(self, node: int, request: RewriteRequest) -> None:
        context = self._context
        result = await jobs.run_job(context, [node], messages.REWRITE_RUNS, request)
        self.lacks_memory |= result.lacks_memory
        self._incarnations |= result.incarnations
        self.rewrites.update((rewrite.replaced_ids[0], rewrite) for rewrite in result.rewrites)

    async def _confirm_holders(self, current: Version) -> bool:
        """Discard the rewrites that have lost a copy since their job stored it."""
        context = self._context
        self._member_revision = context.membership.revision
        proof = ShardProof("", Shard(context.config.node), sorted(self._incarnations))
        failed_nodes = await find_failed_holders(context, [proof])
        self.rewrites = {
            key: rewrite
            for key, rewrite in self.rewrites.items()
            if failed_nodes.keys().isdisjoint(rewrite.extent.holders)
        }
        return True

    def list_rewrites(self, shard: Shard) -> list[RewrittenRun]:
        first_ids = (run[0].id for run in self._runs.get(shard, ()))
        return [self.rewrites[key] for key in first_ids if key in self.rewrites]

    async def _build_change(self, current: Version, requests: Sequence[MutationRequest]) -> Change:
        planned_shards = set(self._version.shards)
        # The extents of a shard that a writer has replaced can be in any new shard.
        replaced_shards = self._runs.keys() - current.shards
        moved = [rewrite for shard in replaced_shards for rewrite in self.list_rewrites(shard)]

        async def replace_runs(shard: Shard) -> Shard:
            rewrites = self.list_rewrites(shard) if shard in planned_shards else moved
            if not rewrites or current.schema != self._version.schema:
                return shard
            request = messages.ReplaceRequest(
                requests[0].intent_id, shard, current.replicas, rewrites
            )
            replaced = await call_manifest_holder(
                self._context, shard, messages.REPLACE_RUNS, request, _REPLACE_TIMEOUT_SECONDS
            )
            return replaced or shard

        shards = await asyncio.gather(*map(replace_runs, current.shards))
        return Change(tuple(shards), [0], self._member_revision)
