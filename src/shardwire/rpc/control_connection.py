"""One blocking HTTPS connection to a control port."""

import http.client
import select
from collections.abc import Callable, Mapping

from shardwire.model import NodeAddress
from shardwire.rpc.credentials import Credentials, get_server_name
from shardwire.rpc.http import encode_request
from shardwire.rpc.protocol import HEARTBEAT_RESPONSE
from shardwire.rpc.sockets import create_socket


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
        self, path: str, body: bytes, headers: Mapping[str, str], get_timeout: Callable[[], float]
    ) -> tuple[int, bytes]:
        """Return the status and body. Calls `get_timeout` again after each heartbeat."""
        self._stream.settimeout(get_timeout())
        self._stream.sendall(encode_request(path, body, headers))
        with http.client.HTTPResponse(self._stream, method="POST") as response:
            # A heartbeat is one TLS record, so peek returns all of it or none of it.
            while response.fp.peek().startswith(HEARTBEAT_RESPONSE):
                response.fp.read(len(HEARTBEAT_RESPONSE))
                self._stream.settimeout(get_timeout())
            response.begin()
            content = response.read()
        if response.will_close:
            self.close()
        return response.status, content
