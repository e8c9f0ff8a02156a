"""What a node's control process and worker hand to each service package."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, TypeVar

from shardwire.model.traffic import TrafficCounter

if TYPE_CHECKING:
    from shardwire.bulk.pool import BulkPool
    from shardwire.catalog import Catalog
    from shardwire.cluster.directory import Directory
    from shardwire.cluster.membership import Membership
    from shardwire.cluster.worker_health import WorkerHealth
    from shardwire.config import NodeConfig
    from shardwire.maintenance.restoration import Restorer
    from shardwire.rpc.async_client import AsyncClient
    from shardwire.rpc.control_server import ControlServer
    from shardwire.rpc.data_client import DataClient
    from shardwire.rpc.data_server import DataServer
    from shardwire.rpc.node_credentials import NodeCredentials
    from shardwire.scan.scheduler import Scheduler
    from shardwire.security.audit import AuditLog
    from shardwire.security.authorizer import Authorizer
    from shardwire.security.signer import Signer
    from shardwire.security.worker_authorizer import WorkerAuthorizer
    from shardwire.store import BlockStore

logger = logging.getLogger(__name__)

_CANCELLATION_SECONDS = 1.0

Result = TypeVar("Result")


@dataclass(eq=False, kw_only=True)
class ControlContext:
    config: NodeConfig
    catalog: Catalog
    membership: Membership
    rpc: AsyncClient
    authorizer: Authorizer
    audit: AuditLog
    signer: Signer
    server: ControlServer
    worker: WorkerHealth
    # The event loop holds only weak references to tasks.
    _tasks: set[asyncio.Task[Any]] = field(default_factory=set, init=False)

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run `coroutine` in the background and log the exception if it raises one."""
        task = asyncio.create_task(coroutine, name=getattr(coroutine, "__qualname__", None))
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    async def cancel_tasks(self) -> None:
        """Repeat it, because a task loses a cancellation that coincides with another error."""
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            _, pending = await asyncio.wait(self._tasks, timeout=_CANCELLATION_SECONDS)
            for task in pending:
                logger.warning("background task %r outlasted its cancellation", task.get_coro())

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            logger.error("background task %s failed", task.get_name(), exc_info=error)


@dataclass(eq=False, kw_only=True)
class WorkerContext:
    config: NodeConfig
    store: BlockStore
    bulk: BulkPool
    directory: Directory
    credentials: NodeCredentials
    rpc: DataClient
    authorizer: WorkerAuthorizer
    signer: Signer
    server: DataServer
    scheduler: Scheduler
    traffic: TrafficCounter = field(default_factory=TrafficCounter)
    # Set when the maintenance service registers.
    restorer: Restorer = field(init=False)
    # The size of the copies that the store has lost, or None while that is unknown.
    missing_bytes: int | None = None
    # The corrupt objects for which `missing_bytes` accounts.
    corrupt_copies: set[tuple[str, int]] = field(default_factory=set)
