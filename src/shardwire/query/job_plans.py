"""Returns the plan of a mutation on a worker, with the staged rows that it needs."""

from functools import partial

from shardwire.context import WorkerContext
from shardwire.encoding import gather_blocks
from shardwire.manifest.storage import load_manifest
from shardwire.model.schema import deserialize_schema
from shardwire.query.extent_plan import ExtentPlan
from shardwire.query.keyed_plan import UpsertPlan, restrict_to_keys
from shardwire.query.messages import MutationJob
from shardwire.query.rewrite import compile_mutation
from shardwire.scan.extent_loading import load_extent_blocks
from shardwire.scan.key_filters import ReserveBytes
from shardwire.scan.key_format import estimate_compilation_bytes
from shardwire.scan.keys import key_filters


def load_plan(context: WorkerContext, job: MutationJob) -> ExtentPlan:
    """With staged rows, this may wait for other nodes, and raise SenderBusyError."""
    plan = compile_mutation(job.mutation, job.ticket.schema)
    if (rows := job.mutation.rows) is None or not rows.shard.row_count:
        return plan

    def compile_rows(reserve_bytes: ReserveBytes) -> ExtentPlan:
        shard = rows.shard
        reserve_bytes(
            estimate_compilation_bytes(shard.row_count, len(rows.on), shard.logical_bytes)
        )
        load_blocks = partial(load_extent_blocks, context, tries_suspects=True)
        blocks = gather_blocks(
            [(load_blocks(each), None) for each in load_manifest(context, shard)]
        )
        if isinstance(plan, UpsertPlan):
            return plan.load_rows(blocks)
        return restrict_to_keys(plan, job.mutation.where, deserialize_schema(rows.schema), blocks)

    # Collection frees the entry once the intent has ended.
    return key_filters.load_filter(
        (job.ticket.intent_id, job), context.config.memory_bytes, compile_rows
    )
