"""A platform whose memory is monitored, and raw calls to its ports."""

import dataclasses
import http.client
import json
import os
import socket
import ssl
import struct
import threading
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

import shardwire
from shardwire.system.processes import FORK_SERVER_NAME
from tests.support.platforms import capture_error, collect_latencies

CLUSTER = "lab"
NODE_MEMORY_BYTES = 256 << 20
# deployment.md#memory: what a node needs beyond its budget.
MAX_NODE_OVERHEAD_BYTES = 2 * 10**9
# Above this total, MemoryMonitor kills the platform's processes.
MAX_PLATFORM_BYTES = 3_500_000_000
FRAME_PREFIX = struct.Struct("<4sHBBIQ")


def measure_anonymous_bytes(processes):
    byte_count = 0
    for process in processes:
        with suppress(psutil.Error):
            memory = process.memory_info()
            byte_count += memory.rss - memory.shared
    return byte_count


def measure_bulk_bytes(fork_server):
    """Return the private memory of a node's bulk processes. The worker shares the rest."""
    byte_count, pids = 0, []
    with suppress(OSError):
        pids = Path(f"/proc/{fork_server.pid}/task/{fork_server.pid}/children").read_text().split()
    for pid in pids:
        with suppress(psutil.Error):
            byte_count += psutil.Process(int(pid)).memory_full_info().uss
    return byte_count


class MemoryMonitor:
    """Records the peak anonymous memory of each node, and of all etcd members together."""

    def __init__(self, platform):
        self.peak_node_bytes = self.peak_etcd_bytes = 0
        self.has_killed_platform = False
        self.stop_event = threading.Event()
        self._nodes = [
            [psutil.Process(pid) for pid in node.pids] for node in platform.list_nodes(CLUSTER)
        ]
        self._fork_servers = [
            [each for each in worker.children() if each.name() == FORK_SERVER_NAME]
            for _, worker in self._nodes
        ]
        self._etcd = [psutil.Process(each.pid) for each in platform.get_catalog(CLUSTER).members]

    def monitor_processes(self):
        while not self.stop_event.wait(0.02):
            node_bytes = [
                measure_anonymous_bytes(processes) + measure_bulk_bytes(fork_server)
                for processes, [fork_server] in zip(self._nodes, self._fork_servers, strict=True)
            ]
            etcd_bytes = measure_anonymous_bytes(self._etcd)
            self.peak_node_bytes = max(self.peak_node_bytes, *node_bytes)
            self.peak_etcd_bytes = max(self.peak_etcd_bytes, etcd_bytes)
            if sum(node_bytes) + etcd_bytes > MAX_PLATFORM_BYTES:
                self.has_killed_platform = True
                for processes in (*self._nodes, self._etcd):
                    for process in processes:
                        with suppress(psutil.Error):
                            process.kill()

    def assert_node_memory(self):
        assert self.peak_node_bytes <= MAX_NODE_OVERHEAD_BYTES, (
            f"a node used {self.peak_node_bytes:,} bytes outside its block store"
        )
        assert not self.has_killed_platform, f"the platform exceeded {MAX_PLATFORM_BYTES=}"


@contextmanager
def start_monitored_platform(node_count):
    """Yield a platform that has the array "small", and its MemoryMonitor."""
    with shardwire.LocalPlatform(
        {CLUSTER: node_count}, catalog="etcd", node_memory_bytes=NODE_MEMORY_BYTES
    ) as platform:
        platform.connect(CLUSTER).write("small", {"x": range(100)})
        monitor = MemoryMonitor(platform)
        threading.Thread(target=monitor.monitor_processes, daemon=True).start()
        try:
            yield platform, monitor
        finally:
            platform.close()
            monitor.stop_event.set()


def create_user_client(platform, user, *grants, timeout=10):
    """Create user with grants, which are pairs of a permission and a pattern."""
    admin = platform.connect(CLUSTER)
    token = admin.create_user(user)
    for permission, pattern in grants:
        admin.grant_access(permission, pattern, user=user)
    credentials = dataclasses.replace(platform.get_credentials(CLUSTER), token=token)
    addresses = platform.get_addresses(CLUSTER)
    return shardwire.connect(addresses=addresses, credentials=credentials, timeout=timeout)


def open_tls_stream(client, host, port):
    context = ssl.create_default_context(cadata=client.profile.credentials.ca_certificate)
    stream = socket.create_connection((host, port), timeout=30)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(stream, server_hostname="node.shardwire.internal")


def call_control_port(node, client, path, body=None, headers=None):
    """Send POST, or GET if body is None, with the token of client. Return the status and JSON."""
    headers = {"Authorization": f"Bearer {client.profile.credentials.token}", **(headers or {})}
    with closing(http.client.HTTPConnection(node.config.host)) as connection:
        connection.sock = open_tls_stream(client, node.config.host, node.config.control_port)
        if body is None:
            connection.request("GET", path, headers=headers)
        else:
            connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def encode_frame(name, message, *, message_size=None, payload_size=0):
    """Return a frame without its payload. message_size overrides the declared size."""
    content, key = msgspec.msgpack.encode(message), os.urandom(32 if payload_size else 0)
    sizes = len(name), message_size or len(content), payload_size
    return FRAME_PREFIX.pack(b"SHWR", 6, bool(key), *sizes) + name.encode() + key + content


def call_data_port(stream, name, message):
    """Return the response's name, "ok" or "error", and its payload size."""
    stream.sendall(encode_frame(name, message))
    response = stream.recv(16384)
    *_, name_size, _, payload_size = FRAME_PREFIX.unpack_from(response)
    return response[FRAME_PREFIX.size :][:name_size].decode(), payload_size


def open_data_stream(node, client):
    stream = open_tls_stream(client, node.config.host, node.config.data_port)
    message = {"token": client.profile.credentials.token}
    assert call_data_port(stream, "authenticate", message) == ("ok", 0)
    return stream


def collect_query_latencies(platform):
    admin = platform.connect(CLUSTER, timeout=10)
    return collect_latencies(lambda: capture_error(lambda: admin.query("SELECT max(x) FROM small")))


def build_concatenation_query(alias_count):
    aliases = (f"a{index} || a{index} AS a{index + 1}" for index in range(alias_count))
    return f"SELECT label AS a0, {', '.join(aliases)} FROM events"
