"""Detects a worker that is runnable but gets almost no CPU time, unlike its control process."""

import os
import time
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

# A worker is starved from this many starved samples in the window, until the window has none.
_MIN_SAMPLE_COUNT = 4
_WINDOW_SECONDS = 5.0
_MAX_WORKER_RUN_FRACTION = 0.02
# If the control process waits for a core too, the whole host is busy, and its peers may be as well.
_MAX_CONTROL_WAIT_FRACTION = 0.1
# Indices in /proc/PID/stat, after the command name.
_STATE_INDEX, _NICENESS_INDEX = 0, 16


class CpuSample(NamedTuple):
    time: float
    worker_run_seconds: float
    control_wait_seconds: float
    # Bulk threads are left out, because their low priority makes them wait on any busy host.
    has_runnable_thread: bool


def read_cpu_sample(worker_pid: int, *, reads_threads: bool) -> CpuSample:
    now = time.monotonic()
    try:
        # The clock ID that clock_getcpuclockid(3) returns. Python does not wrap that function.
        run_seconds = time.clock_gettime(~worker_pid << 3 | 2)
        wait_seconds = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
        niceness = os.getpriority(os.PRIO_PROCESS, worker_pid)
    except OSError:
        return CpuSample(now, 0.0, 0.0, False)
    has_runnable_thread = reads_threads and any(
        state == b"R" and thread_niceness <= niceness
        for state, thread_niceness in list_thread_states(worker_pid)
    )
    return CpuSample(now, run_seconds, wait_seconds, has_runnable_thread)


def list_thread_states(pid: int) -> list[tuple[bytes, int]]:
    """Return the scheduler state and the niceness of each thread."""
    states = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(OSError, IndexError):
            fields = path.read_bytes().rpartition(b") ")[2].split()
            states.append((fields[_STATE_INDEX], int(fields[_NICENESS_INDEX])))
    return states


class StarvationDetector:
    """A starved worker answers now and then, so one answer does not end its starvation."""

    def __init__(self) -> None:
        self._sample_times = deque[float]()
        self._is_starved = False

    def record_silence(self, start: CpuSample, end: CpuSample) -> None:
        """Record an interval in which a ping was unanswered."""
        seconds = end.time - start.time
        run_seconds = end.worker_run_seconds - start.worker_run_seconds
        wait_seconds = end.control_wait_seconds - start.control_wait_seconds
        if (
            end.has_runnable_thread
            and run_seconds < _MAX_WORKER_RUN_FRACTION * seconds
            and wait_seconds < _MAX_CONTROL_WAIT_FRACTION * seconds
        ):
            self._sample_times.append(end.time)

    def is_starved(self, now: float) -> bool:
        while self._sample_times and now - self._sample_times[0] > _WINDOW_SECONDS:
            self._sample_times.popleft()
        self._is_starved = len(self._sample_times) >= (1 if self._is_starved else _MIN_SAMPLE_COUNT)
        return self._is_starved
