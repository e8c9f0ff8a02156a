"""Thread pools for bulk work, which yields the CPU to interactive requests."""

import os
import threading
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

_BULK_NICENESS = 10

_idle_marker: Path | None = None
_lock = threading.Lock()
_bulk_threads = weakref.WeakSet[threading.Thread]()
_command_count = 0


def get_idle_marker_path(store_directory: str) -> Path:
    """Return the file that exists while a node's bulk threads are in the idle scheduling class."""
    return Path(store_directory, "idle-class")


def follow_idle_marker(path: Path) -> None:
    global _idle_marker
    _idle_marker = path


def has_idle_marker() -> bool:
    """Return whether commands compete with this node's bulk work."""
    return _idle_marker is not None and _idle_marker.exists()


def lower_thread_priority() -> None:
    """Lower the priority of the calling thread, and of the threads that it starts."""
    thread_id = threading.get_native_id()
    niceness = max(_BULK_NICENESS, os.getpriority(os.PRIO_PROCESS, thread_id))
    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
    if _idle_marker is not None and _is_bulk_thread(os.getpid(), thread_id):
        is_idle_class = has_idle_marker()
        with _lock:
            _bulk_threads.add(threading.current_thread())
        set_idle_class(thread_id, is_idle_class and not _command_count)


@contextmanager
def track_command() -> Iterator[None]:
    """Keep this process's bulk threads out of the idle class, because they may hold the GIL."""
    _add_commands(1)
    try:
        yield
    finally:
        _add_commands(-1)


@contextmanager
def suspend_command_tracking() -> Iterator[None]:
    """Undo the enclosing track_command while its command waits for bulk work."""
    _add_commands(-1)
    try:
        yield
    finally:
        _add_commands(1)


def _add_commands(count: int) -> None:
    global _command_count
    is_idle_class = count < 0 and has_idle_marker()
    with _lock:
        _command_count += count
        # The last command has ended, or the first has started.
        if _command_count in (0, count):
            for thread in _bulk_threads:
                if thread.native_id and thread.is_alive():
                    set_idle_class(thread.native_id, is_idle_class)


def set_idle_class(thread_id: int, is_idle_class: bool) -> None:
    policy = os.SCHED_IDLE if is_idle_class else os.SCHED_OTHER
    # The thread may have exited, and a sandbox may refuse the policy.
    with suppress(OSError):
        os.sched_setscheduler(thread_id, policy, os.sched_param(0))


def list_bulk_threads(pid: int) -> list[int]:
    thread_ids = map(int, os.listdir(f"/proc/{pid}/task"))
    return [thread_id for thread_id in thread_ids if _is_bulk_thread(pid, thread_id)]


def _is_bulk_thread(pid: int, thread_id: int) -> bool:
    with suppress(ProcessLookupError):
        return os.getpriority(os.PRIO_PROCESS, thread_id) > os.getpriority(os.PRIO_PROCESS, pid)
    return False


def create_bulk_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "bulk", initializer=lower_thread_priority)
