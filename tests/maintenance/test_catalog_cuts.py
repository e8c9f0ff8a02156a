"""Maintenance and writes beside nodes that cannot reach etcd, or that are drained."""

import socket
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

import shardwire
from tests.support.cases import parametrize_trigger
from tests.support.platforms import (
    assert_readable,
    capture_error,
    generate_random_table,
    requires_etcd,
    wait_until,
)

pytestmark = requires_etcd

CLUSTER = "lab"
NODE_MEMORY_BYTES = 256 << 20
LEASE_TTL_SECONDS = 20


def start_platform(node_count):
    return shardwire.LocalPlatform(
        {CLUSTER: node_count},
        catalog="etcd",
        node_memory_bytes=NODE_MEMORY_BYTES,
        poll_interval_scale=1,
    )


def connect_to_node(platform, index, **options):
    """Return a client whose first node is index. It learns the other nodes from that one."""
    return platform.connect(CLUSTER, addresses=[platform.get_addresses(CLUSTER)[index]], **options)


def wait_for_replication(client, timeout=30):
    return wait_until(lambda: client.get_status().under_replicated_bytes == 0, timeout)


def get_used_bytes(client):
    return sum(node.used_bytes for node in client.get_status().nodes)


class TcpProxy:
    """Forwards a free port of target_host to target_port, until close is called."""

    def __init__(self, target_host, target_port):
        self._target = target_host, target_port
        self._listener = socket.create_server((target_host, 0))
        self._sockets = [self._listener]
        self.port = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        for connection in self._sockets:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                pair = self._listener.accept()[0], socket.create_connection(self._target)
                self._sockets += pair
                for sockets in (pair, pair[::-1]):
                    sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy_bytes, args=sockets, daemon=True).start()

    @staticmethod
    def _copy_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


@contextmanager
def proxy_catalog(platform, index):
    """Restart node index behind proxies to etcd. Yield a function that closes the proxies."""
    node = platform.get_node(CLUSTER, index)
    with ExitStack() as proxies:
        endpoints = []
        for url in map(urlsplit, node.config.catalog.etcd_endpoints):
            proxy = proxies.enter_context(closing(TcpProxy(url.hostname, url.port)))
            endpoints.append(f"https://{url.hostname}:{proxy.port}")
        node.kill()
        catalog = replace(node.config.catalog, etcd_endpoints=tuple(endpoints))
        node.config = replace(node.config, catalog=catalog)
        node.start()
        yield proxies.close


@parametrize_trigger("cuts_catalog")
def test_repair_runs_while_lowest_node_cannot_reach_etcd(cuts_catalog):
    """O7: etcd has its quorum, and three of the four live nodes reach it."""
    with start_platform(5) as platform, proxy_catalog(platform, 0) as cut_catalog:
        client = connect_to_node(platform, 1)
        client.write("events", generate_random_table(20))
        assert wait_for_replication(client)
        if cuts_catalog:
            cut_catalog()
        platform.get_node(CLUSTER, 3).kill(wipe=True)
        assert client.get_status().under_replicated_bytes > 0
        assert wait_for_replication(client, 45), f"no repair in 45 s: {client.get_status()}"


@parametrize_trigger("cuts_catalog")
def test_drop_frees_memory_while_lowest_node_cannot_reach_etcd(cuts_catalog):
    """A16: the nodes that reach etcd must free a dropped array."""
    with start_platform(4) as platform, proxy_catalog(platform, 0) as cut_catalog:
        client = connect_to_node(platform, 1)
        client.write("events", generate_random_table(20))
        initial_bytes = get_used_bytes(client)
        if cuts_catalog:
            cut_catalog()
        client.drop("events")
        is_freed = wait_until(lambda: get_used_bytes(client) < initial_bytes / 2, 40)
        assert is_freed, f"used_bytes={get_used_bytes(client)} after 40 s, {initial_bytes=}"


@parametrize_trigger("cuts_catalog")
def test_pin_and_staged_write_survive_node_that_cannot_reach_etcd(cuts_catalog):
    """A10, A11: the client runs throughout, and reaches every node."""
    table = generate_random_table(4)
    with start_platform(4) as platform, proxy_catalog(platform, 2) as cut_catalog:
        client, other_client = connect_to_node(platform, 2), connect_to_node(platform, 1)
        other_client.write("events", table)
        with (
            client.pin_version("events") as pinned,
            client.begin_write("staged", table.schema, 1) as write,
        ):
            result = client.stage_shard(write.handle, 0, table)
            other_client.write("events", table.slice(0, 1), mode="replace")
            if cuts_catalog:
                cut_catalog()
            time.sleep(LEASE_TTL_SECONDS + 10)
            errors = [
                capture_error(lambda: client.read("events", version=pinned.version).read_all()),
                capture_error(lambda: write.commit([result])),
            ]
        assert errors == [None, None]


@pytest.mark.parametrize("replicas", [1, 2])
@parametrize_trigger("commits_after_drain")
def test_write_that_spans_drain_survives_removal(commits_after_drain, replicas):
    """O2, O3: nodes whose drain has returned can be switched off."""
    table, drained_indices = generate_random_table(40), range(4 - replicas, 4)
    shard_row_count = table.num_rows // 4
    with start_platform(4) as platform:
        client = platform.connect(CLUSTER, timeout=10)
        with client.begin_write("events", table.schema, 4, replicas=replicas) as write:
            results = [
                client.stage_shard(
                    write.handle, index, table.slice(index * shard_row_count, shard_row_count)
                )
                for index in range(4)
            ]
            if not commits_after_drain:
                write.commit(results)
            for index in drained_indices:
                client.drain_node(index, timeout=30)
            # Every node learns of the drain within this time.
            time.sleep(5)
            if commits_after_drain:
                write.commit(results)
        for index in drained_indices:
            platform.get_node(CLUSTER, index).kill(wipe=True)
        assert_readable(client, "events", table, 15)


@parametrize_trigger("is_draining")
def test_default_write_during_drain_survives_one_machine(is_draining):
    """A3, P6.a: the cluster has two failure domains, and the write does not pass replicas."""
    table = generate_random_table(4)
    with start_platform(2) as platform:
        client = platform.connect(CLUSTER, timeout=10)
        if is_draining:
            client.drain_node(1)
        if capture_error(lambda: client.write("events", table)):
            assert is_draining and client.list_arrays() == []
            return
        client.cancel_drain(1)
        time.sleep(15)
        assert wait_for_replication(client)
        platform.get_node(CLUSTER, 0).kill(wipe=True)
        assert_readable(client, "events", table, 10)
