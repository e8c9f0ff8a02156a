"""Lets concurrent updates, or deletes, of a small array share one scan and one commit.

One at a time, their queue would grow without bound whenever a fault or a busy host makes each take
longer than the interval between them.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache

from shardwire.arrays import records
from shardwire.arrays.commit_queue import Change, CommitConflictError
from shardwire.context import ControlContext
from shardwire.errors import InvalidRequestError, ShardwireError
from shardwire.model import Version
from shardwire.query.messages import MutateRequest, Mutation
from shardwire.query.mutation_scan import compile_plan, scan_for_change
from shardwire.query.rewrite import MutationPlan
from shardwire.statement_time import split_time

# A batch is scanned inside the commit queue, so these bound the delay of the array's other writers.
_MAX_ARRAY_BYTES = 4 << 20
_MAX_TEXT_LENGTH = 400
_MAX_SCAN_SECONDS = 3.0


def is_small_version(version: Version) -> bool:
    return sum(shard.logical_bytes for shard in version.shards) <= _MAX_ARRAY_BYTES


def can_batch_mutation(mutation: Mutation, plan: MutationPlan, version: Version) -> bool:
    """All filters of a batch see the rows from before it, so none may read an assigned column."""
    filter_columns = plan.filter.column_indices if plan.filter else ()
    return (
        is_small_version(version)
        and mutation.text_length <= _MAX_TEXT_LENGTH
        and plan.assigned_indices.isdisjoint(filter_columns)
        and plan.next_schema is plan.schema
        # The union of the filters could have only one value of now().
        and split_time(mutation.where or "")[1] is None
    )


async def predict_batching(context: ControlContext, request: MutateRequest) -> bool:
    """Tell admission whether the commit node can batch `request`. That node reports any error."""
    if request.mutation.text_length > _MAX_TEXT_LENGTH:
        return False
    try:
        # A large array seldom becomes small, so a backlog of its changes costs no catalog reads.
        version = records.get_known_state(context.catalog, request.array).version
        if version is None or is_small_version(version):
            version = (await records.load_array(context.catalog, request.array)).version
        if version is None or not is_small_version(version):
            return False
        plan = await compile_plan(request.mutation, version)
    except InvalidRequestError:
        return False
    return can_batch_mutation(request.mutation, plan, version)


@dataclass(eq=False)
class BatchMember:
    intent_id: str
    has_failed: bool = False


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
        try:
            if version.schema == self.schema and is_small_version(version):
                async with asyncio.timeout(_MAX_SCAN_SECONDS):
                    return await scan_for_change(self.context, version, requests)
        except (ShardwireError, TimeoutError):
            pass
        # Each request now runs by itself, so that it gets only its own error.
        intent_ids = {request.intent_id for request in requests}
        for member in get_batch_members(self.context):
            member.has_failed |= member.intent_id in intent_ids
        raise CommitConflictError
