"""Unary gRPC calls, multiplexed on one HTTP/2 connection (RFC 9113).

The h2 and grpcio libraries need three to five times the CPU time per call. journal/command-costs.md
has the measurements.
"""

import asyncio
import math
import ssl
import struct
from dataclasses import dataclass, field
from typing import cast
from urllib.parse import unquote, urlsplit

import hpack

from shardwire.rpc.sockets import set_socket_options

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
# The 24-bit payload size and the frame type, the flags, and the stream ID.
_FRAME_HEADER = struct.Struct(">IBI")
_SETTING = struct.Struct(">HI")
# The compression flag and the size.
_MESSAGE_HEADER = struct.Struct(">BI")

_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_END_STREAM, _ACK, _END_HEADERS, _PADDED = 1, 1, 4, 8
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _INITIAL_WINDOW_SIZE = 1, 2, 4

_MAX_FRAME_BYTES = 16_384
_DEFAULT_WINDOW_BYTES = 65_535
_RECEIVE_WINDOW_BYTES = 1 << 30
_MAX_STREAM_ID = 1 << 30
# Without a header table, header blocks are independent, and only those of errors need decoding.
_CLIENT_SETTINGS = {
    _HEADER_TABLE_SIZE: 0,
    _ENABLE_PUSH: 0,
    _INITIAL_WINDOW_SIZE: _RECEIVE_WINDOW_BYTES,
}


class GrpcError(OSError):
    """The server ended a call without a response message."""


@dataclass
class _Stream:
    result: asyncio.Future[bytes]
    unsent: memoryview
    # The send window, relative to the server's initial window size.
    window_offset: int = 0
    received: bytearray = field(default_factory=bytearray)


class GrpcConnection(asyncio.Protocol):
    """Calls the method at `url`. It connects in the background, and cannot reconnect."""

    _transport: asyncio.Transport

    def __init__(self, url: str, metadata: dict[str, str], ssl_context: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":path": parts.path,
            ":authority": parts.netloc,
            "content-type": "application/grpc",
            "te": "trailers",
        }
        self._header_block = hpack.Encoder().encode(
            [hpack.NeverIndexedHeaderTuple(*item) for item in (headers | metadata).items()],
            huffman=False,
        )
        self.accepts_calls = True
        self._loop = asyncio.get_running_loop()
        self._silence_start_time = self._loop.time()
        self._streams: dict[int, _Stream] = {}
        self._next_stream_id = 1
        self._send_window = self._initial_stream_window = _DEFAULT_WINDOW_BYTES
        self._receive_window = _DEFAULT_WINDOW_BYTES
        self._buffer = bytearray()
        self._opening = asyncio.create_task(
            self._open_transport(parts.hostname or "", parts.port or 443, ssl_context)
        )

    @property
    def silent_seconds(self) -> float:
        """The time since the first request that followed the server's latest bytes."""
        return max(0.0, self._loop.time() - self._silence_start_time)

    async def wait_until_open(self) -> None:
        if not self._opening.done():
            await asyncio.wait([self._opening])
        error = None if self._opening.cancelled() else self._opening.result()
        if error or self._opening.cancelled() or self._transport.is_closing():
            raise error or ConnectionResetError("connection closed")

    async def call_method(self, message: bytes) -> bytes:
        """Return the response or raise OSError. Call it directly after `wait_until_open`."""
        stream_id = self._next_stream_id
        self._next_stream_id += 2
        self.accepts_calls &= stream_id < _MAX_STREAM_ID
        self._silence_start_time = min(self._silence_start_time, self._loop.time())
        content = memoryview(_MESSAGE_HEADER.pack(False, len(message)) + message)
        stream = self._streams[stream_id] = _Stream(self._loop.create_future(), content)
        headers = _encode_frame(_HEADERS, _END_HEADERS, stream_id, self._header_block)
        self._send_bytes(headers + self._take_data_frames(stream_id, stream))
        try:
            return await stream.result
        finally:
            del self._streams[stream_id]
            if stream.result.cancelled():
                self._send_bytes(_encode_frame(_RST_STREAM, 0, stream_id, bytes(4)))

    def close(self) -> None:
        self.accepts_calls = False
        self._opening.cancel()
        if hasattr(self, "_transport"):
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if (tcp_socket := transport.get_extra_info("socket")) is not None:
            set_socket_options(tcp_socket)
        settings = b"".join(_SETTING.pack(*item) for item in _CLIENT_SETTINGS.items())
        self._send_bytes(_PREFACE + _encode_frame(_SETTINGS, 0, 0, settings))
        self._consume_receive_window(0)

    def connection_lost(self, exc: Exception | None) -> None:
        self.accepts_calls = False
        for stream in self._streams.values():
            if not stream.result.done():
                stream.result.set_exception(ConnectionResetError(f"connection closed: {exc}"))

    def data_received(self, data: bytes) -> None:
        self._silence_start_time = math.inf
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _FRAME_HEADER.size:
            size_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(buffer)
            stop = _FRAME_HEADER.size + (size_and_type >> 8)
            if len(buffer) < stop:
                return
            payload = bytes(buffer[_FRAME_HEADER.size : stop])
            del buffer[:stop]
            if not stream_id:
                self._handle_connection_frame(size_and_type & 0xFF, flags, payload)
            elif stream := self._streams.get(stream_id):
                self._handle_stream_frame(stream, size_and_type & 0xFF, flags, payload)
            if size_and_type & 0xFF == _DATA:
                self._consume_receive_window(len(payload))

    async def _open_transport(
        self, host: str, port: int, ssl_context: ssl.SSLContext
    ) -> OSError | None:
        ssl_context.set_alpn_protocols(["h2"])
        try:
            await self._loop.create_connection(lambda: self, host, port, ssl=ssl_context)
        except OSError as error:
            self.accepts_calls = False
            return error
        return None

    def _handle_connection_frame(self, frame_type: int, flags: int, payload: bytes) -> None:
        if frame_type == _WINDOW_UPDATE:
            self._send_window += int.from_bytes(payload)
            self._resume_sending()
        elif frame_type == _SETTINGS and not flags & _ACK:
            self._initial_stream_window = dict(_SETTING.iter_unpack(payload)).get(
                _INITIAL_WINDOW_SIZE, self._initial_stream_window
            )
            self._send_bytes(_encode_frame(_SETTINGS, _ACK, 0, b""))
            self._resume_sending()
        elif frame_type == _PING and not flags & _ACK:
            self._send_bytes(_encode_frame(_PING, _ACK, 0, payload))
        elif frame_type == _GOAWAY:
            self.accepts_calls = False

    def _handle_stream_frame(
        self, stream: _Stream, frame_type: int, flags: int, payload: bytes
    ) -> None:
        if stream.result.done():
            return
        if flags & _PADDED:
            payload = payload[1 : len(payload) - payload[0]]
        if frame_type == _DATA:
            stream.received += payload
            size = int.from_bytes(stream.received[1 : _MESSAGE_HEADER.size])
            # A unary call that fails has no message, so the trailers add no information.
            if len(stream.received) == _MESSAGE_HEADER.size + size:
                stream.result.set_result(bytes(stream.received[_MESSAGE_HEADER.size :]))
        elif frame_type == _WINDOW_UPDATE:
            stream.window_offset += int.from_bytes(payload)
            self._resume_sending()
        elif frame_type == _HEADERS and flags & _END_STREAM:
            stream.result.set_exception(GrpcError(_describe_trailers(payload)))
        elif frame_type == _RST_STREAM:
            stream.result.set_exception(GrpcError(f"HTTP/2 error {int.from_bytes(payload)}"))

    def _consume_receive_window(self, byte_count: int) -> None:
        self._receive_window -= byte_count
        if self._receive_window < _RECEIVE_WINDOW_BYTES // 2:
            self._receive_window += _RECEIVE_WINDOW_BYTES
            self._send_bytes(_encode_frame(_WINDOW_UPDATE, 0, 0, _RECEIVE_WINDOW_BYTES.to_bytes(4)))

    def _resume_sending(self) -> None:
        for stream_id, stream in self._streams.items():
            if stream.unsent:
                self._send_bytes(self._take_data_frames(stream_id, stream))

    def _take_data_frames(self, stream_id: int, stream: _Stream) -> bytes:
        """Return as much of the request as the flow control windows allow."""
        frames = []
        while stream.unsent:
            window = min(self._send_window, self._initial_stream_window + stream.window_offset)
            if (size := min(window, len(stream.unsent), _MAX_FRAME_BYTES)) <= 0:
                break
            payload, stream.unsent = stream.unsent[:size], stream.unsent[size:]
            self._send_window -= size
            stream.window_offset -= size
            flags = 0 if stream.unsent else _END_STREAM
            frames.append(_encode_frame(_DATA, flags, stream_id, payload))
        return b"".join(frames)

    def _send_bytes(self, content: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(content)


def _encode_frame(
    frame_type: int, flags: int, stream_id: int, payload: bytes | memoryview
) -> bytes:
    return _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


def _describe_trailers(header_block: bytes) -> str:
    trailers = {str(name): str(value) for name, value in hpack.Decoder().decode(header_block)}
    return unquote(trailers.get("grpc-message", str(trailers)))
