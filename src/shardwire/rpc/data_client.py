"""Blocking calls to data ports, for the threads and fibers of workers, and for users' clients."""

import copy
import math
import socket
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Generic, Self

from shardwire.concurrency.adaptive_timeout import AdaptiveTimeout
from shardwire.errors import NodeUnreachableError, VersionMismatchError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.buffers import Buffer
from shardwire.rpc.connection import Connection
from shardwire.rpc.credentials import Credentials, get_server_name
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.rpc.frames import HEARTBEAT, Frame, decode_response
from shardwire.rpc.hosts import resolve_host
from shardwire.rpc.payload import PayloadReader
from shardwire.rpc.pool import ConnectionPool
from shardwire.rpc.protocol import AUTHENTICATE, TokenMessage, build_unreachable_error
from shardwire.rpc.sockets import abort_socket, create_socket
from shardwire.rpc.streams import Stream, StreamInterruptedError
from shardwire.rpc.suspects import Suspects

_MIN_TIMEOUT_SECONDS = 0.001
_MAX_RAISED_TIMEOUT_SECONDS = 4.0


class CallHandle:
    """Lets another thread observe or abort a call, and optionally bounds its TCP window."""

    def __init__(self, receive_window_bytes: int | None = None) -> None:
        self.receive_window_bytes = receive_window_bytes
        self.received_bytes = 0
        self.heartbeat_time = -math.inf
        self.is_aborted = False
        self._lock = threading.Lock()
        self._stream: socket.socket | None = None

    def abort(self) -> None:
        """Fail the current call, and any later one, with NodeUnreachableError."""
        with self._lock:
            self.is_aborted = True
            if self._stream is not None:
                abort_socket(self._stream)

    def _attach(self, stream: socket.socket) -> None:
        with self._lock:
            if self.is_aborted:
                raise ConnectionAbortedError("the call was aborted")
            self._stream = stream

    def _detach(self) -> None:
        with self._lock:
            self._stream = None

    def record_bytes(self, byte_count: int) -> None:
        """A count of 0 records a heartbeat."""
        self.received_bytes += byte_count
        if not byte_count:
            self.heartbeat_time = time.monotonic()


class OpenCall(Generic[Response]):
    """A response whose payload or stream is still to be read."""

    def __init__(
        self,
        response: Response,
        reader: PayloadReader,
        open_stream: Callable[[], Stream],
        build_error: Callable[[OSError], NodeUnreachableError],
    ) -> None:
        self.response = response
        self.payload_size = reader.remaining_bytes
        self.has_unread_records = False
        self._reader = reader
        self._open_stream = open_stream
        self._build_error = build_error

    @contextmanager
    def open_stream(self) -> Iterator[Stream]:
        """The block must read the last record, or raise."""
        self.has_unread_records = True
        try:
            yield self._open_stream()
        except ConnectionError as error:
            raise StreamInterruptedError(*self._build_error(error).args) from error
        except OSError as error:
            raise self._build_error(error) from error
        self.has_unread_records = False

    def read_into(self, *buffers: Buffer) -> None:
        """Fill `buffers` with the next bytes of the payload."""
        try:
            self._reader.read_into(*buffers)
        except OSError as error:
            raise self._build_error(error) from error


class DataClient:
    """Thread-safe. A request that fails on a pooled connection is repeated on a new one."""

    def __init__(self, credentials: Credentials) -> None:
        self.suspects = Suspects()
        self._credentials = credentials
        self._delegated_token: str | None = None
        # Slow handshakes show that links or cores are saturated. Each timeout would add one.
        self._min_timeout = AdaptiveTimeout(_MIN_TIMEOUT_SECONDS, _MAX_RAISED_TIMEOUT_SECONDS)
        self._pool = ConnectionPool[Connection](lambda connection: connection.stream.close())

    def share_connections(self, delegated_token: str) -> Self:
        """Return a client that switches them to another delegated token of the same user."""
        client = copy.copy(self)
        client._delegated_token = delegated_token
        return client

    def close(self) -> None:
        self._pool.close()

    def call(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
        payload: Sequence[Buffer] = (),
        handle: CallHandle | None = None,
    ) -> tuple[Response, memoryview]:
        with self.open_call(
            address, endpoint, request, timeout=timeout, payload=payload, handle=handle
        ) as call:
            reply_payload = memoryview(bytearray(call.payload_size))
            call.read_into(reply_payload)
            return call.response, reply_payload

    @contextmanager
    def open_call(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
        payload: Sequence[Buffer] = (),
        handle: CallHandle | None = None,
    ) -> Iterator[OpenCall[Response]]:
        """Call `endpoint`. `timeout` limits inactivity, not the duration of the call."""
        handle = handle or CallHandle()
        build_error = partial(build_unreachable_error, address, address.data_port, endpoint.name)

        def exchange_frames(connection: Connection) -> Frame:
            connection.limit_receive_window(handle.receive_window_bytes)
            connection.send_frame(endpoint.name, request, payload)
            if payload:
                connection.wait_until_delivered()
            while (frame := connection.receive_frame()).name == HEARTBEAT:
                handle.record_bytes(0)
            return frame

        try:
            connection, frame = self._start_call(address, exchange_frames, timeout, handle)
        except OSError as error:
            if isinstance(error, TimeoutError) or not handle.is_aborted:
                self.suspects.add(address)
            raise build_error(error) from error
        except VersionMismatchError as error:
            if address.cluster != self._credentials.cluster:
                raise
            # Another holder may have the right release.
            raise build_error(error) from error
        self.suspects.discard(address)
        reader = connection.open_payload(frame, handle.record_bytes)
        call, open_stream = None, partial(connection.open_stream, frame)
        try:
            response = decode_response(frame, endpoint.response_type)
            yield (call := OpenCall(response, reader, open_stream, build_error))
        finally:
            handle._detach()
            if reader.remaining_bytes or handle.is_aborted or (call and call.has_unread_records):
                connection.stream.close()
            else:
                self._pool.release(address, connection)

    def _start_call(
        self,
        address: NodeAddress,
        exchange_frames: Callable[[Connection], Frame],
        timeout: float,
        handle: CallHandle,
    ) -> tuple[Connection, Frame]:
        pooled = self._acquire_connection(address)
        while True:
            connection = pooled or self._create_connection(address, handle)
            try:
                connection.timeout = max(timeout, self._min_timeout.seconds)
                handle._attach(connection.stream)
                if pooled is None:
                    self._connect(connection, address)
                self._authenticate(connection, address)
                return connection, exchange_frames(connection)
            except BaseException as error:
                handle._detach()
                connection.stream.close()
                if pooled is None or handle.is_aborted or not _is_connection_loss(error):
                    raise
                pooled = None

    def _acquire_connection(self, address: NodeAddress) -> Connection | None:
        """A reload replaces the context, and may have removed the CA that verified a connection."""
        context = self._credentials.get_client_context(address.cluster)
        while (pooled := self._pool.acquire(address)) and pooled.stream.context is not context:
            pooled.stream.close()
        return pooled

    def _create_connection(self, address: NodeAddress, handle: CallHandle) -> Connection:
        stream = self._credentials.get_client_context(address.cluster).wrap_socket(
            create_socket(address.host, handle.receive_window_bytes),
            server_hostname=get_server_name(address.node),
            do_handshake_on_connect=False,
        )
        return Connection(stream, tls=self._credentials.tls)

    def _connect(self, connection: Connection, address: NodeAddress) -> None:
        start_time = time.monotonic()
        connection.connect((resolve_host(address.host), address.data_port))
        self._min_timeout.record_latency(time.monotonic() - start_time)

    def _authenticate(self, connection: Connection, address: NodeAddress) -> None:
        token = self._delegated_token or self._credentials.get_token(address.cluster)
        if token and token != connection.sent_token:
            connection.send_frame(AUTHENTICATE.name, TokenMessage(token))
            decode_response(connection.receive_frame(), Empty)
            connection.sent_token = token


def _is_connection_loss(error: BaseException) -> bool:
    # The caller's timeout has no errno. A failed keepalive has ETIMEDOUT.
    is_caller_timeout = isinstance(error, TimeoutError) and error.errno is None
    return isinstance(error, OSError) and not is_caller_timeout
