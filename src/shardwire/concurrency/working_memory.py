"""Bounds the intermediate values of all threads together, however many threads a node has.

A thread learns its needs while it runs, so its reservation grows. One reservation at a time may
exceed the shared budget. That one never waits, so the others cannot deadlock.
"""

import ctypes
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Protocol, Self

import pyarrow as pa

from shardwire.system.tracebacks import clear_finished_frames

# Small commands never wait.
_UNCOUNTED_BYTES = 1 << 20
_MIN_SHARED_BYTES = 128 << 20
_STORE_BUDGET_SHARE = 1 / 128
# Arrow's allocator keeps freed memory for each thread.
_MAX_RETAINED_BYTES = 16 << 20
# So does glibc for each arena. Trimming affects all threads.
_MAX_UNTRIMMED_BYTES = 64 << 20
_CANCELLATION_POLL_SECONDS = 0.5
# Jobs that have used less CPU time go first, but overtake a waiter for at most this long.
_MAX_OVERTAKING_SECONDS = 20.0

_M_ARENA_MAX = -8

_libc = ctypes.CDLL(None)
_current_reservation = ContextVar["_ThreadReservation | None"]("reservation", default=None)


class ReservationOwner(Protocol):
    cpu_seconds: float

    def require_active(self) -> None:
        """Raise if the work was cancelled."""


class WorkingMemory:
    def __init__(self, store_budget_bytes: int) -> None:
        self.free_bytes = max(_MIN_SHARED_BYTES, int(store_budget_bytes * _STORE_BUDGET_SHARE))
        self.condition = threading.Condition()
        self.unlimited_reservation: Reservation | None = None
        self.wait_start_times: dict[Reservation, float] = {}


class _ThreadReservation(ABC):
    """Inside its `with` block, reserve_working_memory grows this reservation."""

    _byte_count = 0

    def __enter__(self) -> Self:
        self._token = _current_reservation.set(self)
        return self

    def __exit__(self, kind: object, error: BaseException | None, frames: object) -> None:
        _current_reservation.reset(self._token)
        if error is not None:
            clear_finished_frames(error)
        if self._byte_count > _MAX_RETAINED_BYTES:
            pa.default_memory_pool().release_unused()
        if self._byte_count > _MAX_UNTRIMMED_BYTES:
            _libc.malloc_trim(0)

    @abstractmethod
    def reserve_bytes(self, byte_count: int) -> None:
        """Grow to at least `byte_count`, which may wait."""


class RemoteReservation(_ThreadReservation):
    """In a bulk process, grows the reservation of the worker's thread that has made the call."""

    def __init__(self, call_function: Callable[..., object]) -> None:
        self._call_function = call_function

    @property
    def is_counted(self) -> bool:
        return self._byte_count > 0

    def reserve_bytes(self, byte_count: int) -> None:
        if byte_count > max(self._byte_count, _UNCOUNTED_BYTES):
            self._call_function(reserve_working_memory, byte_count)
            self._byte_count = byte_count


class Reservation(_ThreadReservation):
    def __init__(
        self,
        memory: WorkingMemory,
        owner: ReservationOwner,
        enter_wait: Callable[[], AbstractContextManager[None]] = nullcontext,
    ) -> None:
        self._memory = memory
        self._owner = owner
        self._enter_wait = enter_wait

    def __exit__(self, kind: object, error: BaseException | None, frames: object) -> None:
        super().__exit__(kind, error, frames)
        if not self._byte_count:
            return
        with (memory := self._memory).condition:
            if memory.unlimited_reservation is self:
                memory.unlimited_reservation = None
            else:
                memory.free_bytes += self._byte_count
            memory.condition.notify_all()

    def try_reserve_bytes(self, byte_count: int) -> bool:
        """Grow to at least `byte_count` if that needs no wait."""
        if byte_count <= max(self._byte_count, _UNCOUNTED_BYTES):
            return True
        with (memory := self._memory).condition:
            if memory.unlimited_reservation is not self:
                if byte_count - self._byte_count <= memory.free_bytes:
                    memory.free_bytes -= byte_count - self._byte_count
                elif memory.unlimited_reservation is None and self._is_first_waiter():
                    memory.unlimited_reservation = self
                    memory.free_bytes += self._byte_count
                    memory.condition.notify_all()
                else:
                    return False
            self._byte_count = byte_count
            return True

    def reserve_bytes(self, byte_count: int) -> None:
        if self.try_reserve_bytes(byte_count):
            return
        with self._enter_wait(), (memory := self._memory).condition:
            memory.wait_start_times[self] = time.monotonic()
            try:
                while not self.try_reserve_bytes(byte_count):
                    memory.condition.wait(_CANCELLATION_POLL_SECONDS)
                    self._owner.require_active()
            finally:
                del memory.wait_start_times[self]
                memory.condition.notify_all()

    def _is_first_waiter(self) -> bool:
        start_times = self._memory.wait_start_times

        def get_priority(waiter: Reservation) -> float:
            return start_times[waiter] + min(waiter._owner.cpu_seconds, _MAX_OVERTAKING_SECONDS)

        return min(start_times, key=get_priority, default=self) is self


def limit_arenas(count: int) -> None:
    """Threads that share an arena wait for its lock, and each arena keeps its own free memory."""
    _libc.mallopt(_M_ARENA_MAX, count)


def release_free_memory() -> None:
    _libc.malloc_trim(0)
    pa.default_memory_pool().release_unused()


def reserve_working_memory(byte_count: int) -> None:
    """Wait until this thread may hold values of `byte_count` bytes, and a few temporary copies."""
    if (reservation := _current_reservation.get()) is not None:
        reservation.reserve_bytes(byte_count)
