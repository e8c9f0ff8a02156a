"""Bounds a sender's concurrent chunks and its egress queue, and shares them among destinations."""

import math
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from shardwire.errors import OverloadedError
from shardwire.rpc.sockets import get_delivery_rate, has_queued_packets
from shardwire.scan.tuning import MIN_STREAM_BYTES_PER_SECOND

MAX_WAIT_SECONDS = 2.0
_OVERCOMMIT_FACTOR = 4
# Each stream keeps its TCP window in the queue of a congested link. Two fill the link while the
# third chunk is built.
_CONGESTED_SLOT_COUNT = 3
_CONGESTION_MEMORY_SECONDS = 0.25
_POLL_SECONDS = 0.01
# Below a receiver's hedging threshold, so that a deferral also proves that the sender is alive.
DEFERRAL_SECONDS = 0.2
# A destination is charged this much at admission, until the size of its payload is known.
_NOMINAL_PAYLOAD_BYTES = 1 << 20
# How far a destination can catch up after a time without requests.
_MAX_CREDIT_BYTES = 4 << 20


class SenderBusyError(OverloadedError):
    """The sender is healthy, but its link serves other requests. The receiver asks again."""


@dataclass(eq=False, slots=True)
class Slot:
    """One bulk reply on `stream`."""

    destination: str
    ticket_id: str
    stream: socket.socket
    # The fraction of a slot that it occupies.
    share: float = 1.0
    # An interactive reply does not wait for a congested link.
    is_interactive: bool = False
    # Defer the request at once if more than this many precede it on a congested link. None
    # never defers it: after DEFERRAL_SECONDS, it is admitted in spite of congestion.
    max_load: float | None = None
    is_admitted: bool = False
    is_deferred: bool = False
    # When the payload is expected in the socket.
    send_time: float = math.inf
    changed: threading.Condition | None = None


class FairGate:
    """Admits the destination that was sent the fewest bytes, then its least active ticket.

    A ticket with no active chunk may exceed the slot count, up to a hard limit, so neither bulk
    transfers nor stalled receivers block a small pull. While the node's own link is congested, a
    few chunks are sent at a time, so requests wait here and packets do not wait on the link.
    """

    def __init__(self, core_count: int) -> None:
        self._slot_count = max(16, 3 * core_count)
        self._build_count = max(_CONGESTED_SLOT_COUNT, 2 * core_count)
        self._lock = threading.Lock()
        self._waiting: list[Slot] = []
        self._active: list[Slot] = []
        self._congestion_time = -math.inf
        # Start-time fair queueing: each destination's position, and the highest admitted one.
        self._virtual_bytes: dict[str, int] = {}
        self._admitted_virtual_bytes = 0

    def get_load(self) -> int:
        """Return the number of requests that compete for a congested link, or else 0."""
        return len(self._active) + len(self._waiting) if self._is_congested(time.monotonic()) else 0

    @contextmanager
    def acquire_slot(self, slot: Slot) -> Iterator[None]:
        with self._lock:
            self._waiting.append(slot)
            self._admit_waiters()
            if not slot.is_admitted:
                self._wait_for_admission(slot)
        try:
            yield
        finally:
            with self._lock:
                if (now := time.monotonic()) > slot.send_time:
                    for active in self._active:
                        self._probe_stream(active, now)
                self._active.remove(slot)
                self._admit_waiters()

    def record_payload(self, slot: Slot, byte_count: int) -> None:
        """Record that the slot's reply is built."""
        with self._lock:
            slot.send_time = time.monotonic() + _POLL_SECONDS
            self._virtual_bytes[slot.destination] += byte_count - _NOMINAL_PAYLOAD_BYTES

    def _wait_for_admission(self, slot: Slot) -> None:
        slot.changed = threading.Condition(self._lock)
        start_time = time.monotonic()
        while not (slot.is_admitted or slot.is_deferred):
            # No event reports that the egress queue has drained, so the first waiter polls.
            timeout = _POLL_SECONDS if slot is self._waiting[0] else DEFERRAL_SECONDS
            if not slot.changed.wait(timeout):
                self._admit_waiters()
            wait_seconds = time.monotonic() - start_time
            if slot.is_admitted or slot.is_deferred or wait_seconds < DEFERRAL_SECONDS:
                continue
            if slot.max_load is not None:
                slot.is_deferred = True
                self._remove_waiter(slot)
            elif wait_seconds < MAX_WAIT_SECONDS:
                slot.is_interactive = True
            else:
                self._remove_waiter(slot)
                raise OverloadedError(f"all {self._slot_count} chunk slots are in use; retry")
        if slot.is_deferred:
            raise SenderBusyError(f"{len(self._waiting)} other requests wait for the link")

    def _remove_waiter(self, slot: Slot) -> None:
        index = self._waiting.index(slot)
        # The successor of the first waiter takes over the polling.
        for waiter in [slot] if index else self._waiting[:2]:
            if waiter.changed:
                waiter.changed.notify()
        del self._waiting[index]

    def _admit_waiters(self) -> None:
        now = time.monotonic()
        while self._waiting and (slot := self._choose_waiter(now)):
            position = self._get_virtual_bytes(slot)
            self._admitted_virtual_bytes = max(self._admitted_virtual_bytes, position)
            self._virtual_bytes[slot.destination] = position + _NOMINAL_PAYLOAD_BYTES
            slot.is_admitted = True
            self._active.append(slot)
            self._remove_waiter(slot)
        if self._is_congested(now):
            load = len(self._active)
            for slot in sorted(self._waiting, key=self._get_virtual_bytes):
                slot.is_deferred = slot.max_load is not None and load > slot.max_load
                if slot.is_deferred:
                    self._remove_waiter(slot)
                else:
                    load += 1

    def _choose_waiter(self, now: float) -> Slot | None:
        if len(self._waiting) == 1 and len(self._active) < _CONGESTED_SLOT_COUNT:
            return self._waiting[0]
        used_slots = sum(slot.share for slot in self._active)
        if used_slots >= self._slot_count * _OVERCOMMIT_FACTOR:
            return None
        candidates = self._waiting
        if not self._has_link_capacity(now):
            candidates = [slot for slot in candidates if slot.is_interactive]
        tickets = Counter(slot.ticket_id for slot in self._active)
        if used_slots >= self._slot_count:
            candidates = [slot for slot in candidates if not tickets[slot.ticket_id]]
        return min(
            candidates,
            key=lambda slot: (self._get_virtual_bytes(slot), tickets[slot.ticket_id]),
            default=None,
        )

    def _get_virtual_bytes(self, slot: Slot) -> int:
        lower_bound = self._admitted_virtual_bytes - _MAX_CREDIT_BYTES
        return max(self._virtual_bytes.get(slot.destination, 0), lower_bound)

    def _has_link_capacity(self, now: float) -> bool:
        """A stream that waits for its receiver has no packets in this host, and does not count."""
        busy_count = sum(
            now < slot.send_time or self._probe_stream(slot, now) for slot in self._active
        )
        if self._is_congested(now):
            return busy_count < _CONGESTED_SLOT_COUNT
        # Congestion shows only once a payload is sent, so a burst of requests enters gradually.
        return sum(slot.send_time == math.inf for slot in self._active) < self._build_count

    def _probe_stream(self, slot: Slot, now: float) -> bool:
        """Return whether the stream has packets in the egress queue, and detect congestion."""
        if not has_queued_packets(slot.stream):
            return False
        # A distant stream is slow while its congestion window grows.
        if slot.share == 1 and get_delivery_rate(slot.stream) < MIN_STREAM_BYTES_PER_SECOND:
            self._congestion_time = now
        return True

    def _is_congested(self, now: float) -> bool:
        return now - self._congestion_time < _CONGESTION_MEMORY_SECONDS
