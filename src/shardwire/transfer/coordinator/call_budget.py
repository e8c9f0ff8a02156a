"""Bounds the polls and retries of all pulls from one source.

Otherwise hundreds of waiting pulls saturate the node's event loop, which delays their timers.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import lru_cache

from shardwire.transfer.source_client import SourceClient

RETRY_INTERVAL_SECONDS = 0.025
# This many streaming pulls poll without a pause.
_UNPACED_PULL_COUNT = 32
_POLL_PAUSE_SECONDS_PER_PULL = 0.02
# A raised max_transfers admits a whole queue. Its calls would time out together, like an outage.
_MAX_QUEUED_RENEWAL_COUNT = 8


class CallBudget:
    def __init__(self, get_outage_seconds: Callable[[], float]) -> None:
        self.streaming_pulls: set[object] = set()
        self.queued_renewals = asyncio.Semaphore(_MAX_QUEUED_RENEWAL_COUNT)
        self._get_outage_seconds = get_outage_seconds
        self._waiters: deque[asyncio.Future[None]] = deque()

    def get_poll_pause_seconds(self) -> float:
        """Return the pause between two polls of a receiver that gets no bytes."""
        excess_count = max(0, len(self.streaming_pulls) - _UNPACED_PULL_COUNT)
        return excess_count * _POLL_PAUSE_SECONDS_PER_PULL

    async def wait_for_retry(self) -> None:
        """During an outage, retries take turns. The source's first response releases them all."""
        if self._get_outage_seconds():
            loop = asyncio.get_running_loop()
            if not self._waiters:
                loop.call_later(RETRY_INTERVAL_SECONDS, self._release_retries)
            self._waiters.append(waiter := loop.create_future())
            await waiter

    def _release_retries(self) -> None:
        while self._waiters:
            if not (waiter := self._waiters.popleft()).done():
                waiter.set_result(None)
                if self._get_outage_seconds():
                    break
        if self._waiters:
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_SECONDS, self._release_retries)


@lru_cache(maxsize=1024)
def get_call_budget(source: SourceClient) -> CallBudget:
    return CallBudget(source.get_outage_seconds)
