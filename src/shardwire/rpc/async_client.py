"""Calls from an event loop to other nodes' control and data ports."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from typing import TypeVar

from shardwire.model import NodeAddress
from shardwire.rpc import frames, protocol
from shardwire.rpc.credentials import get_server_name
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.pool import EXPIRY_INTERVAL, IdleConnections
from shardwire.rpc.sockets import set_socket_options

Reply = TypeVar("Reply")

# A ControlServer always sends Content-Length.
_RESPONSE_HEAD = re.compile(
    rb"HTTP/1\.1 (\d{3}) .*?\r\ncontent-length: (\d{1,10})\r\n", re.I | re.S
)


@dataclass(frozen=True)
class _Stream:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def close(self) -> None:
        self.writer.transport.abort()


class AsyncClient:
    """Pools connections. `timeout` limits the whole call, and cancellation closes its socket."""

    def __init__(self, credentials: NodeCredentials) -> None:
        self._credentials = credentials
        self._idle = IdleConnections(_Stream.close)
        self._expiry_timer: asyncio.TimerHandle | None = None

    async def close(self) -> None:
        self._idle.close_all()

    async def call_control(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
    ) -> Response:
        path = protocol.get_endpoint_path(endpoint.name)
        content = protocol.encode_http_request(path, protocol.encode_json(request), {})
        status, body = await self._call_port(
            address, address.control_port, endpoint.name, content, _read_http_response, timeout
        )
        if status != HTTPStatus.OK:
            raise protocol.decode_json(body, protocol.ErrorMessage).to_exception()
        return protocol.decode_json(body, endpoint.response_type)

    async def call_data(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
    ) -> Response:
        """Call a data endpoint that neither takes nor returns a payload."""
        content = frames.encode_frame(endpoint.name, request)
        frame = await self._call_port(
            address, address.data_port, endpoint.name, content, _read_frame, timeout
        )
        return frames.decode_response(frame, endpoint.response_type)

    async def _call_port(
        self,
        address: NodeAddress,
        port: int,
        endpoint_name: str,
        content: bytes,
        read_reply: Callable[[asyncio.StreamReader], Awaitable[Reply]],
        timeout: float,
    ) -> Reply:
        async def exchange_messages(stream: _Stream) -> Reply:
            try:
                stream.writer.write(content)
                reply = await read_reply(stream.reader)
            except BaseException:
                stream.close()
                raise
            self._idle.add((address, port), stream, time.monotonic())
            self._schedule_expiry()
            return reply

        try:
            async with asyncio.timeout(timeout):
                pooled = self._idle.pop((address, port))
                if pooled is not None and not pooled.writer.is_closing():
                    # The node may have restarted since the connection was last used.
                    with suppress(OSError, EOFError):
                        return await exchange_messages(pooled)
                return await exchange_messages(await self._open_stream(address, port))
        except (OSError, EOFError, asyncio.LimitOverrunError) as error:
            raise protocol.build_unreachable_error(address, port, endpoint_name, error) from error

    async def _open_stream(self, address: NodeAddress, port: int) -> _Stream:
        reader, writer = await asyncio.open_connection(
            address.host,
            port,
            ssl=self._credentials.get_client_context(address.cluster),
            server_hostname=get_server_name(address.node),
        )
        # The socket is None if the node has already closed the connection.
        if (tcp_socket := writer.get_extra_info("socket")) is not None:
            set_socket_options(tcp_socket)
        return _Stream(reader, writer)

    def _schedule_expiry(self) -> None:
        if self._idle and self._expiry_timer is None:
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(EXPIRY_INTERVAL, self._close_expired)

    def _close_expired(self) -> None:
        self._expiry_timer = None
        self._idle.close_expired(time.monotonic())
        self._schedule_expiry()


async def _read_http_response(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    head = _RESPONSE_HEAD.match(await reader.readuntil(b"\r\n\r\n"))
    if head is None:
        raise ConnectionError("the HTTP response has no status or no Content-Length")
    return int(head[1]), await reader.readexactly(int(head[2]))


async def _read_frame(reader: asyncio.StreamReader) -> frames.Frame:
    prefix = frames.parse_prefix(await reader.readexactly(frames.PREFIX_BYTES))
    if prefix.payload_size:
        raise ConnectionError(f"unexpected payload of {prefix.payload_size} bytes")
    return frames.parse_body(prefix, await reader.readexactly(prefix.body_size))
