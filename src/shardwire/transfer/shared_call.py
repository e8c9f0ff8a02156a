"""Serves many concurrent callers with one call."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from shardwire.concurrency.futures import await_shielded, ignore_exception

Result = TypeVar("Result")

# After a call, the next waits for this multiple of its duration, so that more callers share it.
_PAUSE_FACTOR = 10


class SharedCall(Generic[Result]):
    def __init__(self, function: Callable[[], Awaitable[Result]], max_pause_seconds: float) -> None:
        self._function = function
        self._max_pause_seconds = max_pause_seconds
        self._lock = asyncio.Lock()
        self._next_call: asyncio.Task[Result] | None = None
        self._next_time = 0.0

    async def fetch_result(self) -> Result:
        """Return the result of a call that starts after this one."""
        if self._next_call is None:
            self._next_call = asyncio.create_task(self._call_function())
            ignore_exception(self._next_call)
        return await await_shielded(self._next_call)

    async def _call_function(self) -> Result:
        async with self._lock:
            await asyncio.sleep(self._next_time - time.monotonic())
            self._next_call, start_time = None, time.monotonic()
            result = await self._function()
            now = time.monotonic()
            self._next_time = now + min((now - start_time) * _PAUSE_FACTOR, self._max_pause_seconds)
            return result
