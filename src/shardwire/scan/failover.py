"""Calls whichever holder of an object answers."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from shardwire.errors import DataUnavailableError, OverloadedError
from shardwire.futures import ignore_exception

Result = TypeVar("Result")

# The interval at which running calls are checked for silence and delay.
POLL_SECONDS = 0.025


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


async def call_any_holder(
    holders: Iterable[int],
    call_holder: Callable[[int], Coroutine[Any, Any, Result]],
    is_suspect: Callable[[int], bool],
    accept_result: Callable[[Result], Awaitable[None]] | None = None,
) -> Result:
    """Return the first result. The next holder is called once all earlier ones fail or are suspect.

    Args:
        accept_result: Runs for one result at a time. DataUnavailableError rejects the result.

    Raises:
        DataUnavailableError: Every holder failed. The message lists the causes.
    """
    untried = sorted(holders, key=is_suspect)
    calls: dict[asyncio.Task[Result], int] = {}
    causes: dict[str, None] = {}
    try:
        while untried or calls:
            if untried and all(map(is_suspect, calls.values())):
                node = untried.pop(0)
                calls[asyncio.create_task(call_holder(node))] = node
            finished, _ = await asyncio.wait(
                calls, timeout=4 * POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for call in finished:
                del calls[call]
                try:
                    if accept_result is not None:
                        await accept_result(call.result())
                    return call.result()
                except OverloadedError:
                    raise
                except DataUnavailableError as error:
                    causes[str(error)] = None
    finally:
        for call in calls:
            discard_task(call)
    raise DataUnavailableError("; ".join(causes) or "no holder is a member of the cluster")
