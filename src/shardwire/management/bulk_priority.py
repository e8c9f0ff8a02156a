"""Moves the worker's bulk threads to the idle scheduling class while commands compete with them.

A thread at nice 10 keeps its core for a whole time slice, and a command needs dozens of wake-ups.
An idle-class thread is preempted at once. But beside busy processes it gets 0.3% of a core, and it
may hold the worker's GIL. So the control process, which has its own GIL, makes the choice.
journal/command-costs.md has the measurements.
"""

import asyncio
import math
import os
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from shardwire.cluster.messages import GET_WORKER_USAGE
from shardwire.config import NodeConfig
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.rpc.endpoint import Empty
from shardwire.threads import (
    get_idle_marker_path,
    list_bulk_threads,
    lower_thread_priority,
    set_idle_class,
)

_INTERVAL_SECONDS = 1.0
# Bounds how long a busy worker can starve.
_BUSY_INTERVAL_SECONDS = 0.25
_BUSY_CPU_SECONDS = 0.02
# The share of the cores' time that threads of normal priority must leave unused.
_MIN_SPARE_SHARE = 0.15
# The kernel spreads idle-class threads badly over free cores, and commands do not wait for those.
_MAX_IDLE_SHARE = 0.5
_MIN_BULK_SHARE = 0.03
# Commands count as frequent if this many samples in the period saw one.
_MIN_ACTIVE_SAMPLE_COUNT = 3
_ACTIVITY_PERIOD_SECONDS = 5.0
_WORKER_TIMEOUT_SECONDS = 10.0


class Sample(NamedTuple):
    time: float
    # The sums of the columns user, nice, system, idle, iowait, irq and softirq of /proc/stat.
    ticks: list[int]
    worker_cpu_seconds: float
    activity_time_ns: int


class ClassPolicy:
    def __init__(self, sample: Sample) -> None:
        self._previous = sample
        self._active_times = deque([-math.inf] * _MIN_ACTIVE_SAMPLE_COUNT, _MIN_ACTIVE_SAMPLE_COUNT)
        self.is_worker_busy = False

    def choose_idle_class(self, sample: Sample) -> bool:
        previous, self._previous = self._previous, sample
        if sample.activity_time_ns != previous.activity_time_ns:
            self._active_times.append(sample.time)
        was_busy = self.is_worker_busy
        cpu_seconds = sample.worker_cpu_seconds - previous.worker_cpu_seconds
        self.is_worker_busy = cpu_seconds > _BUSY_CPU_SECONDS
        ticks = [now - before for before, now in zip(previous.ticks, sample.ticks, strict=False)]
        if sample.time - self._active_times[0] > _ACTIVITY_PERIOD_SECONDS or not sum(ticks):
            return False
        idle_share, nice_share = (ticks[3] + ticks[4]) / sum(ticks), ticks[1] / sum(ticks)
        # Without bulk work the idle class stays, because the next burst may fill the cores.
        is_uncontended = was_busy and self.is_worker_busy and idle_share > _MAX_IDLE_SHARE
        is_uncontended &= nice_share > _MIN_BULK_SHARE
        return idle_share + nice_share >= _MIN_SPARE_SHARE and not is_uncontended


async def govern_bulk_priority(context: ControlContext) -> None:
    marker = get_idle_marker_path(context.config.store_directory)
    marker.unlink(missing_ok=True)
    # The thread exits, so its priority affects no other work.
    with ThreadPoolExecutor(1) as thread:
        if not await asyncio.wrap_future(thread.submit(_may_leave_idle_class)):
            return
    while True:
        with suppress(DataUnavailableError, OSError):
            report = await context.rpc.call_data(
                context.config.address, GET_WORKER_USAGE, Empty(), timeout=_WORKER_TIMEOUT_SECONDS
            )
            await _govern_worker(report.pid, marker, context.config)
        marker.unlink(missing_ok=True)
        await asyncio.sleep(_INTERVAL_SECONDS)


async def _govern_worker(pid: int, marker: Path, config: NodeConfig) -> None:
    """Return or raise OSError once the worker has exited."""
    activity_path = config.get_activity_path()
    policy = ClassPolicy(_take_sample(pid, activity_path))
    is_idle_class, has_changed = False, True
    while True:
        interval = _INTERVAL_SECONDS * config.poll_interval_scale
        if policy.is_worker_busy:
            # The busy nodes of one machine sample at the same instants, and so decide alike.
            interval = _BUSY_INTERVAL_SECONDS
            interval *= 1.5 - (time.monotonic() / interval + 0.5) % 1
        await asyncio.sleep(interval)
        # This process reaps the worker, so the ID cannot be reused before the next await.
        if os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            return
        choice = policy.choose_idle_class(_take_sample(pid, activity_path))
        # The repetition covers a thread that started during the change.
        if has_changed or choice != is_idle_class:
            set_worker_class(pid, marker, choice)
        has_changed, is_idle_class = choice != is_idle_class, choice


def set_worker_class(pid: int, marker: Path, is_idle_class: bool) -> None:
    """Set the scheduling class of the running and future bulk threads of process `pid`."""
    if is_idle_class:
        marker.touch()
    else:
        marker.unlink(missing_ok=True)
    for thread_id in list_bulk_threads(pid):
        set_idle_class(thread_id, is_idle_class)


def _take_sample(pid: int, activity_path: Path) -> Sample:
    activity_time_ns, ticks = 0, []
    with suppress(FileNotFoundError):
        activity_time_ns, ticks = activity_path.stat().st_mtime_ns, _read_ticks()
    # The clock's ID is the one that clock_getcpuclockid returns.
    return Sample(time.monotonic(), ticks, time.clock_gettime(~pid << 3 | 2), activity_time_ns)


def _read_ticks() -> list[int]:
    """Sum the times in /proc/stat over the cores that this process may use."""
    names = {b"cpu%d" % core for core in os.sched_getaffinity(0)}
    lines = Path("/proc/stat").read_bytes().partition(b"\nintr")[0].splitlines()
    cores = [fields[1:8] for fields in map(bytes.split, lines) if fields[0] in names]
    return [sum(map(int, column)) for column in zip(*cores, strict=True)]


def _may_leave_idle_class() -> bool:
    """It needs the same right as returning to a bulk thread's nice value from a higher one."""
    lower_thread_priority()
    niceness = os.nice(0)
    with suppress(OSError):
        return os.nice(1) > niceness and os.nice(-1) == niceness
    return False
