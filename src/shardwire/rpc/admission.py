"""Limits on connections, request rate and buffered bytes. A refusal is an OverloadedError."""

import socket
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from shardwire import limits
from shardwire.concurrency.locks import create_short_lock
from shardwire.errors import InsufficientMemoryError, OverloadedError
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.protocol import describe_caller
from shardwire.rpc.sockets import abort_socket

AUTHENTICATION_TIMEOUT_SECONDS = 15.0
ACCEPT_RETRY_SECONDS = 0.05
# Other callers never cause the refusal of such a request. The connection limit bounds their total.
_MAX_EXEMPT_BYTES = 16 << 10


class ConnectionTable:
    """The open connections of one port. Thread-safe; remove a socket before closing it."""

    def __init__(self) -> None:
        self._lock = create_short_lock()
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
    """Bounds the declared bytes of each caller's requests, and of all callers' requests.

    The total is `total_factor` times `max_bytes`. A caller gets no more than is free, so a few
    callers cannot take it all.
    """

    def __init__(self, quantity: str, max_bytes: int, total_factor: float = 2) -> None:
        self._quantity = quantity
        self._max_bytes = max_bytes
        self._max_total_bytes = total_factor * max_bytes
        self._total_bytes = 0
        self._lock = create_short_lock()
        self._used_bytes = Counter[Caller]()

    @contextmanager
    def reserve_bytes(self, caller: Caller, byte_count: int) -> Iterator[None]:
        with self._lock:
            if (used_bytes := self._used_bytes[caller]) + byte_count > self._max_bytes:
                raise OverloadedError(
                    f"cannot buffer a {self._quantity} of {byte_count:,} bytes: "
                    f"{describe_caller(caller)} has {used_bytes:,} of {self._max_bytes:,} in use"
                )
            free_bytes = self._max_total_bytes - self._total_bytes
            if byte_count > _MAX_EXEMPT_BYTES and used_bytes + byte_count > free_bytes:
                raise OverloadedError(
                    f"cannot buffer a {self._quantity} of {byte_count:,} bytes: the node has "
                    f"{self._total_bytes:,} of {self._max_total_bytes:,} in use"
                )
            self._used_bytes[caller] += byte_count
            self._total_bytes += byte_count
        try:
            yield
        finally:
            with self._lock:
                self._used_bytes[caller] -= byte_count
                self._total_bytes -= byte_count


class PayloadBudget:
    """Bounds the request payload bytes that a worker holds outside its block store.

    Payloads go to the store, so they can use the unused part of its budget, and a fixed excess.
    """

    def __init__(self, get_unused_store_bytes: Callable[[], int]) -> None:
        self._get_unused_store_bytes = get_unused_store_bytes
        self._lock = create_short_lock()
        self._used_bytes = 0
        self._caller_bytes = Counter[Caller]()

    def check_size(self, byte_count: int) -> None:
        """Refuse a payload that would not fit even alone."""
        if byte_count <= limits.MAX_EXCESS_PAYLOAD_BYTES_PER_USER:
            return
        unused_bytes = self._get_unused_store_bytes()
        if byte_count > unused_bytes + limits.MAX_EXCESS_PAYLOAD_BYTES_PER_USER:
            raise InsufficientMemoryError(
                f"cannot store a payload of {byte_count:,} bytes: only {unused_bytes:,} bytes of "
                "the node's memory budget are unused"
            )

    def acquire(self, caller: Caller, byte_count: int) -> None:
        with self._lock:
            is_large = self._used_bytes + byte_count > limits.MAX_EXCESS_PAYLOAD_BYTES_PER_USER
            # Users must not be able to stop the cluster's own copies.
            if is_large and caller.kind is not Access.NODE:
                unused_bytes = self._get_unused_store_bytes()
                max_bytes = unused_bytes + limits.MAX_EXCESS_PAYLOAD_BYTES
                _check_payload_bytes(byte_count, self._used_bytes, max_bytes)
                max_bytes = unused_bytes + limits.MAX_EXCESS_PAYLOAD_BYTES_PER_USER
                _check_payload_bytes(byte_count, self._caller_bytes[caller], max_bytes)
            _check_payload_bytes(byte_count, self._used_bytes, limits.MAX_BUFFERED_PAYLOAD_BYTES)
            self._used_bytes += byte_count
            self._caller_bytes[caller] += byte_count

    def release(self, caller: Caller, byte_count: int) -> None:
        with self._lock:
            self._used_bytes -= byte_count
            self._caller_bytes[caller] -= byte_count


def _check_payload_bytes(byte_count: int, used_bytes: int, max_bytes: int) -> None:
    if used_bytes + byte_count > max_bytes:
        raise OverloadedError(
            f"cannot buffer a payload of {byte_count:,} bytes: {used_bytes:,} of {max_bytes:,} "
            "are in use"
        )
