"""Starts threads. Those for bulk work yield the CPU to interactive requests."""

import _thread
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

# Beside another program's busy thread, this still gets a third of the core.
# All bulk work has it, because a thread below the others would wait for a core with the GIL.
BULK_NICENESS = 3


class _RemoteTime(threading.local):
    cpu_seconds = 0.0


_remote_time = _RemoteTime()


def get_thread_cpu_seconds() -> float:
    """Return the calling thread's CPU time, with that of its calls in other processes."""
    return time.thread_time() + _remote_time.cpu_seconds


def record_remote_cpu_seconds(seconds: float) -> None:
    _remote_time.cpu_seconds += seconds


def start_thread(function: Callable[[], object], name: str, is_daemon: bool = True) -> None:
    """Start a thread in one step, which KeyboardInterrupt cannot leave half done.

    An interrupt inside Thread.start can block the new thread, and so the interpreter's exit.
    """

    def start_or_run() -> None:
        try:
            thread.start()
        except RuntimeError:
            function()

    thread = threading.Thread(target=function, name=name, daemon=is_daemon)
    _thread.start_new_thread(start_or_run, ())


def lower_thread_priority() -> None:
    """Lower the priority of the calling thread, and of the threads that it starts."""
    thread_id = threading.get_native_id()
    niceness = max(BULK_NICENESS, os.getpriority(os.PRIO_PROCESS, thread_id))
    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)


def create_bulk_pool(thread_count: int) -> ThreadPoolExecutor:
    """Create threads that wait for the network. CPU work belongs on the node's scheduler."""
    return ThreadPoolExecutor(thread_count, "bulk", initializer=lower_thread_priority)
