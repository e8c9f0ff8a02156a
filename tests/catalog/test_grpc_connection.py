"""The HTTP/2 client against the h2 library, which raises on any protocol violation."""

import asyncio
import ssl
from contextlib import asynccontextmanager

import pytest
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.settings import SettingCodes

from shardwire.catalog import grpc_connection
from shardwire.catalog.grpc_connection import GrpcConnection, GrpcError
from shardwire.catalog.protobuf import encode_bytes_field, encode_integer_field, iterate_fields
from shardwire.security.credentials import ClusterAuthority


class EchoServer(asyncio.Protocol):
    """Returns each message, unless its text names another response."""

    def connection_made(self, transport):
        self.transport, self.requests, self.responses, self.event_types = transport, {}, {}, set()
        self.state = H2Connection(H2Configuration(client_side=False))
        self.state.initiate_connection()
        self.state.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 20_000})
        self.state.ping(b"12345678")
        transport.write(self.state.data_to_send())

    def data_received(self, data):
        for event in self.state.receive_data(data):
            self.event_types.add(type(event))
            if isinstance(event, events.DataReceived):
                self.requests[event.stream_id] = (
                    self.requests.get(event.stream_id, b"") + event.data
                )
                self.state.acknowledge_received_data(len(event.data), event.stream_id)
            elif isinstance(event, events.StreamEnded):
                self.start_response(event.stream_id, self.requests[event.stream_id])
        for stream_id in self.responses:
            self.continue_response(stream_id)
        self.transport.write(self.state.data_to_send())

    def start_response(self, stream_id, request):
        match request[5:]:
            case b"error":
                trailers = [(":status", "200"), ("grpc-message", "etcdserver: no%20leader")]
                self.state.send_headers(stream_id, trailers, end_stream=True)
            case b"reset":
                self.state.reset_stream(stream_id, 7)
            case b"close":
                self.transport.abort()
            case b"goaway":
                self.state.send_headers(stream_id, [(":status", "200")])
                self.state.send_data(stream_id, request, pad_length=3)
                self.state.close_connection()
            case text if text != b"ignore":
                self.state.send_headers(stream_id, [(":status", "200")])
                self.responses[stream_id] = request

    def continue_response(self, stream_id):
        while unsent := self.responses[stream_id]:
            if not (size := min(self.state.local_flow_control_window(stream_id), 16_384)):
                return
            self.state.send_data(stream_id, unsent[:size])
            self.responses[stream_id] = unsent[size:]


@asynccontextmanager
async def open_connection(directory):
    files = ClusterAuthority.create("etcd", directory).issue_etcd_certificate(0, ["127.0.0.1"])
    server_context, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), EchoServer()
    server_context.load_cert_chain(files.certificate_file, files.key_file)
    loop = asyncio.get_running_loop()
    listener = await loop.create_server(lambda: server, "127.0.0.1", 0, ssl=server_context)
    url = f"https://127.0.0.1:{listener.sockets[0].getsockname()[1]}/echo"
    connection = GrpcConnection(url, {}, ssl.create_default_context(cafile=files.ca_file))
    async with listener, asyncio.timeout(30):
        await connection.wait_until_open()
        yield connection, server
        connection.close()


def test_concurrent_messages_exceed_the_windows_in_both_directions(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_connection, "_RECEIVE_WINDOW_BYTES", 200_000)
    messages = [b"", *(bytes([index]) * 300_000 for index in range(4))]

    async def call_concurrently():
        async with open_connection(tmp_path / "credentials") as (connection, _):
            return await asyncio.gather(*map(connection.call_method, messages))

    assert asyncio.run(call_concurrently()) == messages


def test_failed_and_cancelled_calls_leave_the_connection_usable_until_goaway(tmp_path):
    async def make_calls():
        async with open_connection(tmp_path / "credentials") as (connection, server):
            ignored = asyncio.create_task(connection.call_method(b"ignore"))
            for message, error in [(b"error", "etcdserver: no leader"), (b"reset", "error 7")] * 2:
                with pytest.raises(GrpcError, match=error):
                    await connection.call_method(message)
            ignored.cancel()
            await asyncio.wait([ignored])
            assert connection.accepts_calls
            assert await connection.call_method(b"goaway") == b"goaway"
            assert not connection.accepts_calls
            assert {events.PingAckReceived, events.StreamReset} <= server.event_types

    asyncio.run(make_calls())


def test_closed_connection_fails_open_and_later_calls(tmp_path):
    async def make_calls():
        async with open_connection(tmp_path / "credentials") as (connection, _):
            with pytest.raises(ConnectionResetError):
                await connection.call_method(b"close")
            with pytest.raises(ConnectionResetError):
                await connection.wait_until_open()

    asyncio.run(make_calls())


def test_protobuf_fields_round_trip_and_reject_truncation():
    integers = [0, 1, 127, 128, 16_383, 16_384, 2**64 - 1]
    message = b"".join(encode_integer_field(15, value) for value in integers)
    message += encode_bytes_field(1, bytes(300))

    assert encode_integer_field(1, 150) == b"\x08\x96\x01"
    assert list(iterate_fields(message)) == [*((15, value) for value in integers), (1, bytes(300))]
    with pytest.raises(ValueError, match="truncated"):
        list(iterate_fields(message[:-1]))
