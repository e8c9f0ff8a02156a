"""Control and data servers on loopback ports, with no services behind them."""

import asyncio
import socket
import threading
from contextlib import suppress
from functools import partial

import uvloop
from msgspec import Struct

from shardwire.config import CatalogConfig, NodeConfig, PeerConfig
from shardwire.errors import PermissionDeniedError
from shardwire.rpc.control_server import ControlServer
from shardwire.rpc.credentials import get_server_name
from shardwire.rpc.data_server import DataServer
from shardwire.rpc.endpoint import Access, Caller, Endpoint
from shardwire.rpc.node_credentials import NodeCredentials
from tests import polling

TIMEOUT = 30


class Text(Struct, frozen=True):
    text: str = ""


def declare_endpoint(name):
    return Endpoint(name, Text, Text, Access.USER | Access.NODE | Access.PEER)


ECHO = declare_endpoint("echo")
IDENTIFY = declare_endpoint("identify")


wait_until = partial(polling.wait_until, timeout=TIMEOUT, interval=0.01)


def build_config(authority, peers=(), node=0, control_port=1, data_port=1):
    return NodeConfig(
        cluster=authority.cluster,
        node=node,
        host="127.0.0.1",
        control_port=control_port,
        data_port=data_port,
        failure_domain="host",
        memory_bytes=1 << 26,
        store_directory=str(authority.directory / "store"),
        state_directory=str(authority.directory / "state"),
        catalog=CatalogConfig(sqlite_path=str(authority.directory / "catalog.db")),
        credentials=authority.issue_node_credentials(node),
        peers=tuple(
            PeerConfig(cluster=peer.cluster, ca_file=peer.ca_file, addresses=("127.0.0.1:1",))
            for peer in peers
        ),
    )


def open_tls_socket(address, port, credentials):
    return credentials.get_client_context(address.cluster).wrap_socket(
        socket.create_connection((address.host, port), TIMEOUT),
        server_hostname=get_server_name(address.node),
    )


def reserve_port():
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Servers:
    def __init__(self, authority, peers=(), node=0, tls=True):
        self._reservations = [reserve_port(), reserve_port()]
        ports = [reservation.getsockname()[1] for reservation in self._reservations]
        config = build_config(authority, peers, node, *ports)
        self.address = config.address
        self.credentials = NodeCredentials(config)
        self.credentials.tls = tls
        self.valid_tokens = {authority.admin_token}
        self.data = DataServer(self.credentials, self._authenticate)
        self.data.register(ECHO, self._echo, lambda request, caller: None)
        self.data.register(IDENTIFY, lambda _, call: self._identify(call.caller))
        self.control = ControlServer(self.credentials, self._authenticate_async)
        self.control.register(ECHO, lambda request, _: asyncio.sleep(0, request))
        self.control.register(IDENTIFY, lambda _, caller: asyncio.sleep(0, self._identify(caller)))
        self.start()

    def start(self):
        self._listener = self.data.listen(self.address.host, self.address.data_port)
        is_listening = threading.Event()
        self._thread = threading.Thread(target=uvloop.run, args=(self._serve(is_listening),))
        self._thread.start()
        assert is_listening.wait(TIMEOUT)

    def stop(self):
        if self._thread.is_alive():
            self._listener.close()
            self.loop.call_soon_threadsafe(self._task.cancel)
            self._thread.join()

    def close(self):
        self.stop()
        for reservation in self._reservations:
            reservation.close()

    async def _serve(self, is_listening):
        self.loop, self._task = asyncio.get_running_loop(), asyncio.current_task()
        listener = self.control.listen(self.address.host, self.address.control_port)
        is_listening.set()
        with suppress(asyncio.CancelledError):
            await listener.serve_forever()

    def _authenticate(self, token):
        if token not in self.valid_tokens:
            raise PermissionDeniedError("invalid token")
        return Caller(Access.USER, token.partition(".")[0])

    async def _authenticate_async(self, token, *, needs_catalog):
        return self._authenticate(token)

    def _identify(self, caller):
        return Text(f"{caller.kind.name} {caller.name}")

    def _echo(self, request, call):
        call.reply_payload = [call.payload]
        return request
