"""Limits on connections, request rate and buffered bytes. A refusal is an OverloadedError."""

import socket
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from shardwire import limits
from shardwire.errors import OverloadedError
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.protocol import describe_caller
from shardwire.rpc.sockets import abort_socket

AUTHENTICATION_TIMEOUT_SECONDS = 15.0
ACCEPT_RETRY_SECONDS = 0.05


class ConnectionTable:
    """The open connections of one port. Thread-safe; remove a socket before closing it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._accept_times: dict[socket.socket, float] = {}
        self._callers: dict[socket.socket, Caller] = {}
        self._counts = Counter[Caller]()

    def add(self, stream: socket.socket, now: float) -> None:
        with self._lock:
            # Refusing the newest instead would let idle sockets block every client.
            if len(self._accept_times) >= limits.MAX_UNAUTHENTICATED_CONNECTIONS:
                self._abort_oldest()
            self._accept_times[stream] = now

    def assign_caller(self, stream: socket.socket, caller: Caller) -> None:
        """Count `stream` against the limits of its first authenticated caller."""
        with self._lock:
            if stream not in self._accept_times:
                return
            # The cluster's own nodes are exempt, so that other callers cannot partition it.
            if caller.kind is not Access.NODE and len(self._callers) >= limits.MAX_CONNECTIONS:
                raise OverloadedError(f"node is at its limit of {len(self._callers)} connections")
            count = self._counts[caller]
            if caller.kind is Access.USER and count >= limits.MAX_CONNECTIONS_PER_USER:
                raise OverloadedError(
                    f"{describe_caller(caller)} is at the limit of {count} connections to a node"
                )
            del self._accept_times[stream]
            self._callers[stream] = caller
            self._counts[caller] += 1

    def remove(self, stream: socket.socket) -> None:
        with self._lock:
            self._accept_times.pop(stream, None)
            if caller := self._callers.pop(stream, None):
                self._counts[caller] -= 1

    def expire_unauthenticated(self, now: float) -> None:
        cutoff = now - AUTHENTICATION_TIMEOUT_SECONDS
        with self._lock:
            while next(iter(self._accept_times.values()), now) < cutoff:
                self._abort_oldest()

    def _abort_oldest(self) -> None:
        stream = next(iter(self._accept_times))
        del self._accept_times[stream]
        abort_socket(stream)


class RateLimiter:
    """A token bucket for each user, with capacity for one second of requests."""

    def __init__(self) -> None:
        self._buckets: dict[str, tuple[float, float]] = {}

    def admit_request(self, user: str, now: float) -> None:
        rate = limits.MAX_REQUESTS_PER_SECOND
        balance, update_time = self._buckets.get(user, (rate, now))
        balance = min(rate, balance + (now - update_time) * rate)
        if balance < 1:
            raise OverloadedError(f"user {user!r} is above the limit of {rate} requests a second")
        self._buckets[user] = (balance - 1, now)


class CallerBudget:
    """Bounds the declared bytes of each caller's requests, so that it can exhaust only its own."""

    def __init__(self, quantity: str, max_bytes: int) -> None:
        self._quantity = quantity
        self._max_bytes = max_bytes
        self._lock = threading.Lock()
        self._used_bytes = Counter[Caller]()

    @contextmanager
    def reserve_bytes(self, caller: Caller, byte_count: int) -> Iterator[None]:
        with self._lock:
            if (used_bytes := self._used_bytes[caller]) + byte_count > self._max_bytes:
                raise OverloadedError(
                    f"cannot buffer a {self._quantity} of {byte_count:,} bytes: "
                    f"{describe_caller(caller)} has {used_bytes:,} of {self._max_bytes:,} in use"
                )
            self._used_bytes[caller] += byte_count
        try:
            yield
        finally:
            with self._lock:
                self._used_bytes[caller] -= byte_count


class PayloadBudget:
    """Bounds the request payload bytes that a worker holds outside its block store."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._used_bytes = 0

    def acquire(self, byte_count: int) -> None:
        with self._lock:
            if self._used_bytes + byte_count > limits.MAX_BUFFERED_PAYLOAD_BYTES:
                raise OverloadedError(
                    f"cannot buffer a payload of {byte_count:,} bytes: {self._used_bytes:,} of "
                    f"{limits.MAX_BUFFERED_PAYLOAD_BYTES:,} are in use"
                )
            self._used_bytes += byte_count

    def release(self, byte_count: int) -> None:
        with self._lock:
            self._used_bytes -= byte_count
