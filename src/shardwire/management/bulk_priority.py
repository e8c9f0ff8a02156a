"""Keeps the worker's bulk threads in the idle scheduling class, unless they would starve there.

A thread at nice 10 keeps its core for a whole time slice, and a command needs dozens of wake-ups.
An idle-class thread is preempted at once. But beside busy processes it gets 0.3% of a core, and it
may hold the worker's GIL. So the control process, which has its own GIL, makes the choice.
journal/command-costs.md has the measurements.
"""

import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from shardwire.cluster.messages import GET_WORKER_USAGE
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
_BUSY_CPU_SECONDS = 0.03
# The share of the cores' time that threads of normal priority must leave unused.
_MIN_SPARE_SHARE = 0.15
_WORKER_TIMEOUT_SECONDS = 10.0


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
            await _govern_worker(report.pid, marker, context.config.poll_interval_scale)
        marker.unlink(missing_ok=True)
        await asyncio.sleep(_INTERVAL_SECONDS)


async def _govern_worker(pid: int, marker: Path, interval_scale: float) -> None:
    """Return or raise OSError once the worker has exited."""
    # This is the ID that clock_getcpuclockid returns.
    clock_id = ~pid << 3 | 2
    ticks, cpu_seconds = _read_ticks(), time.clock_gettime(clock_id)
    is_idle_class, is_busy, has_changed = False, False, True
    while True:
        await asyncio.sleep(
            _BUSY_INTERVAL_SECONDS if is_busy else interval_scale * _INTERVAL_SECONDS
        )
        # This process reaps the worker, so the ID cannot be reused before the next await.
        if os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            return
        previous_ticks, ticks = ticks, _read_ticks()
        has_spare_time = compute_spare_share(previous_ticks, ticks) >= _MIN_SPARE_SHARE
        # The repetition covers a thread that started during the change.
        if has_changed or has_spare_time != is_idle_class:
            set_worker_class(pid, marker, has_spare_time)
        has_changed, is_idle_class = has_spare_time != is_idle_class, has_spare_time
        previous_seconds, cpu_seconds = cpu_seconds, time.clock_gettime(clock_id)
        is_busy = cpu_seconds - previous_seconds > _BUSY_CPU_SECONDS


def set_worker_class(pid: int, marker: Path, is_idle_class: bool) -> None:
    """Set the scheduling class of the running and future bulk threads of process `pid`."""
    if is_idle_class:
        marker.touch()
    else:
        marker.unlink(missing_ok=True)
    for thread_id in list_bulk_threads(pid):
        set_idle_class(thread_id, is_idle_class)


def compute_spare_share(previous_ticks: list[int], ticks: list[int]) -> float:
    """Take two sums of the columns user, nice, system, idle, iowait, irq and softirq."""
    elapsed = [now - previous for previous, now in zip(previous_ticks, ticks, strict=False)]
    return (elapsed[1] + elapsed[3] + elapsed[4]) / sum(elapsed) if sum(elapsed) else 0.0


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
