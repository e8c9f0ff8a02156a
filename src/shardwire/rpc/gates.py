"""Admission control: bounds the commands of each user and class that a node runs at a time.

The limit of a class rises while its commands are fast, and falls to its minimum once they are not.
An overload therefore lengthens a queue of commands that have cost nothing yet.
"""

import asyncio
import re
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Hashable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from shardwire import limits
from shardwire.errors import OverloadedError

_FAST_SECONDS = 0.1
_MAX_LIMIT = 64
# A command that has waited this long is late whatever happens, so newer ones go first.
_LATE_SECONDS = 1.0
_MAX_STARVATION_SECONDS = 30.0
# A command is refused while it has this fraction of its timeout left.
_RESERVED_TIMEOUT_FRACTION = 0.1
# The classes of a user beyond this count share one gate.
_MAX_CLASS_COUNT = 32
_LITERALS = re.compile(r"(?:'[^']*'|\b\d[\d.]*|[\s,-])+")
_MAX_SHAPE_LENGTH = 2000


def get_statement_shape(sql: str) -> str:
    """Statements that differ only in their literals usually have similar costs."""
    return _LITERALS.sub(" ", sql[:_MAX_SHAPE_LENGTH])


@dataclass(eq=False)
class _Waiter:
    arrival_time: float
    starvation_time: float
    admitted: asyncio.Future[None] = field(default_factory=asyncio.Future)


class _Gate:
    def __init__(self, min_limit: int) -> None:
        self._min_limit = min_limit
        self._limit = float(min_limit)
        self._mean_seconds = 0.0
        self._prefers_newest = False
        self.running_count = 0
        self.waiters = deque[_Waiter]()

    async def enter(self, timeout: float) -> float:
        """Return the seconds in the queue."""
        if self.running_count < int(self._limit):
            self.running_count += 1
            return 0.0
        if len(self.waiters) >= limits.MAX_QUEUED_COMMANDS:
            oldest = self.waiters.popleft()
            oldest.admitted.set_exception(self._build_error(oldest))
        now = time.monotonic()
        waiter = _Waiter(now, now + min(timeout / 2, _MAX_STARVATION_SECONDS))
        self.waiters.append(waiter)
        try:
            await asyncio.wait(
                [waiter.admitted], timeout=(1 - _RESERVED_TIMEOUT_FRACTION) * timeout
            )
        except asyncio.CancelledError:
            if not waiter.admitted.done():
                self.waiters.remove(waiter)
            elif waiter.admitted.exception() is None:
                self._release_slot()
            raise
        if not waiter.admitted.done():
            self.waiters.remove(waiter)
            raise self._build_error(waiter)
        waiter.admitted.result()
        return time.monotonic() - now

    def leave(self, seconds: float) -> None:
        self._mean_seconds += (seconds - self._mean_seconds) / 4
        if seconds > _FAST_SECONDS:
            self._limit = max(self._limit - 1, self._min_limit)
        elif self.waiters:
            self._limit = min(self._limit + 0.5, _MAX_LIMIT)
        self._release_slot()

    def _release_slot(self) -> None:
        self.running_count -= 1
        while self.waiters and self.running_count < int(self._limit):
            self.running_count += 1
            self._pop_waiter().admitted.set_result(None)

    def _pop_waiter(self) -> _Waiter:
        now, oldest = time.monotonic(), self.waiters[0]
        if now - oldest.arrival_time < _LATE_SECONDS or self._mean_seconds > _LATE_SECONDS:
            return self.waiters.popleft()
        # Commands that could time out get every second slot.
        self._prefers_newest = now < oldest.starvation_time or not self._prefers_newest
        return self.waiters.pop() if self._prefers_newest else self.waiters.popleft()

    def _build_error(self, waiter: _Waiter) -> OverloadedError:
        return OverloadedError(
            f"the command was not admitted within {time.monotonic() - waiter.arrival_time:.3g} s: "
            f"the node runs {self.running_count} commands of this user and class, "
            f"and {len(self.waiters)} wait"
        )


class CommandGates:
    def __init__(self) -> None:
        # By user and class. A gate exists while it has commands.
        self._gates = defaultdict[str, dict[Hashable, _Gate]](dict)

    @asynccontextmanager
    async def admit_command(
        self, user: str, command_class: Hashable, min_limit: int, timeout: float
    ) -> AsyncIterator[float]:
        """Yield the seconds that the command waited, or raise OverloadedError within `timeout`."""
        gates = self._gates[user]
        if command_class not in gates and len(gates) >= _MAX_CLASS_COUNT:
            command_class = None
        if (gate := gates.get(command_class)) is None:
            gate = gates[command_class] = _Gate(min_limit)
        try:
            wait_seconds = await gate.enter(timeout)
            start_time = time.monotonic()
            try:
                yield wait_seconds
            finally:
                gate.leave(time.monotonic() - start_time)
        finally:
            if not gate.running_count and gates.get(command_class) is gate:
                del gates[command_class]
