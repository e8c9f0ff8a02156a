"""Detects a worker that is runnable but gets almost no CPU time, unlike its control process."""

import os
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from shardwire.system.processes import list_thread_states, read_cpu_seconds

# A worker is starved from this many starved samples in the window, until the window has none.
_MIN_SAMPLE_COUNT = 4
_WINDOW_SECONDS = 5.0
_MAX_WORKER_RUN_FRACTION = 0.02
# If the control process waits for a core too, the whole host is busy, and its peers may be as well.
_MAX_CONTROL_WAIT_FRACTION = 0.1
# Threads of one priority have similar scheduling delays however busy their host is, so a much
# longer delay shows a worker that answers pings, but needs seconds for a statement.
_MIN_WORKER_DELAY_SECONDS = 0.012
_MIN_DELAY_RATIO = 30
_MIN_WORKER_WAIT_FRACTION = 0.5
_IDLE_DELAY_DIVISOR = 3
_MAX_SAMPLED_THREAD_COUNT = 64


class CpuSample(NamedTuple):
    time: float
    worker_run_seconds: float
    control_wait_seconds: float
    # Bulk threads are left out, because their low priority makes them wait on any busy host.
    has_runnable_thread: bool


class RunQueueCounters(NamedTuple):
    wait_seconds: float
    time_slice_count: int


class DelaySample(NamedTuple):
    time: float
    # By thread ID, without bulk threads.
    worker_threads: dict[int, RunQueueCounters]
    control_threads: dict[int, RunQueueCounters]


def read_delay_sample(worker_pid: int) -> DelaySample:
    sample = DelaySample(time.monotonic(), {}, {})
    with suppress(OSError):
        sample.control_threads[0] = _read_run_queue_counters("/proc/thread-self")
        niceness, directory = (
            os.getpriority(os.PRIO_PROCESS, worker_pid),
            f"/proc/{worker_pid}/task",
        )
        for thread_id in map(int, os.listdir(directory)[:_MAX_SAMPLED_THREAD_COUNT]):
            with suppress(OSError):
                if os.getpriority(os.PRIO_PROCESS, thread_id) <= niceness:
                    counters = _read_run_queue_counters(f"{directory}/{thread_id}")
                    sample.worker_threads[thread_id] = counters
    return sample


def _read_run_queue_counters(thread_directory: str) -> RunQueueCounters:
    with open(f"{thread_directory}/schedstat", "rb", buffering=0) as file:
        _, wait_nanoseconds, time_slice_count = map(int, file.read(128).split())
    return RunQueueCounters(wait_nanoseconds / 1e9, time_slice_count)


def _sum_increases(
    start: dict[int, RunQueueCounters], end: dict[int, RunQueueCounters]
) -> RunQueueCounters:
    thread_ids = start.keys() & end.keys()
    return RunQueueCounters(
        sum(end[key].wait_seconds - start[key].wait_seconds for key in thread_ids),
        sum(end[key].time_slice_count - start[key].time_slice_count for key in thread_ids),
    )


def read_cpu_sample(worker_pid: int, *, reads_threads: bool) -> CpuSample:
    now = time.monotonic()
    try:
        wait_seconds = _read_run_queue_counters("/proc/thread-self").wait_seconds
        niceness = os.getpriority(os.PRIO_PROCESS, worker_pid)
    except OSError:
        return CpuSample(now, 0.0, 0.0, False)
    has_runnable_thread = reads_threads and any(
        state == b"R" and thread_niceness <= niceness
        for state, thread_niceness in list_thread_states(worker_pid)
    )
    return CpuSample(now, read_cpu_seconds(worker_pid), wait_seconds, has_runnable_thread)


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

    def record_delays(
        self, start: DelaySample, end: DelaySample, can_fail_over: Callable[[], bool]
    ) -> None:
        """Record the interval between two answers."""
        worker = _sum_increases(start.worker_threads, end.worker_threads)
        control = _sum_increases(start.control_threads, end.control_threads)
        worker_delay, control_delay = (
            counters.wait_seconds / max(counters.time_slice_count, 1)
            for counters in (worker, control)
        )
        min_wait = _MIN_WORKER_WAIT_FRACTION * (end.time - start.time)
        min_delay = max(_MIN_WORKER_DELAY_SECONDS, _MIN_DELAY_RATIO * control_delay)
        if self._is_starved:
            # A worker that counts as failed gets few requests, so it waits less.
            min_wait, min_delay = 0.0, min_delay / _IDLE_DELAY_DIVISOR
        if worker.wait_seconds >= min_wait and worker_delay >= min_delay and can_fail_over():
            # Slow answers leave room for only two intervals in the window.
            is_slow = end.time - start.time > _WINDOW_SECONDS / _MIN_SAMPLE_COUNT
            self._sample_times += [end.time] * (_MIN_SAMPLE_COUNT // 2 if is_slow else 1)

    def is_starved(self, now: float) -> bool:
        while self._sample_times and now - self._sample_times[0] > _WINDOW_SECONDS:
            self._sample_times.popleft()
        self._is_starved = len(self._sample_times) >= (1 if self._is_starved else _MIN_SAMPLE_COUNT)
        return self._is_starved
