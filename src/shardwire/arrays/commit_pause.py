"""Pauses an array's commit queue for a node whose transaction keeps losing to that queue.

The transaction stays conditional, so safety does not depend on a pause.
"""

import asyncio
import time
from contextlib import suppress

from msgspec import Struct

from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.commit_routing import choose_commit_node
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.model import NodeAddress, generate_id
from shardwire.rpc.endpoint import Access, Caller, Empty, Endpoint

_INITIAL_PAUSE_SECONDS = 1.0
_MAX_PAUSE_SECONDS = 4.0
_CALL_TIMEOUT_SECONDS = 5.0


class PauseRequest(Struct, frozen=True):
    id: str
    array: str
    seconds: float


# Returns once the queue's running group has ended.
PAUSE_COMMITS = Endpoint("arrays.pause_commits", PauseRequest, Empty, Access.NODE)
RESUME_COMMITS = Endpoint("arrays.resume_commits", PauseRequest, Empty, Access.NODE)


def register_pause_handlers(context: ControlContext) -> None:
    timers: dict[str, tuple[asyncio.TimerHandle, asyncio.Lock]] = {}

    def end_pause(pause_id: str) -> None:
        if pause_id in timers:
            timer, lock = timers.pop(pause_id)
            timer.cancel()
            lock.release()

    async def pause_commits(request: PauseRequest, caller: Caller) -> Empty:
        lock = get_commit_queue(context).get_lock(request.array)
        await lock.acquire()
        timer = asyncio.get_running_loop().call_later(request.seconds, end_pause, request.id)
        timers[request.id] = timer, lock
        return Empty()

    async def resume_commits(request: PauseRequest, caller: Caller) -> Empty:
        end_pause(request.id)
        return Empty()

    context.server.register(PAUSE_COMMITS, pause_commits, is_cancellable=True)
    context.server.register(RESUME_COMMITS, resume_commits)


class CommitPause:
    def __init__(self, context: ControlContext, array: str) -> None:
        self._context = context
        self._array = array
        self._seconds = _INITIAL_PAUSE_SECONDS
        self._expiry_time = 0.0
        self._granted: tuple[NodeAddress, PauseRequest] | None = None

    async def acquire(self) -> None:
        """Pause the queue, unless it is paused. A pause that was too short doubles the next."""
        if time.monotonic() < self._expiry_time:
            return
        address = choose_commit_node(self._context, self._array)
        request = PauseRequest(generate_id(), self._array, self._seconds)
        with suppress(DataUnavailableError):
            await self._context.rpc.call_control(
                address, PAUSE_COMMITS, request, timeout=_CALL_TIMEOUT_SECONDS, is_mutation=True
            )
            self._granted, self._expiry_time = (address, request), time.monotonic() + self._seconds
            self._seconds = min(2 * self._seconds, _MAX_PAUSE_SECONDS)

    def close(self) -> None:
        """Resume the queue in the background. After an error, the pause expires."""
        if self._granted:
            self._context.start_task(self._resume_commits(*self._granted))

    async def _resume_commits(self, address: NodeAddress, request: PauseRequest) -> None:
        with suppress(DataUnavailableError):
            await self._context.rpc.call_control(
                address, RESUME_COMMITS, request, timeout=_CALL_TIMEOUT_SECONDS
            )
