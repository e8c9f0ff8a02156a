"""Threads for bulk work, which yields the CPU to interactive requests."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

_BULK_NICENESS = 10


def lower_thread_priority() -> None:
    """Lower the priority of the calling thread, and of the threads that it starts."""
    thread_id = threading.get_native_id()
    niceness = max(_BULK_NICENESS, os.getpriority(os.PRIO_PROCESS, thread_id))
    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)


def create_bulk_pool(thread_count: int) -> ThreadPoolExecutor:
    """Create threads that wait for the network. CPU work belongs on the node's scheduler."""
    return ThreadPoolExecutor(thread_count, "bulk", initializer=lower_thread_priority)
