"""Schedules data-port connections: a thread for each active one, one selector for the idle ones."""

import logging
import select
import socket
import threading
import time
from collections.abc import Callable

from shardwire.rpc.admission import EXPIRY_INTERVAL, ConnectionTable
from shardwire.rpc.connection import Connection
from shardwire.rpc.endpoint import Caller
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.protocol import SERVER_IDLE_TIMEOUT
from shardwire.rpc.sockets import abort_socket

logger = logging.getLogger(__name__)

# How long a thread waits for its connection's next request before it exits.
_LINGER_MILLISECONDS = 500
_ACCEPT_RETRY_DELAY = 0.05


class AcceptedConnection(Connection):
    has_handshake = False
    caller: Caller | None = None
    token: str | None = None


class DataListener:
    """`serve_request` answers one request and returns whether the connection is reusable."""

    def __init__(
        self,
        listener: socket.socket,
        credentials: NodeCredentials,
        table: ConnectionTable,
        serve_request: Callable[[AcceptedConnection], bool],
    ) -> None:
        self._listener = listener
        self._tls = credentials.tls
        self._context = credentials.create_server_context()
        self._table = table
        self._serve_request = serve_request
        self._lock = threading.Lock()
        self._idle: dict[int, tuple[AcceptedConnection, float]] = {}
        self._is_closed = False
        self._selector = select.epoll()
        self._selector.register(listener, select.EPOLLIN)
        self.thread = threading.Thread(target=self._run_selector, name="listener", daemon=True)
        self.thread.start()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        abort_socket(self._listener)
        self.thread.join()
        self._close_idle_before(float("inf"))
        self._selector.close()
        self._listener.close()

    def _run_selector(self) -> None:
        next_expiry = 0.0
        while not self._is_closed:
            for descriptor, _ in self._selector.poll(EXPIRY_INTERVAL):
                if descriptor != self._listener.fileno():
                    self._start_thread(self._remove_idle(descriptor))
                elif not self._is_closed:
                    self._accept_connection()
            if (now := time.monotonic()) >= next_expiry:
                self._table.expire_unauthenticated(now)
                self._close_idle_before(now - SERVER_IDLE_TIMEOUT)
                next_expiry = now + EXPIRY_INTERVAL

    def _accept_connection(self) -> None:
        try:
            accepted, _ = self._listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:
            logger.warning("cannot accept a data connection: %s", error)
            time.sleep(_ACCEPT_RETRY_DELAY)
            return
        try:
            stream = self._context.wrap_socket(
                accepted, server_side=True, do_handshake_on_connect=False
            )
        except OSError:
            accepted.close()
            return
        self._table.add(stream, time.monotonic())
        self._add_idle(AcceptedConnection(stream, tls=self._tls))

    def _start_thread(self, connection: AcceptedConnection) -> None:
        try:
            threading.Thread(
                target=self._serve_connection, args=(connection,), name="connection", daemon=True
            ).start()
        except RuntimeError as error:
            logger.warning("cannot serve a data connection: %s", error)
            self._close_connection(connection)

    def _serve_connection(self, connection: AcceptedConnection) -> None:
        stream = connection.stream
        poller = select.poll()
        poller.register(stream, select.POLLIN)
        try:
            if not connection.has_handshake:
                connection.perform_handshake()
                connection.has_handshake = True
            while not self._is_closed and self._serve_request(connection):
                if not stream.pending() and not poller.poll(_LINGER_MILLISECONDS):
                    self._add_idle(connection)
                    return
        except OSError as error:
            logger.debug("data connection ended: %s", error)
        except Exception:
            logger.exception("data connection failed")
        self._close_connection(connection)

    def _add_idle(self, connection: AcceptedConnection) -> None:
        with self._lock:
            if self._is_closed:
                self._close_connection(connection)
                return
            self._idle[connection.stream.fileno()] = (connection, time.monotonic())
            self._selector.register(connection.stream, select.EPOLLIN)

    def _remove_idle(self, descriptor: int) -> AcceptedConnection:
        with self._lock:
            self._selector.unregister(descriptor)
            return self._idle.pop(descriptor)[0]

    def _close_idle_before(self, cutoff: float) -> None:
        with self._lock:
            expired = [key for key, (_, idle_time) in self._idle.items() if idle_time < cutoff]
        for descriptor in expired:
            self._close_connection(self._remove_idle(descriptor))

    def _close_connection(self, connection: AcceptedConnection) -> None:
        self._table.remove(connection.stream)
        connection.stream.close()
