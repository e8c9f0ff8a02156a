"""Builds the change of an update or a delete for the commit queue."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

from shardwire.arrays.assembly import verify_staged_shards
from shardwire.arrays.commit_queue import Change, CommitConflictError
from shardwire.arrays.mutations import build_node_ticket
from shardwire.cluster.tasks import discard_task
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.expressions import Filter
from shardwire.manifest.pruning import list_excluded_shards
from shardwire.model import Version
from shardwire.query import messages
from shardwire.query.dispatch import run_parser, scan_version
from shardwire.query.mutation_queue import QueuedMutation, get_mutation_queue
from shardwire.query.rebase import rebase_shards
from shardwire.query.rewrite import MutationPlan, compile_mutation
from shardwire.rpc.gates import get_statement_shape
from shardwire.schema import serialize_schema

# How long the array's other writers wait for the scan of the extents that they have changed. The
# limit doubles after each failure, so that a loaded cluster does not starve the mutation.
_FIRST_QUEUE_SECONDS = 0.125
_MAX_QUEUE_SECONDS = 1.0
# Copies that were sealed this recently need no check: a commit itself can take as long.
_MAX_UNCHECKED_AGE_SECONDS = 1.0


class MutationChange:
    """Scans before it enters the commit queue, and afterwards only the extents that are new."""

    def __init__(self, context: ControlContext, request: messages.MutateRequest) -> None:
        self._context = context
        self._request = request
        self._latest_scan: tuple[Version, Change] | None = None
        self._rescan: asyncio.Task[Change] | None = None
        self._queue_seconds = _FIRST_QUEUE_SECONDS
        self._queued: QueuedMutation | None = None

    def close(self) -> None:
        if self._queued is not None:
            get_mutation_queue(self._context).leave(self._queued)
        if self._rescan is not None:
            discard_task(self._rescan)

    async def prepare_change(self, version: Version) -> bool:
        """Return False after waiting for other mutations, which have made `version` stale."""
        if self._queued is None:
            excluded = list_excluded_shards(version.shards, await self._compile_filter(version))
            self._queued = QueuedMutation(
                version.array,
                get_statement_shape(self._request.mutation.where or ""),
                frozenset(range(len(version.shards))) - excluded,
            )
            if await get_mutation_queue(self._context).enter(self._queued):
                return False
        if rescan := self._rescan:
            self._rescan = None
            try:
                await rescan
            except ShardwireError:
                # Its version may have had changes that were never committed.
                self._latest_scan = None
        member_revision = self._context.membership.revision
        if self._latest_scan is None or self._latest_scan[1].member_revision != member_revision:
            await self._scan_for_change(version)
        return True

    async def build_change(self, version: Version, _: Sequence[messages.MutateRequest]) -> Change:
        if self._rescan is not None:
            raise CommitConflictError
        if change := await self._rebase_change(version):
            return change
        rescan = asyncio.create_task(self._scan_for_change(version))
        await asyncio.wait([rescan], timeout=self._queue_seconds)
        if not rescan.done():
            self._rescan = rescan
            self._queue_seconds = min(2 * self._queue_seconds, _MAX_QUEUE_SECONDS)
            raise CommitConflictError
        return rescan.result()

    async def _rebase_change(self, version: Version) -> Change | None:
        if self._latest_scan is None:
            return None
        scanned, change = self._latest_scan
        if scanned.schema != version.schema:
            return None
        if scanned.shards == version.shards:
            return change
        row_filter = await self._compile_filter(version)
        shards = rebase_shards(scanned.shards, change.shards, version.shards, row_filter)
        return None if shards is None else change._replace(shards=shards)

    async def _compile_filter(self, version: Version) -> Filter | None:
        return (await self._compile_plan(version)).filter

    async def _compile_plan(self, version: Version) -> MutationPlan:
        mutation = self._request.mutation
        text_length = len(mutation.where or "") + sum(
            len(text) for _, text in mutation.assignments or ()
        )
        return await run_parser(partial(compile_mutation, mutation, version.schema), text_length)

    async def _scan_for_change(self, version: Version) -> Change:
        plan = await self._compile_plan(version)
        context, request, start_time = self._context, self._request, time.monotonic()
        scan_revision = context.membership.revision
        ticket = build_node_ticket(context, version, request.intent_id)
        job = messages.MutationJob(ticket, request.mutation)
        message = messages.RunMutationRequest(job, request.timeout, version)
        response = await scan_version(
            context, version, messages.RUN_MUTATION, message, request.timeout, ticket.holder
        )
        seconds = time.monotonic() - start_time
        staged = response.changed_shards
        member_revision = context.membership.revision
        is_recent = (
            seconds < _MAX_UNCHECKED_AGE_SECONDS
            and not response.reused_age_seconds
            and member_revision == scan_revision
        )
        verified = await verify_staged_shards(
            context,
            ticket,
            list(staged.values()),
            checks_holders=not is_recent,
            base=version.shards,
        )
        changed = dict(zip(staged, verified, strict=True))
        shards = tuple(changed.get(index, shard) for index, shard in enumerate(version.shards))
        has_new_schema = response.row_count and plan.next_schema is not plan.schema
        schema = serialize_schema(plan.next_schema) if has_new_schema else None
        self._latest_scan = version, Change(shards, [response.row_count], member_revision, schema)
        return self._latest_scan[1]
