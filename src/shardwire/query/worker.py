"""Registers the data-port endpoints of queries, updates and deletes."""

from functools import partial

from shardwire.context import WorkerContext
from shardwire.query import messages
from shardwire.query.mutations import MutationService
from shardwire.query.queries import QueryService
from shardwire.query.replacement import derive_extent
from shardwire.query.scatter import Scatter
from shardwire.query.tasks import TaskRunner
from shardwire.rpc.endpoint import Empty


def register_worker(context: WorkerContext) -> None:
    scatter, runner = Scatter(context), TaskRunner(context)
    queries = QueryService(context, scatter, runner)
    mutations = MutationService(context, scatter, runner)
    context.server.register(messages.RUN_QUERY, queries.run_query)
    context.server.register(messages.QUERY_SHARD, queries.query_shard)
    context.server.register(messages.FETCH_RESULT, queries.fetch_result)
    context.server.register(messages.CANCEL_SCAN, queries.cancel_scan)
    context.server.register(messages.RUN_MUTATION, mutations.run_mutation)
    context.server.register(messages.MUTATE_SHARD, mutations.mutate_shard)
    context.server.register(messages.DERIVE_EXTENT, partial(derive_extent, context))
    context.server.register(messages.PROBE_WORKER, lambda request, call: Empty())
