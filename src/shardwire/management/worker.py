"""The worker's part of the cluster status and of backups."""

from shardwire.backup import worker as backup_worker
from shardwire.cluster.messages import GET_WORKER_USAGE, NodeUsage, WorkerReport
from shardwire.context import WorkerContext
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty


def register_worker(context: WorkerContext) -> None:
    def get_usage(request: Empty, call: DataCall) -> WorkerReport:
        usage = context.store.get_usage()
        is_stale = not context.store.list_corrupt_copies() <= context.corrupt_copies
        missing_bytes = None if is_stale else context.missing_bytes
        return WorkerReport(
            NodeUsage(usage.used_bytes, usage.reserved_bytes, usage.budget_bytes, missing_bytes),
            context.directory.get_view_revision(),
            context.traffic.get_traffic(),
        )

    context.server.register(GET_WORKER_USAGE, get_usage)
    backup_worker.register_worker(context)
