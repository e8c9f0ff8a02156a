"""A timeout for calls whose duration depends on the size of their data."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_TICK_COUNT = 10


class InactivityTimer:
    """Ends a call once no call of this timer has received anything for its timeout.

    Calls share a timer if they share a link, on which the reply of one can starve another.
    """

    def __init__(self) -> None:
        self._activity_count = 0

    def record_activity(self) -> None:
        self._activity_count += 1

    @asynccontextmanager
    async def limit_inactivity(self, seconds: float) -> AsyncIterator[None]:
        """Raise TimeoutError. Ticks are counted, so a stall of this process accuses nobody."""
        async with asyncio.timeout(None) as timeout:
            ticks: list[asyncio.TimerHandle] = []
            self._schedule_tick(timeout, seconds / _TICK_COUNT, ticks, 0)
            try:
                yield
            finally:
                ticks.pop().cancel()

    def _schedule_tick(
        self,
        timeout: asyncio.Timeout,
        tick_seconds: float,
        ticks: list[asyncio.TimerHandle],
        silent_count: int,
    ) -> None:
        """`ticks` gets the latest one. A cycle would keep the task's result until a collection."""
        activity_count = self._activity_count

        def count_tick() -> None:
            count = silent_count + 1 if activity_count == self._activity_count else 0
            if count < _TICK_COUNT:
                self._schedule_tick(timeout, tick_seconds, ticks, count)
            else:
                timeout.reschedule(0)

        ticks[:] = [asyncio.get_running_loop().call_later(tick_seconds, count_tick)]
