import socket
import struct
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from shardwire import limits
from shardwire.errors import InvalidRequestError, OverloadedError, VersionMismatchError
from shardwire.rpc.admission import (
    AUTHENTICATION_TIMEOUT_SECONDS,
    CallerBudget,
    ConnectionTable,
    RateLimiter,
)
from shardwire.rpc.connection import Connection
from shardwire.rpc.control_connection import ControlConnection
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.frames import decode_response
from shardwire.rpc.protocol import get_endpoint_path
from tests.rpc.servers import ECHO, TIMEOUT, Text, open_tls_socket, wait_until

TLS_RECORD_START = b"\x16\x03\x01"


def count_sockets():
    return sum(path.is_socket() for path in Path("/proc/self/fd").iterdir())


@pytest.mark.parametrize("sent", [b"", TLS_RECORD_START], ids=["idle", "half-open"])
def test_unauthenticated_connections_are_evicted_and_block_no_client(
    servers, control_client, data_client, monkeypatch, sent
):
    monkeypatch.setattr(limits, "MAX_UNAUTHENTICATED_CONNECTIONS", 20)
    address, baseline = servers.address, count_sockets()
    streams = []
    for port in [address.control_port, address.data_port] * 50:
        streams.append(socket.create_connection((address.host, port), TIMEOUT))
        streams[-1].sendall(sent)

    assert control_client.call(ECHO, Text("text")) == Text("text")
    assert data_client.call(address, ECHO, Text("text"), timeout=TIMEOUT)[0] == Text("text")
    for stream in streams[:60]:
        with suppress(ConnectionResetError), stream.makefile("rb") as file:
            # At most a TLS alert precedes the end of the stream.
            assert len(file.read()) <= 7

    for resource in (*streams, control_client, data_client):
        resource.close()
    wait_until(lambda: count_sockets() <= baseline)


def test_unauthenticated_connection_expires():
    table, (stream, remote) = ConnectionTable(), socket.socketpair()
    with stream, remote:
        table.add(stream, now=0)
        table.expire_unauthenticated(now=AUTHENTICATION_TIMEOUT_SECONDS - 1)
        stream.sendall(b"x")
        table.expire_unauthenticated(now=AUTHENTICATION_TIMEOUT_SECONDS + 1)
        assert [remote.recv(1), remote.recv(1)] == [b"x", b""]


def test_connection_limit_applies_to_each_user(
    authority, servers, data_client, close_after_test, monkeypatch
):
    monkeypatch.setattr(limits, "MAX_CONNECTIONS_PER_USER", 1)
    servers.valid_tokens.add("bob.secret")
    credentials = replace(authority.get_admin_credentials(), token="bob.secret")
    other_client = close_after_test(DataClient(credentials))
    with data_client.open_call(servers.address, ECHO, Text(), timeout=TIMEOUT):
        with pytest.raises(OverloadedError, match="user 'admin' is at the limit of 1 connections"):
            data_client.call(servers.address, ECHO, Text(), timeout=TIMEOUT)
        assert other_client.call(servers.address, ECHO, Text(), timeout=TIMEOUT)[0] == Text()


def test_rate_limit_applies_to_each_user_and_refills():
    limiter = RateLimiter()
    for _ in range(limits.MAX_REQUESTS_PER_SECOND):
        limiter.admit_request("alice", now=0)
    with pytest.raises(OverloadedError, match="'alice'"):
        limiter.admit_request("alice", now=0)
    limiter.admit_request("bob", now=0)
    limiter.admit_request("alice", now=0.01)


def test_client_retries_requests_above_the_rate_limit(servers, control_client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_REQUESTS_PER_SECOND", 5)
    errors = []
    servers.control.observers.append(lambda name, seconds, error: errors.append(error))
    while "OverloadedError" not in errors:
        assert control_client.call(ECHO, Text("text")) == Text("text")


def test_payload_above_the_buffer_budget_is_refused(servers, data_client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BUFFERED_PAYLOAD_BYTES", 100)
    for _ in range(2):
        data_client.call(servers.address, ECHO, Text(), timeout=TIMEOUT, payload=[bytes(100)])
    with pytest.raises(OverloadedError, match="101 bytes"):
        data_client.call(servers.address, ECHO, Text(), timeout=TIMEOUT, payload=[bytes(101)])


@pytest.mark.parametrize(
    ("version", "message_size", "payload_size", "error", "message"),
    [
        (1, 0, 0, VersionMismatchError, "version 1, but only 6"),
        (6, limits.MAX_MESSAGE_BYTES + 1, 0, InvalidRequestError, "message size"),
        (6, 0, limits.MAX_PAYLOAD_BYTES + 1, InvalidRequestError, "payload size"),
    ],
)
def test_frame_is_refused_by_its_prefix(
    servers, version, message_size, payload_size, error, message
):
    address = servers.address
    with open_tls_socket(address, address.data_port, servers.credentials) as stream:
        stream.sendall(struct.pack("<4sHBBIQ", b"SHWR", version, 1, 4, message_size, payload_size))
        with pytest.raises(error, match=message):
            decode_response(Connection(stream, tls=True).receive_frame(), Text)


def test_control_request_is_refused_by_its_declared_size(servers):
    address, size = servers.address, limits.MAX_REQUEST_BYTES + 1
    with open_tls_socket(address, address.control_port, servers.credentials) as stream:
        stream.sendall(b"POST /v4/echo HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n" % size)
        assert stream.recv(4096).startswith(b"HTTP/1.1 400")


def test_control_version_mismatch_names_both_versions(servers, close_after_test):
    connection = close_after_test(ControlConnection(servers.address, servers.credentials, TIMEOUT))
    _, body = connection.post("/v1/echo", b"{}", {}, lambda is_queued: TIMEOUT)
    assert b"received protocol version 1, but only 4 is supported" in body


@pytest.mark.parametrize("version", [2, 3])
def test_control_port_refuses_earlier_releases(servers, close_after_test, version):
    """PV1, OS8: either side would ignore the other's new fields, or report them as malformed."""
    connection = close_after_test(ControlConnection(servers.address, servers.credentials, TIMEOUT))
    _, body = connection.post(f"/v{version}/echo", b"{}", {}, lambda is_queued: TIMEOUT)
    assert b'"VersionMismatchError"' in body
    assert not get_endpoint_path("arrays.drop").startswith(f"/v{version}/")


def test_caller_exhausts_only_its_own_budget():
    budget = CallerBudget("message", 100)
    first, second = Caller(Access.USER, "first"), Caller(Access.USER, "second")
    for _ in range(2):
        with (
            budget.reserve_bytes(first, 100),
            budget.reserve_bytes(second, 100),
            pytest.raises(OverloadedError, match="100 of 100"),
            budget.reserve_bytes(first, 1),
        ):
            pass
