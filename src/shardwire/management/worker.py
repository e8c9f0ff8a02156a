"""The worker's part of the cluster status and of backups."""

import logging
from functools import cache

from shardwire.backup import worker as backup_worker
from shardwire.cluster.messages import GET_WORKER_USAGE, NodeUsage, WorkerReport
from shardwire.context import WorkerContext
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)


def register_worker(context: WorkerContext) -> None:
    @cache
    def log_deletion_once() -> None:
        logger.error(
            "the files in store_directory %s were deleted, so this node's copies end with its "
            "worker: drain the node, restart it and cancel the drain",
            context.config.store_directory,
        )

    def get_usage(request: Empty, call: DataCall) -> WorkerReport:
        usage = context.store.get_usage()
        is_stale = not context.store.list_corrupt_copies() <= context.corrupt_copies
        if has_deleted_files := context.store.has_deleted_files():
            log_deletion_once()
        missing_bytes = None if is_stale or has_deleted_files else context.missing_bytes
        return WorkerReport(
            NodeUsage(usage.used_bytes, usage.reserved_bytes, usage.budget_bytes, missing_bytes),
            context.directory.get_view_revision(),
            context.traffic.get_traffic(),
            has_deleted_files,
        )

    context.server.register(GET_WORKER_USAGE, get_usage)
    backup_worker.register_worker(context)
