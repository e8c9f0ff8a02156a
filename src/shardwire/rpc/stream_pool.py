"""An event loop's connections, pooled so that overload does not multiply TLS handshakes.

A slow node has more calls outstanding, and more that time out. If each of those cost a handshake,
the node would stay slow. journal/interactive-latency.md has the measurements.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from shardwire.futures import FairQueue, await_shielded, ignore_exception
from shardwire.rpc.pool import EXPIRY_INTERVAL_SECONDS, IdleConnections

Target = TypeVar("Target", bound=Hashable)
Reply = TypeVar("Reply")

# A new attempt replaces one that TCP's backoff would delay after a partition heals.
_CONNECT_TIMEOUT_SECONDS = 4.0
# How long a connection waits for the reply to a cancelled call, in order to be reused.
_DRAIN_TIMEOUT_SECONDS = 4.0


@dataclass(eq=False)
class Stream:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    is_reused: bool = False

    def close(self) -> None:
        self.writer.transport.abort()
        # asyncio logs the error that closed a stream unless a running event loop retrieves it.
        with suppress(RuntimeError):
            ignore_exception(asyncio.get_running_loop().create_task(self.writer.wait_closed()))


class StreamPool(Generic[Target]):
    """Opens one stream at a time to a target. A call takes the first that opens or becomes idle.

    Endpoints get streams in round-robin order, so a burst of long polls delays only its own kind.
    """

    def __init__(self, open_stream: Callable[[Target], Awaitable[Stream]]) -> None:
        self._open_stream = open_stream
        self._idle = IdleConnections(Stream.close)
        # A target has an entry while a task opens streams to it.
        self._waiters = defaultdict[Target, FairQueue[Stream]](FairQueue)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._expiry_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._idle.close_all()

    def has_idle_stream(self, target: Target) -> bool:
        return target in self._idle

    async def send_request(
        self,
        target: Target,
        endpoint_name: str,
        content: bytes,
        read_reply: Callable[[asyncio.StreamReader], Awaitable[Reply]],
        may_resend: bool = True,
    ) -> Reply:
        """With `may_resend`, the reply may belong to a second delivery of the request."""
        is_sent = False

        async def exchange_messages(stream: Stream) -> Reply:
            nonlocal is_sent
            try:
                if stream.writer.is_closing() or stream.reader.at_eof():
                    raise ConnectionResetError("connection closed")
                is_sent = True
                stream.writer.write(content)
                reply = await read_reply(stream.reader)
            except BaseException:
                stream.close()
                raise
            stream.is_reused = True
            self._release_stream(target, stream)
            return reply

        while True:
            stream = self._idle.pop(target) or await self._wait_for_stream(target, endpoint_name)
            exchange = self._start_task(exchange_messages(stream))
            try:
                return await await_shielded(exchange)
            except asyncio.CancelledError:
                asyncio.get_running_loop().call_later(_DRAIN_TIMEOUT_SECONDS, exchange.cancel)
                raise
            except (OSError, EOFError):
                # The node may have restarted since the stream was last used.
                if not stream.is_reused or (is_sent and not may_resend):
                    raise

    async def _wait_for_stream(self, target: Target, endpoint_name: str) -> Stream:
        if target not in self._waiters:
            self._start_task(self._open_streams(target))
        waiter = self._waiters[target].add_waiter(endpoint_name)
        try:
            return await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled() and waiter.exception() is None:
                self._release_stream(target, waiter.result())
            raise

    async def _open_streams(self, target: Target) -> None:
        try:
            while waiters := self._waiters[target].list_waiters():
                try:
                    async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                        self._release_stream(target, await self._open_stream(target))
                except TimeoutError:
                    continue
                except Exception as error:
                    # Calls that arrived during this attempt get their own.
                    for waiter in waiters:
                        if not waiter.done():
                            waiter.set_exception(error)
        finally:
            del self._waiters[target]

    def _release_stream(self, target: Target, stream: Stream) -> None:
        if target in self._waiters and (waiter := self._waiters[target].pop_waiter()):
            waiter.set_result(stream)
        else:
            stream.is_reused = True
            self._idle.add(target, stream, time.monotonic())
            self._schedule_expiry()

    def _start_task(self, coroutine: Coroutine[Any, Any, Reply]) -> asyncio.Task[Reply]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)
        return task

    def _discard_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            # Nothing else retrieves the error of a cancelled call.
            task.exception()

    def _schedule_expiry(self) -> None:
        if self._idle and self._expiry_timer is None:
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(EXPIRY_INTERVAL_SECONDS, self._close_expired)

    def _close_expired(self) -> None:
        self._expiry_timer = None
        self._idle.close_expired(time.monotonic())
        self._schedule_expiry()
