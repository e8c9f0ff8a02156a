"""Runs the state machine: executes its commands, and reports their results and its timers."""

import asyncio
import logging
import math
import time
from contextlib import suppress

from shardwire.cluster.members import Member
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.transfer.coordinator import events, reporting
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.coordinator.state import apply_event, create_state
from shardwire.transfer.messages import Milestone, TransferStatus
from shardwire.transfer.records import Checkpoint, TransferRecord
from shardwire.transfer.source_client import SourceClient

logger = logging.getLogger(__name__)

_CLEAN_UP_WAIT_SECONDS = 0.5


class Coordinator:
    """Coordinates one attempt under one epoch."""

    def __init__(
        self,
        context: ControlContext,
        source: SourceClient,
        record: TransferRecord,
        checkpoint: Checkpoint,
    ) -> None:
        self._membership = membership = context.membership
        self._state = create_state(
            record, checkpoint, self._get_members(), membership.revision, time.monotonic()
        )
        self._events = asyncio.Queue[events.Event]()
        self._executor = Executor(context, source, record, self._events.put_nowait)
        self._tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._record_changed = asyncio.Event()
        self._has_ended = False

    @property
    def record(self) -> TransferRecord:
        return self._state.record

    @property
    def rejection(self) -> Exception | None:
        return self._state.failure if self._state.is_rejected else None

    def get_status(self) -> TransferStatus:
        return reporting.get_status(self._state.start_transition(time.monotonic()))

    async def wait_for_milestone(self, milestone: Milestone, timeout: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not (self.record.status.has_reached(milestone) or self._has_ended):
                    await self._record_changed.wait()
                # Callers expect the memory and the pin to be free once they hear the outcome.
                if self.record.status.state != "committed" or milestone == "replicated":
                    async with asyncio.timeout(_CLEAN_UP_WAIT_SECONDS):
                        while not (self.record.is_running or self._has_ended):
                            await self._record_changed.wait()

    async def run(self) -> None:
        """Return when nothing is owed any more, or another epoch has taken over."""
        try:
            self._apply_event(events.TimerExpired())
            while not self._state.has_ended:
                event = await self._events.get()
                if (revision := self._membership.revision) != self._state.members_revision:
                    self._apply_event(events.MembersChanged(self._get_members(), revision))
                self._apply_event(event)
        finally:
            self._has_ended = True
            self._notify_waiters()
            self._set_timer(math.inf)
            for task in self._tasks:
                task.cancel()

    def _apply_event(self, event: events.Event) -> None:
        previous = self._state
        self._state, commands = apply_event(previous, event, time.monotonic())
        for command in commands:
            task = asyncio.create_task(self._execute_command(command))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        if self._state.wake_time != previous.wake_time or isinstance(event, events.TimerExpired):
            self._set_timer(self._state.wake_time)
        if self.record.revision != previous.record.revision:
            self._log_change(previous.record.status, self.record.status)
            self._notify_waiters()

    async def _execute_command(self, command: events.Command) -> None:
        try:
            result = await self._executor.execute_command(command)
        except Exception as error:
            if not isinstance(error, ShardwireError):
                extra = {"transfer_id": self.record.status.id}
                logger.error("%s failed", type(command).__name__, exc_info=error, extra=extra)
            self._events.put_nowait(events.Failed(command, error))
        else:
            self._events.put_nowait(events.Succeeded(command, result))

    def _set_timer(self, wake_time: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if wake_time < math.inf:
            self._timer = asyncio.get_running_loop().call_later(
                wake_time - time.monotonic(), self._events.put_nowait, events.TimerExpired()
            )

    def _get_members(self) -> dict[int, Member]:
        return {member.node: member for member in self._membership.list_members()}

    def _notify_waiters(self) -> None:
        self._record_changed.set()
        self._record_changed.clear()

    def _log_change(self, previous: TransferStatus, status: TransferStatus) -> None:
        if (status.state, status.error) != (previous.state, previous.error):
            logger.log(
                logging.WARNING if status.error else logging.INFO,
                "attempt %d is %s%s",
                status.attempt,
                status.state,
                f": {status.error}" if status.error else "",
                extra={"transfer_id": status.id},
            )
