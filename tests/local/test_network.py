import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import permutations

import pytest

from shardwire.local.cleanup import NAMESPACE_DIRECTORY
from shardwire.local.network import ShapedNetwork, enter_namespace

pytestmark = pytest.mark.requires_root
ALL_PAIRS = set(permutations(range(3), 2))


@pytest.fixture
def network():
    with ShapedNetwork(3, link_mbit=100) as network:
        yield network


def open_socket(host, kind=socket.SOCK_STREAM):
    with ThreadPoolExecutor(1, initializer=enter_namespace, initargs=[host.namespace]) as pool:
        result = pool.submit(socket.socket, socket.AF_INET, kind).result()
    result.settimeout(10)
    result.bind((host.address, 0))
    return result


def list_reachable_pairs(network):
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(open_socket(host, socket.SOCK_DGRAM)) for host in network.hosts
        ]
        for source, destination in ALL_PAIRS:
            sockets[source].sendto(bytes([source]), sockets[destination].getsockname())
        pairs = set()
        for destination, receiver in enumerate(sockets):
            receiver.settimeout(0.05)
            try:
                while True:
                    pairs.add((receiver.recv(1)[0], destination))
            except TimeoutError:
                continue
        return pairs


def get_qdisc(host):
    return subprocess.check_output(["tc", "-n", host.namespace, "qdisc"], text=True)


def test_cuts_and_isolation_drop_only_the_named_directions(network):
    assert list_reachable_pairs(network) == ALL_PAIRS
    network.cut([0], [1], one_way=True)
    assert list_reachable_pairs(network) == ALL_PAIRS - {(0, 1)}
    network.isolate(0)
    assert list_reachable_pairs(network) == {(1, 2), (2, 1)}
    network.reconnect(0)
    assert list_reachable_pairs(network) == ALL_PAIRS - {(0, 1)}
    network.cut([0, 1], [2])
    assert list_reachable_pairs(network) == {(1, 0)}
    network.heal()
    assert list_reachable_pairs(network) == ALL_PAIRS


def test_caller_traffic_is_counted_and_reset(network):
    with open_socket(network.hosts[1]) as listener:
        listener.listen()
        with (
            socket.create_connection(listener.getsockname(), timeout=10) as client,
            listener.accept()[0] as server,
        ):
            client.sendall(bytes(20_000))
            assert len(server.recv(20_000, socket.MSG_WAITALL)) == 20_000
            counters = network.get_byte_counters()
            assert counters[1].received_bytes >= 20_000 > counters[1].sent_bytes
            assert counters[0].received_bytes == 0

            network.reset_connections(1)
            with pytest.raises(ConnectionResetError):
                client.recv(1)


def test_link_rate_changes_at_run_time(network):
    [unshaped_host] = network.add_hosts(1, is_shaped=False)
    assert "rate 100Mbit" in get_qdisc(network.hosts[0])
    for _ in range(2):
        network.set_link_rate(None)
        assert "tbf" not in get_qdisc(network.hosts[0])
    network.set_link_rate(50)
    network.set_link_rate(5, hosts=[1])
    assert "rate 50Mbit" in get_qdisc(network.hosts[0])
    assert "rate 5Mbit" in get_qdisc(network.hosts[1])
    assert "tbf" not in get_qdisc(unshaped_host)


def test_closed_network_leaves_no_namespace_and_never_uses_the_default_route(network):
    with ShapedNetwork(1, link_mbit=None) as other:
        [host] = other.hosts
        assert not other.subnet.overlaps(network.subnet)

    assert not (NAMESPACE_DIRECTORY / host.namespace).exists()
    # This is a table lookup and sends no packet. The kernel removes the link asynchronously.
    route = subprocess.run(["ip", "route", "get", host.address], capture_output=True, text=True)
    assert route.returncode != 0 or "dev shardwire" in route.stdout
    assert list_reachable_pairs(network) == ALL_PAIRS
