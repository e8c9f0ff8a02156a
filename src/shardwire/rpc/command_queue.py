"""A node's one admission queue, for queries, changes and the start of pulls.

A flow is the commands of one user that have one shape. A running command weighs what the flow's
recent commands have measured in CPU time. The node's capacity is divided equally among the users
that have commands, and each user's part among their flows.

1. A command starts if its flow is below its share, so it waits for no long command of another flow.
   Capacity that is left goes to the flow that uses the least of its share.
2. Overdue commands are late in any order. Together they get only the part of the capacity for which
   the host has cores, so that a backlog in many flows leaves time for new commands.
3. A command that cannot start before its deadline is refused, and has had no effect. One that times
   out after sharing a full node for most of its time gets the same error.

An overload therefore lengthens a queue of commands that have cost nothing yet.
journal/command-queue.md has the measurements.
"""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable, Hashable, Iterator, MutableMapping
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from cachetools import LRUCache, TTLCache

from shardwire import limits
from shardwire.errors import OverloadedError, StatementTimeoutError
from shardwire.rpc.backlog import STALE_SECONDS, Backlog

# A kind of command, such as an endpoint's name, and then whatever decides its cost.
Shape = tuple[Hashable, ...]

# The node's capacity: running commands that keep its cores busy for this long.
_CAPACITY_SECONDS = 0.1
# As fractions of the capacity. Every command costs the interpreter some time, and a long one needs
# no more than a turn in the worker's scheduler.
MIN_WEIGHT, MAX_WEIGHT = 1 / 64, 1 / 8
# What the calls of a scan cost outside its measured tasks. Appends share their calls.
_SCAN_SETUP_SECONDS = 0.003
# A user's further shapes form one flow for each kind, which bounds the commands of rule 1.
MAX_SHAPE_COUNT = 32
_RETAINED_COST_COUNT = _MAX_SHEDDER_COUNT = 4096
# The promised latency of a small command, counted from its start in the client.
_OVERDUE_SECONDS = 2.0
# Rule 2 omits a command once it could have used this much CPU time: it is long, or blocked.
_MAX_OVERDUE_TURN_SECONDS = 1.0
# A command is refused while it has this fraction of its timeout left.
_RESERVED_TIMEOUT_FRACTION = 0.1
_CORE_SHARE_INTERVAL_SECONDS = 0.5
_LITERALS = re.compile(r"(?:'[^']*'|\b\d[\d.]*|[\s,-])+")
_MAX_SHAPE_LENGTH = 2000


def get_statement_shape(sql: str) -> str:
    """Statements that differ only in their literals usually have similar costs."""
    return _LITERALS.sub(" ", sql[:_MAX_SHAPE_LENGTH])


class _CoreShare:
    """The fraction of its runnable time for which this thread has had a core."""

    def __init__(self) -> None:
        self._sample = (0.0, 0, 0)
        self._share = 1.0

    def measure_share(self) -> float:
        now, (sample_time, run_time, wait_time) = time.monotonic(), self._sample
        if now - sample_time > _CORE_SHARE_INTERVAL_SECONDS:
            with suppress(OSError), open("/proc/thread-self/schedstat") as file:
                total_run_time, total_wait_time, _ = map(int, file.read().split())
                run_time = total_run_time - run_time + 1
                self._share = run_time / (run_time + total_wait_time - wait_time)
                self._sample = now, total_run_time, total_wait_time
        return self._share


@dataclass(eq=False)
class _Flow:
    user: str
    shape: Shape
    weight: float
    running_count: int = 0
    waiters: Backlog["Turn"] = field(default_factory=Backlog)


class Turn(asyncio.Future[None]):
    """A command's entry in the queue. It is done once the command may start."""

    flow: _Flow
    start_time: float
    process_id: str | None = None
    is_running = False
    wait_seconds = 0.0
    # The command sets this to the CPU time for each core of its busiest node.
    core_seconds: float | None = None


class CommandQueue:
    def __init__(self) -> None:
        # Called with a command's kind and the seconds until it started, was refused or left.
        self.observers: list[Callable[[str, float], None]] = []
        # By user and shape. A flow exists while it has commands.
        self._flows: dict[str, dict[Shape, _Flow]] = {}
        self._waiting_flows: dict[_Flow, None] = {}
        self._load = 0.0
        # The total time for which the load was at the capacity, and when that was last updated.
        self._saturated_seconds = self._load_time = 0.0
        self._overdue_weights: dict[Turn, float] = {}
        # The recent Turn.core_seconds, by the hash of a user and shape.
        self._costs: MutableMapping[int, float] = LRUCache(_RETAINED_COST_COUNT)
        self._core_share = _CoreShare()
        # The users and processes that have recently asked to shed their commands.
        self._shedders: MutableMapping[tuple[str, str | None], None] = TTLCache(
            _MAX_SHEDDER_COUNT, STALE_SECONDS
        )

    @asynccontextmanager
    async def admit_command(
        self, user: str, shape: Shape, start_time: float, timeout: float, process_id: str | None
    ) -> AsyncIterator[Turn]:
        """Yield once the command may run, or raise OverloadedError within `timeout`."""
        arrival_time, timeout = time.monotonic(), timeout * (1 - _RESERVED_TIMEOUT_FRACTION)
        turn = self.request_turn(user, shape, start_time, arrival_time + timeout)
        turn.process_id = process_id
        saturated_seconds = self._update_saturated_seconds()
        try:
            if len(turn.flow.waiters) > limits.MAX_QUEUED_COMMANDS:
                _refuse_turn(turn.flow.waiters.get_oldest(), "before its queue was full")
            if not turn.done():
                await asyncio.wait([turn], timeout=max(timeout, 0))
                turn.wait_seconds = time.monotonic() - arrival_time
            if not turn.done():
                _refuse_turn(turn, f"within {timeout:.3g} s")
            turn.result()
            yield turn
        except (StatementTimeoutError, asyncio.CancelledError) as error:
            # No worker reports the cost of a command that is stopped.
            turn.core_seconds = _CAPACITY_SECONDS * MAX_WEIGHT
            saturated_seconds = self._update_saturated_seconds() - saturated_seconds
            is_slowed = 2 * saturated_seconds > time.monotonic() - arrival_time
            if is_slowed and isinstance(error, StatementTimeoutError):
                raise OverloadedError(
                    f"{error}, while other commands filled the node for {saturated_seconds:.3g} s"
                ) from None
            raise
        finally:
            self.release_turn(turn)

    def request_turn(self, user: str, shape: Shape, start_time: float, deadline: float) -> Turn:
        """The caller must call `release_turn`, whether the command has started or not."""
        turn = self._create_turn(user, shape)
        turn.start_time = start_time
        turn.add_done_callback(partial(self._report_wait, time.monotonic()))
        turn.flow.waiters.add(turn, start_time, deadline)
        self._waiting_flows[turn.flow] = None
        self._start_commands()
        return turn

    @contextmanager
    def charge_flow(self, user: str, shape: Shape, start_time: float) -> Iterator[None]:
        """Charge the flow for work that must not wait. Its waiting commands then follow that.

        Work that has waited in its client stands for the backlog there, and fills the flow's share.
        """
        self._start_turn(turn := self._create_turn(user, shape))
        turns, has_backlog = [turn], time.monotonic() - start_time > _CAPACITY_SECONDS
        while has_backlog and len(turns) * turn.flow.weight < 1:
            turns.append(self._create_turn(user, shape))
            self._start_turn(turns[-1])
        try:
            yield
        finally:
            for turn in turns:
                self.release_turn(turn)

    def release_turn(self, turn: Turn) -> None:
        """Further calls have no effect."""
        flow = turn.flow
        if turn.cancel():
            flow.waiters.remove(turn)
        if turn.is_running:
            turn.is_running = False
            self._update_saturated_seconds()
            self._load -= flow.running_count * flow.weight
            flow.running_count -= 1
            if (seconds := turn.core_seconds) is not None:
                key = hash((flow.user, flow.shape))
                seconds = min(seconds + _SCAN_SETUP_SECONDS * bool(seconds), _CAPACITY_SECONDS)
                self._costs[key] = (self._costs.get(key, seconds) + seconds) / 2
                flow.weight = self._compute_weight(flow.user, flow.shape)
            self._load += flow.running_count * flow.weight
        if not flow.waiters:
            self._waiting_flows.pop(flow, None)
            flows = self._flows.get(flow.user, {})
            if not flow.running_count and flows.get(flow.shape) is flow:
                del flows[flow.shape]
                if not flows:
                    del self._flows[flow.user]
        self._end_overdue_turn(turn)

    def shed_stale_commands(self, user: str, process_id: str) -> None:
        self._shedders[user, process_id] = None
        for flow in self._flows.get(user, {}).values():
            for turn in flow.waiters.list_stale(time.monotonic()):
                if turn.process_id == process_id:
                    _refuse_turn(turn, "before it was shed")

    def _update_saturated_seconds(self) -> float:
        """Call this before the load changes."""
        now = time.monotonic()
        self._saturated_seconds += (now - self._load_time) * (self._load >= 1)
        self._load_time = now
        return self._saturated_seconds

    def _is_shed(self, turn: Turn) -> bool:
        return (turn.flow.user, turn.process_id) in self._shedders

    def _report_wait(self, arrival_time: float, turn: Turn) -> None:
        # A pull's kind also names its source.
        kind = turn.flow.shape[0]
        for observe in self.observers:
            observe(
                str(kind[0] if isinstance(kind, tuple) else kind), time.monotonic() - arrival_time
            )

    def _create_turn(self, user: str, shape: Shape) -> Turn:
        flows = self._flows.setdefault(user, {})
        if shape not in flows and len(flows) >= MAX_SHAPE_COUNT:
            shape = shape[:1]
        if shape not in flows:
            flows[shape] = _Flow(user, shape, self._compute_weight(user, shape))
        turn = Turn()
        turn.flow = flows[shape]
        return turn

    def _start_turn(self, turn: Turn) -> None:
        self._update_saturated_seconds()
        turn.is_running = True
        turn.set_result(None)
        turn.flow.running_count += 1
        self._load += turn.flow.weight

    def _compute_weight(self, user: str, shape: Shape) -> float:
        """An unknown cost counts as high. A power of two keeps the sum of the weights exact."""
        seconds = self._costs.get(hash((user, shape)), _CAPACITY_SECONDS)
        fraction, weight = (
            seconds / self._core_share.measure_share() / _CAPACITY_SECONDS,
            MIN_WEIGHT,
        )
        while weight < min(fraction, MAX_WEIGHT):
            weight *= 2
        return weight

    def _get_used_share(self, flow: _Flow) -> float:
        return flow.running_count * flow.weight * len(self._flows) * len(self._flows[flow.user])

    def _start_commands(self) -> None:
        now = time.monotonic()
        while self._waiting_flows:
            overdue_time = now - _OVERDUE_SECONDS
            core_share = self._core_share.measure_share()
            may_be_overdue = sum(self._overdue_weights.values()) < core_share
            flows = (
                flow
                for flow in self._waiting_flows
                if flow.waiters
                and (may_be_overdue or flow.waiters.get_newest().start_time > overdue_time)
            )
            flow = min(flows, key=self._get_used_share, default=None)
            if flow is None or (self._get_used_share(flow) >= 1 and self._load >= 1):
                return
            waiters = flow.waiters
            if may_be_overdue:
                turn = waiters.pop_next(now, self._is_shed)
            else:
                turn = waiters.remove(waiters.get_newest())
            self._start_turn(turn)
            if turn.start_time <= overdue_time:
                self._overdue_weights[turn] = flow.weight
                seconds = _MAX_OVERDUE_TURN_SECONDS / max(core_share, MAX_WEIGHT)
                turn.get_loop().call_later(seconds, self._end_overdue_turn, turn)
            # Flows with equal shares take turns.
            del self._waiting_flows[flow]
            if waiters:
                self._waiting_flows[flow] = None

    def _end_overdue_turn(self, turn: Turn) -> None:
        self._overdue_weights.pop(turn, None)
        self._start_commands()


def _refuse_turn(turn: Turn, condition: str) -> None:
    flow = turn.flow
    flow.waiters.remove(turn).set_exception(
        OverloadedError(
            f"the command was not admitted {condition}: the node runs {flow.running_count} "
            f"commands of this user and shape, and {len(flow.waiters)} wait"
        )
    )
