"""Has the workers stage the shards that mutations make of a version."""

import time
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays.appends import StagedAppend
from shardwire.arrays.assembly import verify_staged_shards
from shardwire.arrays.commit_queue import Change
from shardwire.arrays.mutations import build_node_ticket
from shardwire.cluster.calls import get_peer_caller
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, ErrorReason
from shardwire.expressions.scheduling import is_cheap_to_compile, run_compilation
from shardwire.model.metadata import Ordering, Shard, Version
from shardwire.model.schema import serialize_schema
from shardwire.query import messages
from shardwire.query.dispatch import scan_version
from shardwire.query.extent_plan import ExtentPlan
from shardwire.query.rewrite import compile_mutation

# Copies that were sealed this recently need no check: a commit itself can take as long.
_MAX_UNCHECKED_AGE_SECONDS = 1.0


class ScanResult(NamedTuple):
    change: Change
    # The rows that an upsert is to append.
    inserted: Shard | None = None
    core_seconds: float = 0.0


async def compile_plan(mutation: messages.Mutation, version: Version) -> ExtentPlan:
    compile_texts = partial(compile_mutation, mutation, version.schema)
    # The writers of one array wait for each other anyway. No user's name contains a space.
    tenant = f"writers of {version.array}"
    is_cheap = mutation.is_sql and is_cheap_to_compile(mutation.texts, version.schema)
    return await run_compilation(compile_texts, mutation.texts, tenant, is_cheap)


def _combine_steps(steps: Sequence[messages.Mutation]) -> messages.Mutation:
    filters = dict.fromkeys(step.where for step in steps)
    # A filter can end with a comment.
    where = None if None in filters else " OR ".join(f"({text}\n)" for text in filters)
    return messages.Mutation(where, steps[0].assignments)


async def scan_for_change(
    context: ControlContext, version: Version, requests: Sequence[messages.MutateRequest]
) -> Change:
    """Several `requests` must meet the conditions of MutationJob.steps."""
    return (await scan_mutation(context, version, requests)).change


async def match_appended_columns(
    context: ControlContext, append: StagedAppend, current: Version
) -> StagedAppend:
    """Give the staged shards the columns of `current`, as if they were an array of their own."""
    mutation = messages.Mutation(None, (), messages.MatchColumns(current.schema))
    request = messages.MutateRequest(
        append.array, append.intent_id, mutation, messages.MAX_TIMEOUT_SECONDS
    )
    staged = replace(
        current, schema=append.ticket.schema, shards=append.shards, ordering=Ordering()
    )
    change = await scan_for_change(context, staged, [request])
    return replace(append, shards=change.shards, block_schema=current.schema)


async def scan_mutation(
    context: ControlContext,
    version: Version,
    requests: Sequence[messages.MutateRequest],
    generation: int = 0,
) -> ScanResult:
    request = requests[0]
    steps = tuple(each.mutation for each in requests) if len(requests) > 1 else ()
    mutation = _combine_steps(steps) if steps else request.mutation
    plan, start_time = await compile_plan(mutation, version), time.monotonic()
    has_no_rows = mutation.rows is not None and not mutation.rows.shard.row_count
    if has_no_rows or not plan.changes_extents:
        return ScanResult(Change(version.shards, [0], None, _serialize_next_schema(plan), True))
    scan_revision = context.membership.revision
    ticket = build_node_ticket(context, version, request.intent_id)
    job = messages.MutationJob(ticket, mutation, steps, generation)
    suspects = get_peer_caller(context).list_live_suspects()
    message = messages.RunMutationRequest(job, request.timeout, version, suspects)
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
    try:
        verified = await verify_staged_shards(
            context,
            ticket,
            [*staged.values(), *filter(None, [response.inserted])],
            checks_holders=not is_recent,
            base=version.shards,
        )
    except DataUnavailableError as error:
        if generation or error.reason != ErrorReason.RESTARTED_HOLDER:
            raise
        return await scan_mutation(context, version, requests, context.membership.revision)
    changed = dict(zip(staged, verified, strict=False))
    shards = tuple(changed.get(index, shard) for index, shard in enumerate(version.shards))
    schema = _serialize_next_schema(plan) if response.row_count or mutation.columns else None
    row_counts = response.step_row_counts or [response.row_count] * len(requests)
    change = Change(shards, row_counts, member_revision, schema, mutation.assignments is not None)
    # A change of columns keeps their values.
    assigned = frozenset[int]() if mutation.columns else plan.assigned_indices
    change = change._replace(assigned_indices=assigned)
    return ScanResult(change, verified[-1] if response.inserted else None, response.core_seconds)


def _serialize_next_schema(plan: ExtentPlan) -> bytes | None:
    return None if plan.next_schema is plan.schema else serialize_schema(plan.next_schema)
