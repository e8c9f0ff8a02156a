"""Thread pools for bulk work, which yields the CPU to interactive requests."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

_BULK_NICENESS = 10

_idle_marker: Path | None = None


def get_idle_marker_path(store_directory: str) -> Path:
    """Return the file that exists while a node's bulk threads are in the idle scheduling class."""
    return Path(store_directory, "idle-class")


def follow_idle_marker(path: Path) -> None:
    global _idle_marker
    _idle_marker = path


def lower_thread_priority() -> None:
    """Lower the priority of the calling thread, and of the threads that it starts."""
    thread_id = threading.get_native_id()
    niceness = max(_BULK_NICENESS, os.getpriority(os.PRIO_PROCESS, thread_id))
    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
    if _idle_marker is not None and _is_bulk_thread(os.getpid(), thread_id):
        set_idle_class(thread_id, _idle_marker.exists())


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
