"""How the kernel schedules the threads of bulk processes. journal/count.md has each rule's gain."""

import ctypes
import os
import platform
import struct
import threading
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

from shardwire.concurrency.threads import BULK_NICENESS

# From Linux 6.12, a waking thread preempts one whose time slice is longer. The default is 3 ms.
_SLICE_NANOSECONDS = 4_000_000
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}.get(platform.machine())
_SCHED_ATTR = struct.Struct("IIQiIQQQ")

_libc = ctypes.CDLL(None)


class _Binding(threading.local):
    core: int | None = None


_binding = _Binding()
# By `is_link_bound`. The worker has none.
_stream_semaphores: dict[bool, AbstractContextManager[object]] = {}


def limit_computing_streams(max_process_count: int) -> None:
    """Call this in a bulk process. It has one core, but may have the node's link-bound streams."""
    _stream_semaphores[False] = threading.Semaphore(1)
    _stream_semaphores[True] = threading.Semaphore(max_process_count)


def get_stream_semaphore(is_link_bound: bool) -> AbstractContextManager[object]:
    """A stream holds this while it computes, and never while it waits for anything else.

    The kernel shares a core among threads, so each computing stream would slow the scans' tasks.
    """
    return _stream_semaphores.get(is_link_bound, nullcontext())


def yield_to_commands() -> None:
    """Let other threads preempt the calling one, and keep it from preempting them when it wakes."""
    thread_id = threading.get_native_id()
    niceness = os.getpriority(os.PRIO_PROCESS, thread_id) + BULK_NICENESS
    with suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
        if os.sched_getscheduler(0) != os.SCHED_OTHER:
            return
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        if _SCHED_SETATTR is not None:
            fields = _SCHED_ATTR.size, os.SCHED_BATCH, 0, niceness, 0, _SLICE_NANOSECONDS, 0, 0
            _libc.syscall(_SCHED_SETATTR, 0, _SCHED_ATTR.pack(*fields), 0)


@contextmanager
def bind_to_core(core_index: int, max_process_count: int) -> Iterator[None]:
    """Keep the calling thread on one core inside the block, which may be nested.

    When many threads wake at once, Linux puts several on one core and leaves others idle. That
    costs little if there are more cores than processes, and the node may then share them.
    """
    cores = sorted(os.sched_getaffinity(os.getpid()))
    if not 1 < len(cores) <= max_process_count:
        yield
        return
    outer_core, _binding.core = _binding.core, cores[core_index % len(cores)]
    _set_affinity([_binding.core])
    try:
        yield
    finally:
        _binding.core = outer_core
        _set_affinity(os.sched_getaffinity(os.getpid()) if outer_core is None else [outer_core])


def unbind_thread() -> None:
    """A new thread inherits the single core of one that starts it inside `bind_to_core`."""
    _set_affinity(os.sched_getaffinity(os.getpid()))


def _set_affinity(cores: Collection[int]) -> None:
    """Unlike os.sched_setaffinity, this releases the GIL while the thread moves."""
    mask = sum(1 << core for core in cores).to_bytes(8 * (max(cores) // 64 + 1), "little")
    _libc.sched_setaffinity(0, ctypes.c_size_t(len(mask)), mask)
