"""Repeats the steps of a backup operation while nodes or the catalog are unreachable."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardwire.errors import (
    CatalogUnavailableError,
    DataUnavailableError,
    NodeUnreachableError,
    OutcomeUnknownError,
    OverloadedError,
)
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JOB_POLL_TIMEOUT_SECONDS

Result = TypeVar("Result")

_TRANSIENT_ERRORS = (
    CatalogUnavailableError,
    NodeUnreachableError,
    OutcomeUnknownError,
    OverloadedError,
)


async def retry_step(step: Callable[[], Awaitable[Result]], timeout_seconds: float) -> Result:
    """Raise DataUnavailableError once failed attempts have waited for `timeout_seconds`."""
    while True:
        start_time = time.monotonic()
        try:
            return await step()
        except _TRANSIENT_ERRORS as error:
            # The rest of a long attempt was progress, which the next attempt reuses.
            timeout_seconds -= min(time.monotonic() - start_time, 2 * JOB_POLL_TIMEOUT_SECONDS)
            if timeout_seconds <= 0:
                raise DataUnavailableError(str(error)) from None
        await asyncio.sleep(JOB_POLL_SECONDS)
        timeout_seconds -= JOB_POLL_SECONDS
