"""One blocking HTTPS connection to a control port."""

import select
from collections.abc import Callable, Mapping
from http import HTTPStatus

from shardwire.model import NodeAddress
from shardwire.rpc.credentials import Credentials, get_server_name
from shardwire.rpc.http import HEAD_END, encode_request, parse_head
from shardwire.rpc.protocol import QUEUED_RESPONSE
from shardwire.rpc.sockets import create_socket

_TLS_RECORD_BYTES = 16 << 10


class ControlConnection:
    def __init__(self, address: NodeAddress, credentials: Credentials, timeout: float) -> None:
        self._stream = credentials.get_client_context(address.cluster).wrap_socket(
            create_socket(address.host), server_hostname=get_server_name(address.node)
        )
        try:
            self._stream.settimeout(timeout)
            self._stream.connect((address.host, address.control_port))
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._stream.close()

    def is_open(self) -> bool:
        """An idle connection becomes readable only when the node closes it."""
        if self._stream.fileno() < 0:
            return False
        poller = select.poll()
        poller.register(self._stream, select.POLLIN)
        return not poller.poll(0)

    def post(
        self,
        path: str,
        body: bytes,
        headers: Mapping[str, str],
        get_timeout: Callable[[bool], float],
    ) -> tuple[int, bytes]:
        """Return the status and body. Each heartbeat calls get_timeout(is_queued) again."""
        self._stream.settimeout(get_timeout(False))
        self._stream.sendall(encode_request(path, body, headers))
        received, status = bytearray(), HTTPStatus.PROCESSING.value
        head = bytearray()
        while status == HTTPStatus.PROCESSING:
            self._stream.settimeout(get_timeout(head + HEAD_END == QUEUED_RESPONSE))
            while HEAD_END not in received:
                received += self._receive_record()
            head, _, received = received.partition(HEAD_END)
            status, length = parse_head(head + HEAD_END)
        if length is None:
            raise ConnectionError("the HTTP response has no Content-Length")
        while len(received) < length:
            received += self._receive_record()
        if b"\r\nconnection: close" in head.lower():
            self.close()
        return status, bytes(received)

    def _receive_record(self) -> bytes:
        if not (record := self._stream.recv(_TLS_RECORD_BYTES)):
            raise ConnectionResetError("connection closed")
        return record
