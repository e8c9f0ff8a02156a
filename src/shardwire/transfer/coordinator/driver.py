"""Runs the state machine: executes its commands, and reports their results and its timers."""

import asyncio
import logging
import math
import time
from contextlib import suppress

from msgspec.structs import replace

from shardwire.cluster.members import Member
from shardwire.cluster.placement import resolve_write_members
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.rpc.command_queue import Shape, Turn, get_statement_shape
from shardwire.transfer.coordinator import events, pinning, reporting
from shardwire.transfer.coordinator.attempt import get_queued_write_seconds
from shardwire.transfer.coordinator.call_budget import get_call_budget
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.coordinator.state import apply_events, create_state
from shardwire.transfer.messages import Milestone, SliceSpec, Snapshot, TransferStatus
from shardwire.transfer.records import Checkpoint, TransferRecord
from shardwire.transfer.source_client import SourceClient

logger = logging.getLogger(__name__)

_CLEAN_UP_WAIT_SECONDS = 0.5
_MAX_UNBATCHED_SECONDS = 0.01
# A batch's duration includes any pause of the node.
_MAX_BATCH_DELAY_SECONDS = 1.0
# A queued pull takes a longer pin and renews it later, so that the renewal rate grows with the
# logarithm of the queue's length.
_PIN_SECONDS_PER_POSITION = 0.05
_SOURCE_COMMANDS = (events.PinSnapshot, events.ReleasePin, events.CountSlice, events.SizeStripes)


def get_pull_shape(source: SourceClient, spec: SliceSpec) -> Shape:
    return ("pull", source), spec.source_array, get_statement_shape(spec.where or "")


def _is_receiver_report(event: events.Event) -> bool:
    return isinstance(event, events.Succeeded | events.Failed) and isinstance(
        event.command, events.PollReceiver
    )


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
        self._replicas = record.replicas
        view = self._get_members(), membership.revision
        self._state = create_state(
            record, checkpoint, *view, time.monotonic(), context.config.min_shard_bytes
        )
        self._events = asyncio.Queue[events.Event]()
        self._executor = Executor(context, source, record, self._events.put_nowait)
        self._tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._record_changed = asyncio.Event()
        self._has_ended = False
        self._source = source
        self._queue = context.server.queue
        self._budget = get_call_budget(source)
        self._shape = get_pull_shape(source, record.status.request)
        self._turn: Turn | None = None
        self._start_time = time.monotonic()
        # What the latest renewal added to the pin's time to live, if the source confirmed it.
        self._pin_extension_seconds = 0.0
        # Until this time, a pin in the source's queue needs no renewal.
        self._queued_renewal_time = -math.inf
        self._is_renewal_waiting = False

    @property
    def record(self) -> TransferRecord:
        return self._state.stored_record

    @property
    def rejection(self) -> Exception | None:
        return self._state.failure if self._state.is_rejected else None

    def get_status(self) -> TransferStatus:
        attempt = self._state.start_transition(time.monotonic())
        if self._turn is not None and not self._turn.done():
            # Commands that wait for the turn have sent no request. Other pulls detect an outage.
            outage_seconds = self._source.get_outage_seconds()
            attempt.pending = {events.PIN_KEY: attempt.now - outage_seconds}
            if pinning.is_source_usable(attempt):
                attempt.record_activity(outage_seconds)
        return reporting.get_status(attempt)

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
            self._apply_events([events.TimerExpired()])
            while not self._state.has_ended:
                was_queued = self._turn is not None and not self._turn.done()
                batch = [await self._events.get()]
                batch += [self._events.get_nowait() for _ in range(self._events.qsize())]
                was_queued |= self._is_renewal_waiting
                if was_queued and pinning.is_source_usable(self._state):
                    # Waiting for other pulls is not a stall, for as long as the source answers.
                    batch.insert(0, events.Scanned(self._source.get_outage_seconds()))
                if (revision := self._membership.revision) != self._state.members_revision:
                    batch.insert(0, events.MembersChanged(self._get_members(), revision))
                pause_seconds = self._budget.get_poll_pause_seconds()
                if pause_seconds != self._state.timers.poll_pause_seconds:
                    batch.insert(0, events.LoadChanged(pause_seconds))
                start_seconds, start_time = time.thread_time(), time.monotonic()
                self._apply_events(batch)
                if time.thread_time() - start_seconds > _MAX_UNBATCHED_SECONDS:
                    # The next batch grows, so a large plan takes at most half of the event loop.
                    # On busy cores, it has blocked the loop for longer than its CPU time.
                    seconds = time.monotonic() - start_time
                    await asyncio.sleep(min(seconds, _MAX_BATCH_DELAY_SECONDS))
        finally:
            self._has_ended = True
            self._budget.streaming_pulls.discard(self)
            self._notify_waiters()
            self._set_timer(math.inf)
            for task in self._tasks:
                task.cancel()
            if self._turn is not None:
                self._queue.release_turn(self._turn)

    def _apply_events(self, batch: list[events.Event]) -> None:
        previous = self._state
        self._state, commands = apply_events(previous, batch, time.monotonic())
        self._update_turn(batch)
        if self.record.status.state == "streaming":
            self._budget.streaming_pulls.add(self)
        else:
            self._budget.streaming_pulls.discard(self)
        # The client's reply precedes the commands, which can be one for each node.
        if self.record.revision != previous.record.revision:
            self._log_change(previous.stored_record.status, self.record.status)
            self._notify_waiters()
        for command in commands:
            task = asyncio.create_task(self._execute_command(command))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        if self._state.wake_time != previous.wake_time or events.TimerExpired() in batch:
            self._set_timer(self._state.wake_time)

    def _update_turn(self, batch: list[events.Event]) -> None:
        """A pull counts in the node's queue from its first count until a receiver reports.

        A small pull has its rows by then. A long one runs in the bulk processes from there on.
        """
        record, start_time = self.record, self._start_time
        if self._turn is None and not record.parts and events.COUNT_KEY in self._state.pending:
            self._turn = self._queue.request_turn(
                record.status.owner, self._shape, start_time, start_time
            )
            self._turn.add_done_callback(lambda _: self._events.put_nowait(events.TimerExpired()))
        elif self._turn is not None and (
            record.status.state in ("committed", "failed", "cancelled")
            or any(map(_is_receiver_report, batch))
        ):
            self._queue.release_turn(self._turn)

    async def _execute_in_turn(self, command: events.Command) -> object:
        """Until the pull's turn, only execute commands on the record and the pin."""
        if isinstance(command, events.PinSnapshot) and command.request.phase == "queued":
            return await self._request_admission(command)
        turn = self._turn
        if turn is None or turn.done() or command.key == events.RECORD_KEY:
            return await self._executor.execute_command(command)
        if not isinstance(command, events.PinSnapshot):
            await asyncio.wait([turn])
            return await self._executor.execute_command(command)
        await asyncio.wait([turn], timeout=self._pin_extension_seconds)
        self._pin_extension_seconds = 0.0
        position = 0 if turn.done() else len(turn.flow.waiters)
        seconds = min(position * _PIN_SECONDS_PER_POSITION, self.record.stall_timeout / 2)
        request = replace(command.request, ttl=command.request.ttl + seconds)
        snapshot = await self._executor.execute_command(replace(command, request=request))
        self._pin_extension_seconds = self._source.limit_renewal_interval(seconds)
        return snapshot

    async def _request_admission(self, command: events.PinSnapshot) -> object:
        """Only read the position of a queued pin, until its turn or its renewal is due."""
        pin = self._state.pin
        if pin.snapshot is None or not pin.queue_position:
            return await self._renew_queued_pin(command)
        if time.monotonic() < self._queued_renewal_time and (
            position := await self._source.fetch_queue_position(command.request.pin_key)
        ):
            return Snapshot(version_id=pin.snapshot.version_id, queue_position=position)
        self._is_renewal_waiting = True
        async with self._budget.queued_renewals:
            self._is_renewal_waiting = False
            if not self.record.is_running:
                # The pull ended during the wait, and must not take its pin again.
                return pin.snapshot
            return await self._renew_queued_pin(command)

    async def _renew_queued_pin(self, command: events.PinSnapshot) -> object:
        pin, start_time = self._state.pin, time.monotonic()
        seconds = get_queued_write_seconds(pin.queue_position or self._source.queue_length)
        request = replace(command.request, ttl=command.request.ttl + seconds)
        # A call that fails may still have shortened the time to live.
        self._queued_renewal_time = -math.inf
        snapshot = await self._executor.execute_command(replace(command, request=request))
        self._queued_renewal_time = start_time + self._source.limit_renewal_interval(seconds)
        return snapshot

    async def _execute_command(self, command: events.Command) -> None:
        try:
            if isinstance(command, _SOURCE_COMMANDS) and command.key in self._state.backoffs:
                await self._budget.wait_for_retry()
                if not (self.record.is_running or isinstance(command, events.ReleasePin)):
                    # The pull ended during the wait, and must not take its pin again.
                    return
            if command.key == events.PIN_KEY and self.record.status.state in ("queued", "counting"):
                await self._executor.check_revocation()
            result = await self._execute_in_turn(command)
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
        return {
            m.node: m
            for m in resolve_write_members(self._membership.list_members(), self._replicas)
        }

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
