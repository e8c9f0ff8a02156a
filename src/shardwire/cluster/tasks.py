"""Structured concurrency: no task outlives the call that started it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from shardwire.concurrency.futures import ignore_exception

Item = TypeVar("Item")
Result = TypeVar("Result")


def discard_task(task: asyncio.Future[Any]) -> None:
    """Cancel `task`, and retrieve any exception so that asyncio does not log it."""
    task.cancel()
    ignore_exception(task)


async def run_all(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like asyncio.gather, but the first error cancels the others."""
    tasks = list(map(asyncio.ensure_future, awaitables))
    try:
        return [await tasks[0]] if len(tasks) == 1 else await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            discard_task(task)


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], max_count: int
) -> list[Result]:
    """Like run_all, with at most `max_count` calls at a time."""
    slots = asyncio.Semaphore(max_count)

    async def call_function(item: Item) -> Result:
        async with slots:
            return await function(item)

    return await run_all(map(call_function, items))


async def run_until_first(*awaitables: Awaitable[Result]) -> Result:
    """Return or raise as the first of `awaitables` to end does, once the others are cancelled."""
    tasks = list(map(asyncio.ensure_future, awaitables))
    try:
        return await next(iter(asyncio.as_completed(tasks)))
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
