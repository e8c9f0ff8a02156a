"""Admission control: bounds the commands of each user and class that a node runs at a time.

The limit of a class rises while its commands are fast, and falls to its minimum once they are not.
An overload therefore lengthens a queue of commands that have cost nothing yet.
"""

import asyncio
import math
import re
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Hashable
from contextlib import ExitStack, asynccontextmanager, suppress

from shardwire import limits
from shardwire.errors import OverloadedError
from shardwire.rpc.backlog import Backlog

_FAST_SECONDS = 0.1
_MAX_LIMIT = 64
# Without a free core, concurrency only adds latency, so the minimum falls by this factor.
_STARVATION_DIVISOR = 4
# A queue that is still short after this time is no burst, so the initial reduction ends for it.
_BURST_DETECTION_SECONDS = 0.5
# Commands that always take this long are late in any order, so they keep their order of arrival.
_SLOW_SECONDS = 1.0
# A command is refused while it has this fraction of its timeout left.
_RESERVED_TIMEOUT_FRACTION = 0.1
# The classes of a user beyond this count share one gate for each endpoint.
_MAX_CLASS_COUNT = 32
# A backlog in many classes would take all cores from new commands. So on a host without a free
# core, a user's commands of this age also pass one gate that all classes share.
_OVERDUE_SECONDS = 2.0
_OVERDUE_CLASS = object()
_MIN_OVERDUE_LIMIT = 4
_MIN_BACKLOGGED_CLASS_COUNT = 3
_LITERALS = re.compile(r"(?:'[^']*'|\b\d[\d.]*|[\s,-])+")
_MAX_SHAPE_LENGTH = 2000


def get_statement_shape(sql: str) -> str:
    """Statements that differ only in their literals usually have similar costs."""
    return _LITERALS.sub(" ", sql[:_MAX_SHAPE_LENGTH])


class _CpuMonitor:
    """Tells whether this thread waits for a core more than it runs, as when nodes share cores."""

    def __init__(self) -> None:
        self._sample = (0.0, 0, 0)
        self._is_starved = False

    def is_starved(self) -> bool:
        now, (sample_time, run_time, wait_time) = time.monotonic(), self._sample
        if now - sample_time > _SLOW_SECONDS / 2:
            with suppress(OSError), open("/proc/thread-self/schedstat") as file:
                total_run_time, total_wait_time, _ = map(int, file.read().split())
                self._is_starved = total_wait_time - wait_time > total_run_time - run_time
                self._sample = now, total_run_time, total_wait_time
        return self._is_starved


class _Waiter(asyncio.Future[None]):
    process_id: str | None


class _Gate:
    def __init__(
        self,
        min_limit: int,
        cpu: _CpuMonitor,
        is_cpu_bound: bool,
        user_gates: dict[Hashable, "_Gate"],
    ) -> None:
        self._user_gates = user_gates
        self._min_limit = min_limit
        self._cpu = cpu
        # The limit falls only as commands end, which is too late for the first ones of a burst.
        self._limit = self._get_min_limit() if is_cpu_bound else float(min_limit)
        # What the limit would have fallen to without that initial reduction.
        self._unreduced_limit = min_limit if self._limit < min_limit else 0
        self._min_seconds = math.inf
        self.running_count = 0
        # Commands that started overdue show a backlog, which may be in the client's pool.
        self.overdue_running_count = 0
        self.waiters = Backlog[_Waiter]()

    async def enter(self, start_time: float, timeout: float, process_id: str | None) -> float:
        """Return the seconds spent in the queue."""
        if self.running_count < int(self._limit):
            self.running_count += 1
            return 0.0
        if len(self.waiters) >= limits.MAX_QUEUED_COMMANDS:
            self.waiters.pop_oldest().set_exception(self._build_error("before its queue was full"))
        now, waiter = time.monotonic(), _Waiter()
        waiter.process_id = process_id
        self.waiters.add(waiter, start_time, now + timeout)
        if self._has_short_queue():
            waiter.get_loop().call_later(_BURST_DETECTION_SECONDS, self._admit_short_queue)
        try:
            await asyncio.wait([waiter], timeout=timeout)
        except asyncio.CancelledError:
            if not waiter.done():
                self.waiters.remove(waiter)
            elif waiter.exception() is None:
                self.release_slot()
            raise
        if not waiter.done():
            self.waiters.remove(waiter)
            raise self._build_error(f"within {timeout:.3g} s")
        waiter.result()
        return time.monotonic() - now

    def shed_stale_commands(self, process_id: str) -> None:
        for waiter in self.waiters.list_stale(time.monotonic()):
            if waiter.process_id == process_id:
                self.waiters.remove(waiter).set_exception(self._build_error("before it was shed"))

    def leave(self, seconds: float) -> None:
        self._min_seconds = min(self._min_seconds, seconds)
        if seconds > _FAST_SECONDS:
            self._limit = max(self._limit - 1, self._get_min_limit())
            self._unreduced_limit -= 1
        elif self.waiters:
            self._limit = min(self._limit + 0.5, _MAX_LIMIT)
        self.release_slot()

    def release_slot(self) -> None:
        self.running_count -= 1
        self._admit_waiters()

    def _has_short_queue(self) -> bool:
        return self.running_count + len(self.waiters) <= self._unreduced_limit

    def _admit_short_queue(self) -> None:
        # Most of a burst can wait in the client's pool, so one class alone may have a short queue.
        user_count = sum(g.running_count + len(g.waiters) for g in self._user_gates.values())
        if self._has_short_queue() and user_count <= self._min_limit:
            self._limit = max(self._limit, self.running_count + len(self.waiters))
            self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self.waiters and self.running_count < int(self._limit):
            self.running_count += 1
            if self._min_seconds > _SLOW_SECONDS:
                self.waiters.pop_oldest().set_result(None)
            else:
                self.waiters.pop_next(time.monotonic()).set_result(None)

    def _get_min_limit(self) -> float:
        return max(self._min_limit / (_STARVATION_DIVISOR if self._cpu.is_starved() else 1), 1)

    def _build_error(self, condition: str) -> OverloadedError:
        return OverloadedError(
            f"the command was not admitted {condition}: "
            f"the node runs {self.running_count} commands of this user and class, "
            f"and {len(self.waiters)} wait"
        )


class CommandGates:
    def __init__(self) -> None:
        # By user and class. A gate exists while it has commands.
        self._gates = defaultdict[str, dict[Hashable, _Gate]](dict)
        self._cpu = _CpuMonitor()

    def shed_stale_commands(self, user: str, process_id: str) -> None:
        for gate in self._gates.get(user, {}).values():
            gate.shed_stale_commands(process_id)

    def _limits_overdue_commands(self, gates: dict[Hashable, _Gate]) -> bool:
        if (overdue_gate := gates.get(_OVERDUE_CLASS)) and overdue_gate.waiters:
            return True
        backlog_count = sum(
            bool(gate.waiters or gate.overdue_running_count) for gate in gates.values()
        )
        return backlog_count >= _MIN_BACKLOGGED_CLASS_COUNT and self._cpu.is_starved()

    @asynccontextmanager
    async def admit_command(
        self,
        user: str,
        command_class: Hashable,
        min_limit: int,
        start_time: float,
        timeout: float,
        process_id: str | None,
        is_cpu_bound: bool = False,
    ) -> AsyncIterator[float]:
        """Yield the seconds that the command waited, or raise OverloadedError within `timeout`.

        On a host without a free core, a class with `is_cpu_bound` starts at the reduced limit.
        """
        arrival_time = time.monotonic()
        deadline = arrival_time + timeout * (1 - _RESERVED_TIMEOUT_FRACTION)
        gates, wait_seconds = self._gates[user], 0.0

        async def enter_gate(key: Hashable, slot: ExitStack) -> _Gate:
            nonlocal wait_seconds
            limit = _MIN_OVERDUE_LIMIT if key is _OVERDUE_CLASS else min_limit
            if key is not _OVERDUE_CLASS and key not in gates and len(gates) >= _MAX_CLASS_COUNT:
                # The classes of an endpoint that has several are tuples, which start with its name.
                key = key[:1] if isinstance(key, tuple) else None
            if key not in gates:
                is_reduced = is_cpu_bound and key is not _OVERDUE_CLASS
                gates[key] = _Gate(limit, self._cpu, is_reduced, gates)
            gate = gates[key]

            def remove_idle_gate() -> None:
                if not gate.running_count and gates.get(key) is gate:
                    del gates[key]

            slot.callback(remove_idle_gate)
            wait_seconds += await gate.enter(
                start_time, max(deadline - time.monotonic(), 0), process_id
            )
            return gate

        def hold_slot(gate: _Gate, slot: ExitStack) -> None:
            admission_time = time.monotonic()
            slot.callback(lambda: gate.leave(time.monotonic() - admission_time))

        with ExitStack() as overdue_slot, ExitStack() as class_slot:
            gate = await enter_gate(command_class, class_slot)
            is_overdue = time.monotonic() - start_time >= _OVERDUE_SECONDS
            if is_overdue and self._limits_overdue_commands(gates):
                # New commands of the class must not wait behind the other classes' backlog.
                gate.release_slot()
                class_slot.close()
                hold_slot(await enter_gate(_OVERDUE_CLASS, overdue_slot), overdue_slot)
                # A long command must not block the other classes.
                timer = asyncio.get_running_loop().call_later(_SLOW_SECONDS, overdue_slot.close)
                overdue_slot.callback(timer.cancel)
                gate = await enter_gate(command_class, class_slot)
            hold_slot(gate, class_slot)
            gate.overdue_running_count += is_overdue
            try:
                yield wait_seconds
            finally:
                gate.overdue_running_count -= is_overdue
