"""What the control process knows of its own worker. A node is alive only if its worker is."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

from shardwire.errors import NodeUnreachableError

Result = TypeVar("Result")


class WorkerHealth:
    def __init__(self, node: int) -> None:
        self._node = node
        self._timeouts: set[asyncio.Timeout] = set()
        self.is_alive = True

    def report_failure(self) -> None:
        self.is_alive = False
        while self._timeouts:
            self._timeouts.pop().reschedule(0)

    def check_alive(self) -> None:
        if not self.is_alive:
            raise self._build_error()

    async def wait_for_call(self, call: Awaitable[Result]) -> Result:
        """Cancel `call` once the worker has failed, so that the client can use another node."""
        try:
            async with asyncio.timeout(None if self.is_alive else 0) as timeout:
                if self.is_alive:
                    self._timeouts.add(timeout)
                try:
                    return await call
                finally:
                    self._timeouts.discard(timeout)
        except TimeoutError:
            raise self._build_error() from None

    def _build_error(self) -> NodeUnreachableError:
        return NodeUnreachableError(f"the worker of node {self._node} does not respond")
