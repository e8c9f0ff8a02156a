"""Waiting for a future that outlives its waiters."""

import asyncio
from typing import TypeVar

Result = TypeVar("Result")


def ignore_exception(future: asyncio.Future[Result]) -> None:
    """Keep asyncio from logging the exception with which `future` may end."""
    future.add_done_callback(lambda done: done.cancelled() or done.exception())


async def await_shielded(future: asyncio.Future[Result]) -> Result:
    """Like asyncio.shield, which from Python 3.14 logs the error of an abandoned `future`."""
    ignore_exception(future)
    await asyncio.wait([future])
    return future.result()
