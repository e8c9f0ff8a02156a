"""One blocking HTTPS connection to a control port."""

import errno
import os
import select
import socket
from collections.abc import Callable, Mapping
from contextlib import suppress
from http import HTTPStatus

from shardwire.model.metadata import NodeAddress
from shardwire.rpc.credentials import Credentials, get_server_name
from shardwire.rpc.http import HEAD_END, encode_request, parse_head
from shardwire.rpc.protocol import QUEUED_RESPONSE
from shardwire.rpc.sockets import TLS_RECORD_BYTES, create_socket

_WAIT_SECONDS = 0.25


class ControlConnection:
    def __init__(
        self,
        address: NodeAddress,
        credentials: Credentials,
        timeout: float,
        report_silence: Callable[[float], None] = lambda seconds: None,
    ) -> None:
        """Calls `report_silence` at each interval in which the node does not answer."""
        wait_count = 0

        def count_wait() -> None:
            nonlocal wait_count
            wait_count += 1
            if wait_count * _WAIT_SECONDS >= timeout:
                raise TimeoutError("timed out")
            report_silence(_WAIT_SECONDS)

        context = credentials.get_client_context(address.cluster)
        with create_socket(address.host) as stream:
            stream.setblocking(False)
            error_number = stream.connect_ex((address.host, address.control_port))
            if error_number == errno.EINPROGRESS:
                poller = select.poll()
                poller.register(stream, select.POLLOUT)
                while not poller.poll(1000 * _WAIT_SECONDS):
                    count_wait()
                error_number = stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            if error_number:
                raise OSError(error_number, os.strerror(error_number))
            stream.settimeout(_WAIT_SECONDS)
            self._stream = context.wrap_socket(
                stream, server_hostname=get_server_name(address.node), do_handshake_on_connect=False
            )
        try:
            while True:
                with suppress(TimeoutError):
                    return self._stream.do_handshake()
                count_wait()
        except BaseException:
            self.close()
            raise

    @property
    def is_closed(self) -> bool:
        return self._stream.fileno() < 0

    def close(self) -> None:
        self._stream.close()

    def is_open(self) -> bool:
        """An idle connection becomes readable only when the node closes it."""
        if self.is_closed:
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
        report_answer: Callable[[], None] = lambda: None,
    ) -> tuple[int, bytes]:
        """Return the status and body. Each heartbeat calls get_timeout(is_queued) again."""
        self._set_timeout(get_timeout(False))
        self._stream.sendall(encode_request(path, body, headers))
        received, status = bytearray(), HTTPStatus.PROCESSING.value
        head = bytearray()
        while status == HTTPStatus.PROCESSING:
            self._set_timeout(get_timeout(head + HEAD_END == QUEUED_RESPONSE))
            while HEAD_END not in received:
                received += self._receive_record()
            head, _, received = received.partition(HEAD_END)
            status, length = parse_head(head + HEAD_END)
            report_answer()
        if length is None:
            raise ConnectionError("the HTTP response has no Content-Length")
        while len(received) < length:
            received += self._receive_record()
        if b"\r\nconnection: close" in head.lower():
            self.close()
        return status, bytes(received)

    def _set_timeout(self, seconds: float) -> None:
        # This call releases the GIL, which is slow to regain in a process with many threads.
        if seconds != self._stream.gettimeout():
            self._stream.settimeout(seconds)

    def _receive_record(self) -> bytes:
        if not (record := self._stream.recv(TLS_RECORD_BYTES)):
            raise ConnectionResetError("connection closed")
        return record
