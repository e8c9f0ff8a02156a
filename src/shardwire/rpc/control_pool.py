"""A client's control connections, pooled so that an overload does not multiply TLS handshakes.

A call takes the first connection that opens or becomes idle. They open one at a time, in the
background, so a handshake outlives the call that timed out on it. A slow handshake shows that the
node lacks CPU time, and delays the next one.
"""

import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from shardwire.model import NodeAddress
from shardwire.rpc.backlog import Backlog
from shardwire.rpc.control_connection import ControlConnection
from shardwire.rpc.credentials import Credentials
from shardwire.rpc.pool import ConnectionPool
from shardwire.rpc.stream_pool import CONNECT_TIMEOUT_SECONDS

# The pause after a handshake is this multiple of its excess over the fastest one.
_PAUSE_FACTOR = 8
_MAX_PAUSE_SECONDS = 2.0


@dataclass(eq=False)
class _Waiter:
    result: ControlConnection | Exception | None = None
    is_done: threading.Event = field(default_factory=threading.Event)


class ControlPool:
    """Thread-safe. The connections to one node."""

    def __init__(
        self,
        address: NodeAddress,
        credentials: Credentials,
        idle: ConnectionPool[ControlConnection],
    ) -> None:
        self._address = address
        self._credentials = credentials
        self._idle = idle
        self._lock = threading.Condition(threading.Lock())
        # Both by endpoint name.
        self._busy_counts = Counter[str]()
        self._backlogs = defaultdict[str, Backlog[_Waiter]](Backlog)
        self._has_thread = False
        self._min_handshake_seconds = math.inf
        # When the pending handshake started or, if later, the node last answered.
        self._silence_time = math.inf

    def acquire(
        self, endpoint_name: str, deadline: float, get_wait_seconds: Callable[[float], float]
    ) -> ControlConnection:
        """`get_wait_seconds` takes the node's silence in seconds, and raises to end the wait."""
        with self._lock:
            while connection := self._idle.acquire(self._address):
                if connection.is_open():
                    self._busy_counts[endpoint_name] += 1
                    return connection
                connection.close()
            waiter, start_time = _Waiter(), time.monotonic()
            self._backlogs[endpoint_name].add(waiter, start_time, deadline - start_time)
            self._start_opening()
        try:
            while not waiter.is_done.wait(
                get_wait_seconds(time.monotonic() - max(start_time, self._silence_time))
            ):
                pass
        except BaseException:
            with self._lock:
                if waiter.result is None:
                    self._backlogs[endpoint_name].remove(waiter)
            if isinstance(waiter.result, ControlConnection):
                self.release(endpoint_name, waiter.result)
            raise
        if isinstance(waiter.result, Exception):
            raise waiter.result
        assert waiter.result is not None
        return waiter.result

    def release(self, endpoint_name: str, connection: ControlConnection) -> None:
        """Call this also for a connection that was closed."""
        with self._lock:
            self._busy_counts[endpoint_name] -= 1
            if connection.is_open():
                self._silence_time = max(self._silence_time, time.monotonic())
                self._assign_connection(connection)
            else:
                connection.close()
                self._start_opening()

    def _choose_endpoint(self) -> str | None:
        """Prefer the endpoint with the fewest connections, so slow calls do not block others."""
        names = (name for name, backlog in self._backlogs.items() if backlog)
        return min(names, key=self._busy_counts.__getitem__, default=None)

    def _assign_connection(self, connection: ControlConnection) -> None:
        if (name := self._choose_endpoint()) is None:
            self._idle.release(self._address, connection)
            return
        self._busy_counts[name] += 1
        waiter = self._backlogs[name].pop_next(time.monotonic())
        waiter.result = connection
        waiter.is_done.set()

    def _is_starved(self) -> bool:
        name = self._choose_endpoint()
        return name is not None and not self._busy_counts[name]

    def _start_opening(self) -> None:
        if not self._has_thread and self._choose_endpoint() is not None:
            threading.Thread(target=self._open_connections, name="connect", daemon=True).start()
            self._has_thread = True
        elif self._is_starved():
            self._lock.notify()

    def _open_connections(self) -> None:
        pause_seconds = 0.0
        while True:
            with self._lock:
                self._silence_time = math.inf
                self._lock.wait_for(self._is_starved, min(pause_seconds, _MAX_PAUSE_SECONDS))
                if self._choose_endpoint() is None:
                    self._has_thread = False
                    return
                self._silence_time = time.monotonic()
            pause_seconds = _PAUSE_FACTOR * self._open_connection()

    def _open_connection(self) -> float:
        """Return the seconds by which the handshake was slower than the fastest one."""
        start_time = time.monotonic()
        try:
            connection = ControlConnection(
                self._address, self._credentials, CONNECT_TIMEOUT_SECONDS
            )
        except Exception as error:
            with self._lock:
                for backlog in self._backlogs.values():
                    while backlog:
                        waiter = backlog.pop_oldest()
                        waiter.result = error
                        waiter.is_done.set()
            return 0.0
        seconds = time.monotonic() - start_time
        self._min_handshake_seconds = min(self._min_handshake_seconds, seconds)
        with self._lock:
            self._assign_connection(connection)
        return seconds - self._min_handshake_seconds
