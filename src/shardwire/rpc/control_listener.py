"""Accepts control-port connections, and counts each from before its TLS handshake."""

import asyncio
import logging
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from aiohttp import web

from shardwire.rpc.admission import ACCEPT_RETRY_SECONDS, ConnectionTable
from shardwire.rpc.pool import EXPIRY_INTERVAL_SECONDS
from shardwire.rpc.protocol import SERVER_IDLE_TIMEOUT
from shardwire.rpc.sockets import is_connected

logger = logging.getLogger(__name__)

# aiohttp logs the bytes of a malformed request, which may include a token.
_http_logger = logging.getLogger(f"{__name__}.http")
_http_logger.disabled = True

# With one accept in each iteration of a busy event loop, clients would time out in the backlog.
_ACCEPT_BATCH_SIZE = 16


class HttpConnection(web.RequestHandler):
    def __init__(
        self, server: web.Server, stream: socket.socket, table: ConnectionTable, min_revision: int
    ) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=SERVER_IDLE_TIMEOUT,
            logger=_http_logger,
            access_log=_http_logger,
            auto_decompress=False,
        )
        self.stream = stream
        self._table = table
        self.is_open = True
        # A catalog revision from before the next request was sent, however long it is delayed:
        # a caller sends it only after the TLS handshake or the previous response.
        self.min_revision = min_revision
        # Of the running request. It expires when the caller disconnects.
        self.timeout: asyncio.Timeout | None = None

    def connection_lost(self, exc: BaseException | None) -> None:
        self._table.remove(self.stream)
        self.is_open = False
        if self.timeout is not None and not self.timeout.expired():
            self.timeout.reschedule(0)
        super().connection_lost(exc)


HttpHandler = Callable[[web.BaseRequest, HttpConnection], Awaitable[web.StreamResponse]]


class ControlListener:
    def __init__(
        self,
        listener: socket.socket,
        get_context: Callable[[], ssl.SSLContext],
        table: ConnectionTable,
        handle_request: HttpHandler,
        get_revision: Callable[[], int],
    ) -> None:
        self._listener = listener
        self._get_context = get_context
        self._table = table
        self._handle_request = handle_request
        self._get_revision = get_revision
        self._server = web.Server(self._dispatch_request)

    async def serve_forever(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._expire_connections())
                while True:
                    try:
                        streams = await self._accept_streams()
                    except OSError as error:
                        logger.warning("cannot accept a control connection: %s", error)
                        await asyncio.sleep(ACCEPT_RETRY_SECONDS)
                        continue
                    for stream in streams:
                        if not is_connected(stream):
                            # The client timed out in the backlog.
                            stream.close()
                            continue
                        self._table.add(stream, time.monotonic())
                        tasks.create_task(self._start_tls(stream))
        finally:
            self._listener.close()
            for connection in self._server.connections:
                if connection.transport is not None:
                    connection.transport.abort()

    async def _accept_streams(self) -> list[socket.socket]:
        streams = [(await asyncio.get_running_loop().sock_accept(self._listener))[0]]
        with suppress(OSError):
            while len(streams) < _ACCEPT_BATCH_SIZE:
                streams.append(self._listener.accept()[0])
                streams[-1].setblocking(False)
        return streams

    async def _start_tls(self, stream: socket.socket) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: HttpConnection(self._server, stream, self._table, self._get_revision()),
                stream,
                ssl=self._get_context(),
            )
        except Exception as error:
            logger.debug("control handshake failed: %s", error)
            self._table.remove(stream)

    async def _dispatch_request(self, request: web.BaseRequest) -> web.StreamResponse:
        assert isinstance(request.protocol, HttpConnection)
        return await self._handle_request(request, request.protocol)

    async def _expire_connections(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
            self._table.expire_unauthenticated(time.monotonic())
