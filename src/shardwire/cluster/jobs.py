"""Long operations behind short calls: a job runs for as long as its caller polls it."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from shardwire.cluster.tasks import discard_task

Result = TypeVar("Result")


class JobTable(Generic[Result]):
    """Runs one job for each key, and cancels those that nobody polls. Belongs to one event loop."""

    def __init__(self, poll_seconds: float, expiry_seconds: float) -> None:
        self._poll_seconds = poll_seconds
        self._expiry_seconds = expiry_seconds
        self._jobs: dict[Hashable, tuple[asyncio.Future[Result], asyncio.TimerHandle]] = {}
        self._polled_keys: list[Hashable] = []

    def is_polled(self, key: Hashable) -> bool:
        """Return whether a caller is waiting for the job at this moment."""
        return key in self._polled_keys

    async def poll_job(
        self,
        key: Hashable,
        start_job: Callable[[], Awaitable[Result]],
        *,
        keeps_result: bool = False,
    ) -> Result | None:
        """Start or join the job, and return None if it is still running after `poll_seconds`.

        With `keeps_result`, a caller that lost the reply does not run a successful job again.
        """
        if key in self._jobs:
            task, timer = self._jobs[key]
            timer.cancel()
        else:
            task = asyncio.ensure_future(start_job())
        timer = task.get_loop().call_later(self._expiry_seconds, self._remove_job, key, task)
        self._jobs[key] = task, timer
        self._polled_keys.append(key)
        try:
            await asyncio.wait([task], timeout=self._poll_seconds)
        finally:
            self._polled_keys.remove(key)
        if not task.done() or task.cancelled():
            return None
        if task.exception() or not keeps_result:
            self._remove_job(key, task)
        return task.result()

    def _remove_job(self, key: Hashable, task: asyncio.Future[Result]) -> None:
        # A concurrent poll may have started the key's next job.
        if key in self._jobs and self._jobs[key][0] is task:
            self._jobs.pop(key)[1].cancel()
            discard_task(task)
