"""Periodic steps: background loops that outlive faults, and checks during a long wait."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardwire.concurrency.futures import ignore_exception
from shardwire.errors import ShardwireError

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


async def run_periodically(step: Callable[[], Awaitable[object]], interval: float) -> None:
    """Run `step` about every `interval` seconds. Log only the first of consecutive failures."""
    is_failing = False
    while True:
        # Jitter keeps nodes that started together from calling the catalog together.
        await asyncio.sleep(interval * random.uniform(0.8, 1.2))
        try:
            await step()
            is_failing = False
        except Exception as error:
            if not is_failing:
                is_unexpected = not isinstance(error, ShardwireError)
                name = getattr(step, "__qualname__", "periodic task")
                logger.warning("%s failed: %s", name, error, exc_info=is_unexpected)
            is_failing = True


async def wait_with_checks(
    work: Awaitable[Result], run_check: Callable[[], Awaitable[None]], interval_seconds: float
) -> Result:
    """Return the result of `work`. An error from `run_check` cancels it."""
    task = asyncio.ensure_future(work)
    ignore_exception(task)
    try:
        while not (await asyncio.wait([task], timeout=interval_seconds))[0]:
            await run_check()
        return task.result()
    finally:
        task.cancel()
