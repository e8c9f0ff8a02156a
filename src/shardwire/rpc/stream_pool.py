"""An event loop's connections, pooled so that overload does not multiply TLS handshakes.

A slow node has more calls outstanding, and more that time out. If each of those cost a handshake,
the node would stay slow. journal/interactive-latency.md has the measurements.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from shardwire.concurrency.futures import FairQueue, await_shielded, ignore_exception
from shardwire.rpc.pool import EXPIRY_INTERVAL_SECONDS, IdleConnections

Target = TypeVar("Target", bound=Hashable)
Reply = TypeVar("Reply")

# A new attempt replaces one that TCP's backoff would delay after a partition heals.
CONNECT_TIMEOUT_SECONDS = 4.0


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

    def __init__(
        self,
        open_stream: Callable[[Target], Awaitable[Stream]],
        max_busy_count: float = math.inf,
        drain_seconds: float = 4.0,
    ) -> None:
        """A stream awaits the reply to a cancelled call for `drain_seconds`, in order to be reused.

        No stream is opened to a target that has `max_busy_count` outstanding requests.
        """
        self._open_stream = open_stream
        self._max_busy_count = max_busy_count
        self._drain_seconds = drain_seconds
        self._idle = IdleConnections(Stream.close)
        self._busy_counts = Counter[Target]()
        self._waiters = defaultdict[Target, FairQueue[Stream]](FairQueue)
        self._opening_targets: set[Target] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._expiry_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        self._max_busy_count = 0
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
        on_send: Callable[[], None] = lambda: None,
    ) -> Reply:
        """With `may_resend`, the reply may belong to a second delivery of the request.

        A call that ends before `on_send` has returned is never sent.
        """

        async def receive_reply(stream: Stream) -> Reply:
            try:
                reply = await read_reply(stream.reader)
            except BaseException:
                self._discard_stream(target, stream)
                raise
            stream.is_reused = True
            self._release_stream(target, stream)
            return reply

        while True:
            if stream := self._idle.pop(target):
                self._busy_counts[target] += 1
            else:
                stream = await self._wait_for_stream(target, endpoint_name)
            if stream.writer.is_closing() or stream.reader.at_eof():
                self._discard_stream(target, stream)
                if stream.is_reused:
                    continue
                raise ConnectionResetError("connection closed")
            try:
                on_send()
            except Exception:
                self._release_stream(target, stream)
                raise
            stream.writer.write(content)
            exchange = self._start_task(receive_reply(stream))
            try:
                return await await_shielded(exchange)
            except asyncio.CancelledError:
                asyncio.get_running_loop().call_later(self._drain_seconds, exchange.cancel)
                raise
            except (OSError, EOFError):
                # The node may have restarted since the stream was last used.
                if not (stream.is_reused and may_resend):
                    raise

    async def _wait_for_stream(self, target: Target, endpoint_name: str) -> Stream:
        waiter = self._waiters[target].add_waiter(endpoint_name)
        self._start_opening(target)
        try:
            return await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled() and waiter.exception() is None:
                self._release_stream(target, waiter.result())
            raise

    def _start_opening(self, target: Target) -> None:
        if target not in self._opening_targets and self._max_busy_count:
            self._opening_targets.add(target)
            self._start_task(self._open_streams(target))

    async def _open_streams(self, target: Target) -> None:
        try:
            while (waiters := self._waiters[target].list_waiters()) and (
                self._busy_counts[target] < self._max_busy_count
            ):
                try:
                    async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                        stream = await self._open_stream(target)
                except TimeoutError:
                    continue
                except Exception as error:
                    # Calls that arrived during this attempt get their own.
                    for waiter in waiters:
                        if not waiter.done():
                            waiter.set_exception(error)
                else:
                    self._busy_counts[target] += 1
                    self._release_stream(target, stream)
        finally:
            self._opening_targets.remove(target)

    def _release_stream(self, target: Target, stream: Stream) -> None:
        if waiter := self._waiters[target].pop_waiter():
            waiter.set_result(stream)
        else:
            self._busy_counts[target] -= 1
            stream.is_reused = True
            self._idle.add(target, stream, time.monotonic())
            self._schedule_expiry()

    def _discard_stream(self, target: Target, stream: Stream) -> None:
        stream.close()
        self._busy_counts[target] -= 1
        self._start_opening(target)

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
