"""Calls from an event loop to other nodes' control and data ports."""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from http import HTTPStatus

from shardwire.errors import (
    ErrorReason,
    NodeUnreachableError,
    PermissionDeniedError,
    VersionMismatchError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc import frames, http, protocol
from shardwire.rpc.credentials import create_tls_context, get_server_name
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.rpc.inactivity import InactivityTimer
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.resolver import resolve_host_async
from shardwire.rpc.sockets import set_socket_options
from shardwire.rpc.stream_pool import Reply, Stream, StreamPool
from shardwire.rpc.suspects import Suspects

# In TLS 1.3, a client completes its handshake before the server rejects its certificate.
_REJECTION_ERRORS = (ConnectionResetError, BrokenPipeError, EOFError, ssl.SSLError)
# One TLS record.
_READ_BYTES = 16 << 10


class AsyncClient:
    """Pools connections. `timeout` limits the whole call, and a call can be cancelled."""

    def __init__(self, credentials: NodeCredentials, suspects: Suspects | None = None) -> None:
        # The nodes whose data port failed a call.
        self.suspects = Suspects() if suspects is None else suspects
        self._credentials = credentials
        self._connect_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._pool = StreamPool(self._open_stream)

    async def close(self) -> None:
        self._pool.close()

    async def call_control(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
        is_mutation: bool = False,
        inactivity_timer: InactivityTimer | None = None,
    ) -> Response:
        """A mutation is sent at most once, so an error in the reply describes its only delivery.

        With `inactivity_timer`, `timeout` limits only silence, and the node sends heartbeats.
        """
        deadline = asyncio.get_running_loop().time() + timeout
        path = protocol.get_endpoint_path(endpoint.name)
        read_response: Callable[[asyncio.StreamReader], Awaitable[tuple[int, bytes]]]
        if inactivity_timer is None:
            headers, read_response = {protocol.TIMEOUT_HEADER: f"{timeout:.3f}"}, http.read_response
        else:
            headers = {protocol.HEARTBEAT_HEADER: "1"}
            read_response = partial(
                http.read_long_response, record_activity=inactivity_timer.record_activity
            )
        if token := self._credentials.get_token(address.cluster):
            headers["Authorization"] = f"Bearer {token}"
        content = http.encode_request(path, protocol.encode_json(request), headers)
        try:
            status, body = await self._call_port(
                address,
                address.control_port,
                endpoint.name,
                content,
                read_response,
                timeout,
                may_resend=not is_mutation,
                inactivity_timer=inactivity_timer,
            )
        except NodeUnreachableError as error:
            is_peer = address.cluster != self._credentials.cluster
            if is_peer and isinstance(error.__cause__, _REJECTION_ERRORS):
                await self._check_trust(address, deadline)
            raise
        if status != HTTPStatus.OK:
            with _convert_mismatch(self._credentials, address, address.control_port, endpoint.name):
                raise protocol.decode_json(body, protocol.ErrorMessage).to_exception()
        return protocol.decode_json(body, endpoint.response_type)

    async def call_data(
        self,
        address: NodeAddress,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float,
        inactivity_timer: InactivityTimer | None = None,
        record_bytes: Callable[[int], None] | None = None,
    ) -> Response:
        """Call a data endpoint that neither takes nor returns a payload.

        With `inactivity_timer`, `timeout` limits only its silence. While a large response arrives,
        `record_bytes` gets the number of its bytes so far.
        """
        content = frames.encode_frame(endpoint.name, request)
        read_frame = partial(_read_frame, record_bytes=record_bytes)
        try:
            with _convert_mismatch(self._credentials, address, address.data_port, endpoint.name):
                frame = await self._call_port(
                    *(address, address.data_port, endpoint.name, content, read_frame, timeout),
                    inactivity_timer=inactivity_timer,
                )
        except NodeUnreachableError:
            self.suspects.add(address)
            raise
        self.suspects.discard(address)
        return frames.decode_response(frame, endpoint.response_type)

    async def _call_port(
        self,
        address: NodeAddress,
        port: int,
        endpoint_name: str,
        content: bytes,
        read_reply: Callable[[asyncio.StreamReader], Awaitable[Reply]],
        timeout: float,
        may_resend: bool = True,
        inactivity_timer: InactivityTimer | None = None,
    ) -> Reply:
        # A reload replaces the context, and may have removed the CA that verified a pooled stream.
        target = address, port, self._credentials.get_client_context(address.cluster)
        if not self._pool.has_idle_stream(target):
            # Hundreds of TLS handshakes at once would block the event loop for seconds, so each
            # iteration starts at most one per endpoint. `timeout` does not cover this local wait.
            async with self._connect_locks[endpoint_name]:
                await asyncio.sleep(0)
        limit_time = inactivity_timer.limit_inactivity if inactivity_timer else asyncio.timeout
        try:
            async with limit_time(timeout):
                return await self._pool.send_request(
                    target, endpoint_name, content, read_reply, may_resend
                )
        except (OSError, EOFError, asyncio.LimitOverrunError) as error:
            raise protocol.build_unreachable_error(address, port, endpoint_name, error) from error

    async def _check_trust(self, address: NodeAddress, deadline: float) -> None:
        """Raise PermissionDeniedError if the node says that it does not trust this node's CA."""
        issuer = self._credentials.get_issuer()
        authorities = self._credentials.get_client_context(address.cluster).get_ca_certs(True)
        pem = "".join(map(ssl.DER_cert_to_PEM_cert, authorities))
        anonymous_context = create_tls_context(ssl.PROTOCOL_TLS_CLIENT, pem)
        with suppress(OSError, EOFError, asyncio.LimitOverrunError):
            async with asyncio.timeout_at(deadline):
                reader, writer = await _connect(address, address.control_port, anonymous_context)
                with closing(writer):
                    headers = {protocol.ISSUER_HEADER: issuer}
                    writer.write(http.encode_request("/", b"", headers))
                    status, _ = await http.read_response(reader)
            if status == HTTPStatus.FORBIDDEN:
                raise PermissionDeniedError(
                    f"cluster {address.cluster!r} does not trust cluster "
                    f"{self._credentials.cluster!r}: its node at {address.host} rejects "
                    f"certificates from {issuer!r}. Its operator must run `shardwire trust` "
                    "and reload its nodes",
                    reason=ErrorReason.UNTRUSTED_ISSUER,
                )

    async def _open_stream(self, target: tuple[NodeAddress, int, ssl.SSLContext]) -> Stream:
        reader, writer = await _connect(*target)
        # The socket is None if the node has already closed the connection.
        if (tcp_socket := writer.get_extra_info("socket")) is not None:
            set_socket_options(tcp_socket)
        address, port, _ = target
        if port == address.data_port and (token := self._credentials.get_token(address.cluster)):
            with ExitStack() as on_failure:
                on_failure.callback(writer.close)
                message = protocol.TokenMessage(token)
                writer.write(frames.encode_frame(protocol.AUTHENTICATE.name, message))
                frames.decode_response(await _read_frame(reader), Empty)
                on_failure.pop_all()
        return Stream(reader, writer)


async def is_host_reachable(address: NodeAddress) -> bool:
    """Return whether the node's kernel accepts or refuses a connection. This has no timeout."""
    try:
        host = await resolve_host_async(address.host)
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(asyncio.Protocol, host, address.control_port)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    transport.abort()
    return True


def is_trust_rejection(error: Exception) -> bool:
    """Whether `error` is one node's rejection of this node's CA, as opposed to a missing grant."""
    return isinstance(error, PermissionDeniedError) and error.reason == ErrorReason.UNTRUSTED_ISSUER


@contextmanager
def _convert_mismatch(
    credentials: NodeCredentials, address: NodeAddress, port: int, endpoint_name: str
) -> Iterator[None]:
    """A member with another protocol version is unreachable, so that calls go to other nodes."""
    try:
        yield
    except VersionMismatchError as error:
        if address.cluster != credentials.cluster or error.reason != ErrorReason.PROTOCOL_VERSION:
            raise
        raise protocol.build_unreachable_error(address, port, endpoint_name, error) from error


async def _connect(
    address: NodeAddress, port: int, context: ssl.SSLContext
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    host = await resolve_host_async(address.host)
    server_name = get_server_name(address.node)
    return await asyncio.open_connection(host, port, ssl=context, server_hostname=server_name)


async def _read_frame(
    reader: asyncio.StreamReader, record_bytes: Callable[[int], None] | None = None
) -> frames.Frame:
    prefix = frames.parse_prefix(await reader.readexactly(frames.PREFIX_BYTES))
    if prefix.payload_size:
        raise ConnectionError(f"unexpected payload of {prefix.payload_size} bytes")
    if record_bytes is None or prefix.body_size <= _READ_BYTES:
        return frames.parse_body(prefix, await reader.readexactly(prefix.body_size))
    parts = []
    for start in range(0, prefix.body_size, _READ_BYTES):
        parts.append(await reader.readexactly(min(_READ_BYTES, prefix.body_size - start)))
        record_bytes(start + len(parts[-1]))
    return frames.parse_body(prefix, b"".join(parts))
