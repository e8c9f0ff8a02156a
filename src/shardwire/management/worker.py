"""The worker's part of the cluster status."""

from shardwire.cluster.messages import GET_WORKER_USAGE, NodeUsage
from shardwire.context import WorkerContext
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty


def register_worker(context: WorkerContext) -> None:
    def get_usage(request: Empty, call: DataCall) -> NodeUsage:
        usage = context.store.get_usage()
        return NodeUsage(usage.used_bytes, usage.reserved_bytes, usage.budget_bytes)

    context.server.register(GET_WORKER_USAGE, get_usage)
