"""Lets concurrent updates, or deletes, of a small array share one scan and one commit.

One at a time, their queue would grow without bound whenever a fault or a busy host makes each take
longer than the interval between them.
"""

import asyncio
import time
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from functools import cache

from shardwire.arrays.commit_queue import Change, CommitConflictError, get_commit_queue
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.model.metadata import Version
from shardwire.model.statement_time import split_time
from shardwire.query.extent_plan import ExtentPlan
from shardwire.query.messages import MutateRequest, Mutation
from shardwire.query.mutation_scan import scan_for_change

# A batch is scanned inside the commit queue, so these bound the delay of the array's other writers.
_MAX_ARRAY_BYTES = 4 << 20
_MAX_TEXT_LENGTH = 400
_MAX_SCAN_SECONDS = 1.0
# The timeout while only statements of the batch's shape wait. Separate scans would take longer.
_MAX_UNCONTENDED_SCAN_SECONDS = 3.0
_POLL_SECONDS = 0.05
# A request runs by itself after waiting this long for scans that failed or had another shape.
_MAX_WAIT_SECONDS = 0.9 * _MAX_SCAN_SECONDS


def is_small_version(version: Version) -> bool:
    return sum(shard.logical_bytes for shard in version.shards) <= _MAX_ARRAY_BYTES


def can_batch_mutation(mutation: Mutation, plan: ExtentPlan, version: Version) -> bool:
    """All filters of a batch see the rows from before it, so none may read an assigned column."""
    filter_columns = plan.filter.column_indices if plan.filter else ()
    return (
        is_small_version(version)
        and mutation.is_sql
        and mutation.text_length <= _MAX_TEXT_LENGTH
        and plan.assigned_indices.isdisjoint(filter_columns)
        and plan.next_schema is plan.schema
        # The union of the filters could have only one value of now().
        and split_time(mutation.where or "")[1] is None
    )


@dataclass(eq=False)
class BatchMember:
    array: str
    intent_id: str
    has_failed: bool = False
    # The filter without its literals, and the assigned columns.
    shape: Hashable = None
    # The total duration of the scans that count toward _MAX_WAIT_SECONDS.
    wait_seconds: float = 0.0


@cache
def get_batch_members(context: ControlContext) -> set[BatchMember]:
    return set()


@dataclass(frozen=True)
class BatchBuilder:
    """The commit queue passes the requests that have equal builders to one of them."""

    context: ControlContext = field(compare=False)
    schema: bytes
    # Empty for deletes.
    assigned_indices: frozenset[int]

    async def __call__(self, version: Version, requests: Sequence[MutateRequest]) -> Change:
        intent_ids = {request.intent_id for request in requests}
        members = get_batch_members(self.context)
        failed_ids = intent_ids & {member.intent_id for member in members if member.has_failed}
        if not failed_ids and version.schema == self.schema and is_small_version(version):
            start_time, exempt_ids = time.monotonic(), set[str]()
            timeout = asyncio.timeout(_MAX_UNCONTENDED_SCAN_SECONDS)
            watcher = asyncio.create_task(
                self._expire_on_contention(version.array, intent_ids, timeout)
            )
            try:
                async with timeout:
                    change = await scan_for_change(self.context, version, requests)
                exempt_ids = self._list_similar_intents(version.array, intent_ids)
                return change
            except (ShardwireError, TimeoutError):
                pass
            finally:
                watcher.cancel()
                self._record_wait(version.array, time.monotonic() - start_time, exempt_ids)
        # Each request now runs by itself, so that it gets only its own error.
        for member in members:
            member.has_failed |= member.intent_id in (failed_ids or intent_ids)
        raise CommitConflictError

    async def _expire_on_contention(
        self, array: str, intent_ids: set[str], timeout: asyncio.Timeout
    ) -> None:
        """End a long scan once another writer waits, or a caller of `intent_ids` has left."""
        queue = get_commit_queue(self.context)
        await asyncio.sleep(_MAX_SCAN_SECONDS)
        while (
            intent_ids
            <= queue.list_queued_intents(array)
            <= self._list_similar_intents(array, intent_ids)
        ):
            await asyncio.sleep(_POLL_SECONDS)
        if not timeout.expired():
            timeout.reschedule(0)

    def _list_similar_intents(self, array: str, intent_ids: set[str]) -> set[str]:
        """Return the intents of the members that have the same shape as all of `intent_ids`."""
        members = [member for member in get_batch_members(self.context) if member.array == array]
        shapes = {member.shape for member in members if member.intent_id in intent_ids}
        return {member.intent_id for member in members if shapes == {member.shape}}

    def _record_wait(self, array: str, scan_seconds: float, exempt_ids: set[str]) -> None:
        for member in get_batch_members(self.context):
            if member.array == array and member.intent_id not in exempt_ids:
                member.wait_seconds += scan_seconds
                member.has_failed |= member.wait_seconds > _MAX_WAIT_SECONDS
