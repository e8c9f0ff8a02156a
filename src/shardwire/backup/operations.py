"""Runs backup operations: one at a time for each array, while polled, and through faults."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Hashable
from typing import TypeVar

from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.backup.messages import Backup
from shardwire.context import ControlContext
from shardwire.errors import RETRYABLE_ERRORS, DataUnavailableError
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JOB_POLL_TIMEOUT_SECONDS, JobResponse

Result = TypeVar("Result")


class OperationTable:
    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Future[list[Backup]]] = {}
        self._expiry_timers: dict[Hashable, asyncio.TimerHandle] = {}

    async def poll_operation(
        self, key: Hashable, run_operation: Callable[[], Awaitable[list[Backup]]]
    ) -> JobResponse[list[Backup]]:
        if key in self._tasks:
            self._expiry_timers[key].cancel()
        else:
            self._tasks[key] = asyncio.ensure_future(run_operation())
        task, loop = self._tasks[key], asyncio.get_running_loop()
        self._expiry_timers[key] = loop.call_later(LEASE_TTL_SECONDS, self.remove_operation, key)
        await asyncio.wait([task], timeout=JOB_POLL_SECONDS)
        if task.done() and task.exception() and self._tasks.get(key) is task:
            self.remove_operation(key)
        return JobResponse(task.result() if task.done() else None)

    def remove_operation(self, key: Hashable) -> None:
        if key in self._tasks:
            self._expiry_timers.pop(key).cancel()
            self._tasks.pop(key).cancel()


async def run_exclusively(
    context: ControlContext,
    array: str,
    holder: str,
    operate: Callable[[], Awaitable[Result]],
    timeout_seconds: float,
) -> Result:
    async def open_lock() -> ExclusiveIntent:
        lock = ExclusiveIntent(context.catalog, f"backup/{array}", array, Priority.OPERATOR, holder)
        await lock.open()
        return lock

    lock = await retry_step(open_lock, timeout_seconds)
    try:
        result = await lock.renew_during(retry_step(operate, timeout_seconds))
        # Without the lock, a deletion may have taken a new backup for an abandoned one.
        await lock.load_fence()
    finally:
        await lock.close()
    return result


async def retry_step(step: Callable[[], Awaitable[Result]], timeout_seconds: float) -> Result:
    """Raise DataUnavailableError once failed attempts have waited for `timeout_seconds`."""
    while True:
        start_time = time.monotonic()
        try:
            return await step()
        except RETRYABLE_ERRORS as error:
            # The rest of a long attempt was progress, which the next attempt reuses.
            timeout_seconds -= min(time.monotonic() - start_time, 2 * JOB_POLL_TIMEOUT_SECONDS)
            if timeout_seconds <= 0:
                raise DataUnavailableError(str(error)) from None
        await asyncio.sleep(JOB_POLL_SECONDS)
        timeout_seconds -= JOB_POLL_SECONDS
