"""Calls from a control process to other nodes' control and data ports."""

import asyncio
import ssl
from dataclasses import dataclass

import aiohttp
from yarl import URL

from shardwire.model import NodeAddress
from shardwire.rpc import frames, protocol
from shardwire.rpc.credentials import get_server_name
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.rpc.node_credentials import NodeCredentials


@dataclass(frozen=True)
class _Stream:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class AsyncClient:
    """Pools connections. `timeout` limits the whole call, and cancellation closes its socket."""

    def __init__(self, credentials: NodeCredentials) -> None:
        self._credentials = credentials
        self._session: aiohttp.ClientSession | None = None
        # Each idle data connection maps to the timer that closes it.
        self._idle_streams: dict[NodeAddress, dict[_Stream, asyncio.TimerHandle]] = {}

    async def close(self) -> None:
        for address, streams in self._idle_streams.items():
            for stream in list(streams):
                self._close_idle_stream(address, stream)
        if self._session is not None:
            await self._session.close()

    async def call_control(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
    ) -> Response:
        content = protocol.encode_json(request)
        try:
            async with asyncio.timeout(timeout):
                try:
                    is_success, body = await self._post(address, endpoint.name, content)
                except aiohttp.ClientConnectorError:
                    raise
                except aiohttp.ClientConnectionError:
                    # The pooled connection was stale.
                    is_success, body = await self._post(address, endpoint.name, content)
        except (OSError, aiohttp.ClientError) as error:
            raise protocol.build_unreachable_error(
                address, address.control_port, endpoint.name, error
            ) from error
        if not is_success:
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
        try:
            async with asyncio.timeout(timeout):
                frame = await self._send_frame(address, content)
        except (OSError, EOFError) as error:
            raise protocol.build_unreachable_error(
                address, address.data_port, endpoint.name, error
            ) from error
        return frames.decode_response(frame, endpoint.response_type)

    async def _post(self, address: NodeAddress, name: str, content: bytes) -> tuple[bool, bytes]:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    limit=0, keepalive_timeout=protocol.CLIENT_IDLE_TIMEOUT
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            )
        path = protocol.get_endpoint_path(name)
        async with self._session.post(
            URL.build(scheme="https", host=address.host, port=address.control_port, path=path),
            data=content,
            ssl=self._credentials.get_client_context(address.cluster),
            server_hostname=get_server_name(address.node),
            allow_redirects=False,
        ) as response:
            return response.ok, await response.read()

    async def _send_frame(self, address: NodeAddress, content: bytes) -> frames.Frame:
        if idle_streams := self._idle_streams.get(address):
            stream, timer = idle_streams.popitem()
            timer.cancel()
            try:
                if not stream.writer.is_closing():
                    return await self._exchange_frames(address, stream, content)
            except (ConnectionError, EOFError, ssl.SSLError):
                pass  # The pooled connection was stale.
        reader, writer = await asyncio.open_connection(
            address.host,
            address.data_port,
            ssl=self._credentials.get_client_context(address.cluster),
            server_hostname=get_server_name(address.node),
        )
        return await self._exchange_frames(address, _Stream(reader, writer), content)

    async def _exchange_frames(
        self, address: NodeAddress, stream: _Stream, content: bytes
    ) -> frames.Frame:
        try:
            stream.writer.write(content)
            prefix = frames.parse_prefix(await stream.reader.readexactly(frames.PREFIX_BYTES))
            if prefix.payload_size:
                raise ConnectionError(f"unexpected payload of {prefix.payload_size} bytes")
            body = await stream.reader.readexactly(prefix.body_size)
        except BaseException:
            stream.writer.transport.abort()
            raise
        self._idle_streams.setdefault(address, {})[stream] = asyncio.get_running_loop().call_later(
            protocol.CLIENT_IDLE_TIMEOUT, self._close_idle_stream, address, stream
        )
        return frames.parse_body(prefix, body)

    def _close_idle_stream(self, address: NodeAddress, stream: _Stream) -> None:
        self._idle_streams[address].pop(stream).cancel()
        stream.writer.transport.abort()
