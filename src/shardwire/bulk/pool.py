"""Runs functions in bulk processes, on behalf of the worker's threads and fibers.

- The worker alone owns the store's allocator, index and budget. A caller keeps the blocks that it
  passes open, or allocated, until `run` returns.
- `run` returns only once its function has ended or its process has exited, so no process writes to
  memory that has been reused.
- Every process inherits the store's directory lock and dies with the worker, so the next worker
  waits for it.
- A process that neither answers nor runs is killed. That fails only its own calls.
- Until a process has started, functions run on a thread of the worker. Only a fiber first waits.
"""

import itertools
import logging
import operator
import os
import select
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

from shardwire.bulk.channel import Channel, ChannelClosedError
from shardwire.bulk.cores import bind_to_core
from shardwire.bulk.fork_server import ForkServer
from shardwire.bulk.priority import ProcessPriority, can_leave_idle_class
from shardwire.bulk.process import ProcessSettings
from shardwire.concurrency import fibers
from shardwire.concurrency.thread_pool import IDLE_TIMEOUT_SECONDS
from shardwire.errors import OverloadedError
from shardwire.store import BlockStore
from shardwire.system.processes import is_runnable

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

# Less work than this takes about as long as the call to another process.
MIN_BULK_BYTES = 256 << 10
_PING_SECONDS = 0.25
_MAX_MISSED_PING_COUNT = 3
_IDLE_SECONDS = 60.0
# Without this wait, each stream of a node's first pull would need a thread.
_MAX_START_SECONDS = 0.3
_MAX_ATTEMPT_COUNT = 4
# The free heap that all idle processes together may keep, whatever their number.
_RETAINED_BYTES, _RETAINED_BUDGET_SHARE = 384 << 20, 0.02
# Waiting threads only pass messages, under the GIL. On one core its handoffs need no wakeup of
# another, which may be busy until its next tick. journal/streams.md has the gain by core count.
_WORKER_CORE_INDEX = -1
_MIN_BOUND_CORE_COUNT = 6


class RunFunction(Protocol):
    """Either BulkPool.run_repeatable or operator.call."""

    def __call__(self, function: Callable[..., Result], /, *arguments: Any) -> Result: ...


class BulkProcessError(ConnectionAbortedError):
    """The process exited before the function returned, so a socket that it had is unusable."""


@dataclass(eq=False)
class _Process:
    control: socket.socket
    index: int
    # Set by its first message.
    pid: int | None = None
    priority: ProcessPriority | None = None
    is_killed: bool = False
    exited: fibers.Event = field(default_factory=fibers.Event)
    call_count: int = 0
    # The calls that only compute. The others are streams, which also wait.
    task_count: int = 0
    start_time: float = field(default_factory=time.monotonic)
    last_call_time: float = field(default_factory=time.monotonic)
    idle_channels: list[Channel] = field(default_factory=list)
    # None unless a ping is unanswered.
    missed_ping_count: int | None = None


class BulkPool:
    def __init__(self, fork_server: ForkServer, store: BlockStore, max_process_count: int) -> None:
        self._fork_server = fork_server
        self._store = store
        self._max_process_count = max_process_count
        self._bound_core_count = max_process_count * (max_process_count >= _MIN_BOUND_CORE_COUNT)
        self._core_indices = itertools.count()
        store.set_commit_context(self._bind_to_next_core)
        self._lock = fibers.Condition()
        # By the descriptor of the control socket, in the order of their start.
        self._processes: dict[int, _Process] = {}
        self._selector = select.epoll()
        self._has_monitor = self._is_suspended = False

    def run(
        self,
        function: Callable[..., Result],
        *arguments: Any,
        is_link_bound: bool = False,
        is_task: bool = False,
    ) -> Result:
        """Return the result of a module's function. See bulk/channel.py for its arguments.

        Calls that are `is_link_bound` all go to one process, whose budget bounds the link's queue.
        A call that `is_task` needs a whole core, so it avoids the processes of other such calls.

        Raises:
            BulkProcessError: The function may have run in part.
        """
        if (process := self._acquire_process(is_link_bound, is_task)) is None:
            return fibers.run_blocking(function, *arguments)
        channel = None
        try:
            if (channel := self._acquire_channel(process)) is None:
                return fibers.run_blocking(function, *arguments)
            binding = bind_to_core(_WORKER_CORE_INDEX, self._bound_core_count)
            with nullcontext() if fibers.is_fiber() else binding:
                result: Result = channel.call_function(function, *arguments)
            return result
        except ChannelClosedError as error:
            self._kill_process(process)
            process.exited.wait()
            raise BulkProcessError(f"bulk process {process.pid} has exited: {error}") from None
        finally:
            self._release_process(process, channel, is_task)

    def run_repeatable(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Like `run`, for a function that another process can repeat after a partial run."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                return self.run(function, *arguments, is_task=True)
            except BulkProcessError as error:
                cause = error
        raise OverloadedError(f"a task has failed {_MAX_ATTEMPT_COUNT} times: {cause}")

    def start_processes(self, count: int) -> None:
        """Have this many soon. A long call keeps its process, so they should not start late."""
        with self._lock:
            for _ in range(min(count, self._max_process_count) - len(self._processes)):
                self._start_process()

    def select_for(self, byte_count: int) -> "BulkPool | None":
        """Return the pool, unless work on `byte_count` bytes costs less than a call."""
        return self if byte_count >= MIN_BULK_BYTES else None

    def select_runner(self, byte_count: int) -> RunFunction:
        """Like `select_for`, for a repeatable function."""
        return self.run_repeatable if self.select_for(byte_count) else operator.call

    @contextmanager
    def suspend_processes(self) -> Iterator[None]:
        """End all processes, so that the segment can move to another file."""
        with self._lock:
            self._is_suspended, processes = True, list(self._processes.values())
        try:
            for process in processes:
                self._kill_process(process)
            for process in processes:
                # One that has no ID yet has had no call, and is killed when it reports.
                if process.pid is not None:
                    process.exited.wait()
            yield
        finally:
            self._is_suspended = False

    def _bind_to_next_core(self) -> AbstractContextManager[None]:
        """Zeroing fresh pages needs no GIL, so it must not stay on the waiting threads' core."""
        return bind_to_core(next(self._core_indices), self._bound_core_count)

    def _acquire_process(self, is_link_bound: bool, is_task: bool) -> _Process | None:
        with self._lock:
            processes = self._processes.values()
            # A slow link has few streams. A late reader would overestimate its rate.
            if fibers.is_fiber() and not is_link_bound:
                self._wait_for_process()
            ready = [each for each in processes if each.pid is not None and not each.is_killed]
            process = min(
                ready[:1] if is_link_bound else ready,
                key=lambda each: (each.task_count * is_task, each.call_count),
                default=None,
            )
            needs_process = process is None or (process.call_count and not is_link_bound)
            max_count = 1 if is_link_bound else self._max_process_count
            if needs_process and len(processes) < max_count:
                self._start_process()
            if process is not None:
                process.call_count += 1
                process.task_count += is_task
            return process

    def _wait_for_process(self) -> None:
        """The caller holds the lock."""
        if not self._processes:
            self._start_process()
        while (processes := self._processes.values()) and all(p.pid is None for p in processes):
            start_time = min(each.start_time for each in processes)
            if (timeout := start_time + _MAX_START_SECONDS - time.monotonic()) <= 0:
                return
            self._lock.wait(timeout)

    def _acquire_channel(self, process: _Process) -> Channel | None:
        with self._lock:
            if process.idle_channels:
                return process.idle_channels.pop()
        with suppress(OSError):
            own_end, other_end = socket.socketpair()
            channel = Channel(own_end, self._store.mapping)
            with other_end, self._lock:
                socket.send_fds(process.control, [b"c"], [other_end.fileno()])
            # This fails if the process cannot start a thread, or has just exited.
            with suppress(ChannelClosedError):
                channel.call_function(int)
                return channel
            own_end.close()
        return None

    def _release_process(self, process: _Process, channel: Channel | None, is_task: bool) -> None:
        with self._lock:
            process.call_count -= 1
            process.task_count -= is_task
            process.last_call_time = time.monotonic()
            if channel is not None and process.is_killed:
                channel.stream.close()
            elif channel is not None:
                process.idle_channels.append(channel)

    def _start_process(self) -> None:
        """The caller holds the lock."""
        descriptors = None if self._is_suspended else self._store.list_shared_descriptors()
        if descriptors is None:
            return
        used_indices = {each.index for each in self._processes.values()}
        index = min(set(range(len(used_indices) + 1)) - used_indices)
        count, budget_bytes = self._max_process_count, self._store.get_usage().budget_bytes
        retained_bytes = int(_RETAINED_BYTES + _RETAINED_BUDGET_SHARE * budget_bytes) // count
        settings = ProcessSettings(len(self._store.memory), index, count, retained_bytes)
        try:
            if not self._has_monitor:
                threading.Thread(target=self._monitor_processes, name="bulk", daemon=True).start()
                self._has_monitor = True
            control, other_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with other_end:
                self._fork_server.start_process(other_end, descriptors, settings)
        except BrokenPipeError:
            # Only a process without threads can fork another.
            logger.error("the worker exits, because its fork server has")
            os._exit(1)
        except (OSError, RuntimeError) as error:
            logger.debug("cannot start a bulk process: %s", error)
            return
        control.setblocking(False)
        self._processes[control.fileno()] = _Process(control, index)
        self._selector.register(control, select.EPOLLIN)

    def _kill_process(self, process: _Process) -> None:
        with self._lock:
            self._send_kill(process)

    def _send_kill(self, process: _Process) -> None:
        """The caller holds the lock, so the process has not been reaped."""
        process.is_killed = True
        if process.pid is not None and not process.exited.is_set():
            with suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)

    def _monitor_processes(self) -> None:
        ping_time = time.monotonic() + _PING_SECONDS
        while True:
            for descriptor, _ in self._selector.poll(max(0.0, ping_time - time.monotonic())):
                self._receive_message(self._processes[descriptor])
            if (now := time.monotonic()) < ping_time:
                continue
            ping_time = now + _PING_SECONDS
            with self._lock:
                if not (processes := list(self._processes.values())):
                    self._has_monitor = False
                    return
            # Idle processes are pinged too, so that a repeated task meets no other stopped one.
            is_active = any(
                each.call_count or now - each.last_call_time < _PING_SECONDS for each in processes
            )
            for process in processes:
                self._check_process(process, now, is_active)

    def _receive_message(self, process: _Process) -> None:
        message = b""
        with suppress(ConnectionError):
            message = process.control.recv(32)
        with self._lock:
            if process.pid is None:
                self._lock.notify_all()
            if message:
                process.pid, process.missed_ping_count = int(message), None
                if process.is_killed:
                    self._send_kill(process)
                return
            # A thread closes its process's descriptors only after it has left its memory.
            if not process.is_killed and process.pid is not None:
                logger.warning("bulk process %d has exited", process.pid)
            self._send_kill(process)
            process.exited.set()
            del self._processes[process.control.fileno()]
            for stream in (process.control, *(each.stream for each in process.idle_channels)):
                stream.close()
            process.idle_channels.clear()
        if process.pid is not None:
            self._fork_server.reap_process(process.pid)

    def _check_process(self, process: _Process, now: float, is_pool_active: bool) -> None:
        """Counting pings, unlike a timeout, omits a pause of the whole node."""
        if process.pid is None:
            return
        if can_leave_idle_class():
            process.priority = process.priority or ProcessPriority(process.pid)
            process.priority.update_class(now, is_pool_active and not process.is_killed)
        if (count := process.missed_ping_count) is not None:
            process.missed_ping_count = 0 if is_runnable(process.pid) else count + 1
            if process.missed_ping_count == _MAX_MISSED_PING_COUNT:
                logger.warning("killing bulk process %d, which is stopped or hung", process.pid)
                self._kill_process(process)
            return
        with self._lock, suppress(OSError):
            idle_seconds = 0.0 if process.call_count else now - process.last_call_time
            # Each channel holds a thread of the process.
            while idle_seconds > IDLE_TIMEOUT_SECONDS and len(process.idle_channels) > 1:
                process.idle_channels.pop().stream.close()
            if idle_seconds > _IDLE_SECONDS:
                self._send_kill(process)
            elif is_pool_active:
                process.missed_ping_count = 0
                process.control.send(b"p")
