"""Registers the data-port endpoints of queries, updates and deletes."""

from functools import partial

from shardwire.context import WorkerContext
from shardwire.query import messages
from shardwire.query.mutations import MutationService
from shardwire.query.queries import QueryService
from shardwire.query.replacement import derive_extents
from shardwire.query.result_writing import stage_result


def register_worker(context: WorkerContext) -> None:
    queries, mutations, server = QueryService(context), MutationService(context), context.server
    server.register_async(messages.RUN_QUERY, queries.run_query)
    server.register_async(messages.QUERY_SHARD, queries.query_shard)
    server.register_async(messages.QUERY_SHARE, queries.query_share)
    server.register_async(messages.QUERY_EXTENTS, queries.query_extents)
    server.register(messages.FETCH_RESULT, queries.fetch_result)
    server.register(messages.STAGE_RESULT, partial(stage_result, context, queries.results))
    server.register(messages.CANCEL_SCAN, queries.cancel_scan)
    server.register_async(messages.RUN_MUTATION, mutations.run_mutation)
    server.register_async(messages.MUTATE_SHARD, mutations.mutate_shard)
    server.register_async(messages.MUTATE_EXTENTS, mutations.mutate_extents)
    server.register(messages.DERIVE_EXTENT, partial(derive_extents, context))
