"""A thread-safe pool of idle connections that closes them after a timeout."""

import os
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from shardwire.model import NodeAddress
from shardwire.rpc.protocol import CLIENT_IDLE_TIMEOUT

Pooled = TypeVar("Pooled")


class ConnectionPool(Generic[Pooled]):
    """The expiry thread runs only while the pool holds connections."""

    def __init__(
        self, close_connection: Callable[[Pooled], None], idle_timeout: float = CLIENT_IDLE_TIMEOUT
    ) -> None:
        self._close_connection = close_connection
        self._idle_timeout = idle_timeout
        self._reset_state()

    def _reset_state(self) -> None:
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._idle: dict[NodeAddress, deque[tuple[float, Pooled]]] = {}
        self._has_expiry_thread = False
        self._closed = threading.Event()

    def acquire(self, address: NodeAddress) -> Pooled | None:
        """Remove the most recently used connection, so that surplus ones expire."""
        if self._pid != os.getpid():
            # A forked child that shared a socket could receive its parent's response.
            self._reset_state()
        with self._lock:
            connections = self._idle.get(address)
            return connections.pop()[1] if connections else None

    def release(self, address: NodeAddress, connection: Pooled) -> None:
        with self._lock:
            if self._closed.is_set():
                self._close_connection(connection)
                return
            self._idle.setdefault(address, deque()).append((time.monotonic(), connection))
            if not self._has_expiry_thread:
                threading.Thread(target=self._run_expiry, name="pool-expiry", daemon=True).start()
                self._has_expiry_thread = True

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            self._close_released_before(float("inf"))

    def _run_expiry(self) -> None:
        while not self._closed.wait(self._idle_timeout / 8):
            with self._lock:
                self._close_released_before(time.monotonic() - self._idle_timeout)
                if not self._idle:
                    self._has_expiry_thread = False
                    return

    def _close_released_before(self, cutoff: float) -> None:
        for address, connections in list(self._idle.items()):
            while connections and connections[0][0] < cutoff:
                self._close_connection(connections.popleft()[1])
            if not connections:
                del self._idle[address]
