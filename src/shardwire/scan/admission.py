"""Bounds a sender's concurrent chunks and shares them among destinations."""

import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from shardwire.errors import OverloadedError

_MAX_WAIT_SECONDS = 2.0
_OVERCOMMIT_FACTOR = 4


@dataclass(eq=False)
class _Waiter:
    destination: str
    ticket_id: str
    slot_share: float
    admitted: threading.Event = field(default_factory=threading.Event)


class FairGate:
    """A semaphore that admits the destination, then the ticket, with the fewest active chunks.

    A ticket with no active chunk may exceed slot_count, up to a hard limit, so neither bulk
    transfers nor stalled receivers block a small pull.
    """

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._lock = threading.Lock()
        self._waiting: list[_Waiter] = []
        self._active: list[_Waiter] = []

    @contextmanager
    def acquire_slot(self, destination: str, ticket_id: str, share: float = 1.0) -> Iterator[None]:
        waiter = _Waiter(destination, ticket_id, share)
        with self._lock:
            self._waiting.append(waiter)
            self._admit_waiters()
        try:
            if not waiter.admitted.wait(_MAX_WAIT_SECONDS):
                raise OverloadedError(f"all {self._slot_count} chunk slots are in use; retry")
            yield
        finally:
            with self._lock:
                (self._active if waiter.admitted.is_set() else self._waiting).remove(waiter)
                self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiting and (waiter := self._choose_waiter()):
            self._waiting.remove(waiter)
            self._active.append(waiter)
            waiter.admitted.set()

    def _choose_waiter(self) -> _Waiter | None:
        used_slots = sum(waiter.slot_share for waiter in self._active)
        if used_slots >= self._slot_count * _OVERCOMMIT_FACTOR:
            return None
        destinations = Counter(waiter.destination for waiter in self._active)
        tickets = Counter(waiter.ticket_id for waiter in self._active)
        has_free_slot = used_slots < self._slot_count
        return min(
            (waiter for waiter in self._waiting if has_free_slot or not tickets[waiter.ticket_id]),
            key=lambda waiter: (destinations[waiter.destination], tickets[waiter.ticket_id]),
            default=None,
        )


class BandwidthLimiter:
    """Paces each destination's chunks to the rate that the operator set."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._next_send_times: dict[str, float] = {}

    def wait_for_budget(self, destination: str, byte_count: int, bytes_per_second: float) -> None:
        with self._lock:
            now = time.monotonic()
            delay = max(0.0, self._next_send_times.get(destination, now) - now)
            if delay > _MAX_WAIT_SECONDS:
                raise OverloadedError(
                    f"{destination!r} is at its cap of {bytes_per_second=}; retry"
                )
            self._next_send_times[destination] = now + delay + byte_count / bytes_per_second
        time.sleep(delay)
