"""The backup endpoints of the control process.

An operation runs for as long as its client polls. If the client fails over, the next node takes
the operation's lock and repeats it, which reuses the files and copies that are complete.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import TypeVar

from shardwire.arrays.access import authorize_array
from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.backup import messages
from shardwire.backup.creation import create_backup
from shardwire.backup.inventory import delete_backups, load_inventory
from shardwire.backup.messages import Backup, OperationRequest
from shardwire.backup.restore import restore_backup
from shardwire.backup.retries import retry_step
from shardwire.context import ControlContext
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JobResponse
from shardwire.rpc.endpoint import Caller, Endpoint

Operation = TypeVar("Operation", bound=OperationRequest)
_Response = JobResponse[list[Backup]]


class _OperationTable:
    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Future[list[Backup]]] = {}
        self._expiry_timers: dict[Hashable, asyncio.TimerHandle] = {}

    async def poll_operation(
        self, key: Hashable, run_operation: Callable[[], Awaitable[list[Backup]]]
    ) -> _Response:
        if key in self._tasks:
            self._expiry_timers[key].cancel()
        else:
            self._tasks[key] = asyncio.ensure_future(run_operation())
        task, loop = self._tasks[key], asyncio.get_running_loop()
        self._expiry_timers[key] = loop.call_later(LEASE_TTL_SECONDS, self._remove_operation, key)
        await asyncio.wait([task], timeout=JOB_POLL_SECONDS)
        if task.done() and task.exception() and self._tasks.get(key) is task:
            self._remove_operation(key)
        return JobResponse(task.result() if task.done() else None)

    def _remove_operation(self, key: Hashable) -> None:
        self._expiry_timers.pop(key).cancel()
        self._tasks.pop(key).cancel()


async def _lock_backups(context: ControlContext, request: OperationRequest) -> ExclusiveIntent:
    """An array has one backup, restore or deletion at a time."""
    array, holder = request.array, request.operation_id
    lock = ExclusiveIntent(context.catalog, f"backup/{array}", array, Priority.OPERATOR, holder)
    await lock.open()
    return lock


def register_control(context: ControlContext) -> None:
    operations = _OperationTable()

    def register_operation(
        endpoint: Endpoint[Operation, _Response],
        operate: Callable[[ControlContext, Operation], Awaitable[list[Backup]]],
    ) -> None:
        async def run_operation(request: Operation, caller: Caller) -> list[Backup]:
            seconds = request.timeout_seconds
            lock = await retry_step(lambda: _lock_backups(context, request), seconds)
            try:
                work = retry_step(lambda: operate(context, request), seconds)
                backups = await lock.renew_during(work)
                # Without the lock, a deletion may have taken a new backup for an abandoned one.
                await lock.load_fence()
            finally:
                await lock.close()
            versions = [backup.version for backup in backups]
            context.audit.record(caller, operate.__name__, request.array, versions=versions)
            return backups

        async def poll_operation(request: Operation, caller: Caller) -> _Response:
            await authorize_array(context, caller, "admin", request.array)
            return await operations.poll_operation(request, lambda: run_operation(request, caller))

        context.server.register(endpoint, poll_operation)

    async def list_backups(request: messages.ListRequest, caller: Caller) -> _Response:
        async def list_readable_backups() -> list[Backup]:
            return [
                location.backup
                for location in (await load_inventory(context, None)).locations
                if await context.authorizer.is_allowed(caller, "read", location.backup.name)
            ]

        return await operations.poll_operation((request, caller), list_readable_backups)

    register_operation(messages.CREATE_BACKUP, create_backup)
    register_operation(messages.RESTORE_BACKUP, restore_backup)
    register_operation(messages.DELETE_BACKUPS, delete_backups)
    context.server.register(messages.LIST_BACKUPS, list_backups)
