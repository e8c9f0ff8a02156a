"""Reads and status on both sides of a cut."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

import shardwire
from shardwire.local.network import enter_namespace
from tests.support.cases import with_control
from tests.support.platforms import (
    capture_error,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_until,
)
from tests.support.rows import generate_table


@with_control
@requires_etcd
@requires_root
@pytest.mark.idle_cores
def test_survivor_serves_reads_after_its_reporter_dies(has_trigger):
    """P3.a, A9: two nodes lose their link, and then the one that reported the other dies."""
    table = generate_table(20_000)
    with start_shaped_platform({"lab": 2}) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        index = 0
        if has_trigger:
            platform.network.cut(*([node.host.index] for node in platform.list_nodes("lab")))
            time.sleep(6)
            index = next(node.node for node in client.get_status().nodes if node.is_alive)
        platform.get_node("lab", index).kill()

        assert measure_seconds(lambda: client.read("events").read_all()) < 6


@with_control
@requires_etcd
@requires_root
def test_host_cut_from_its_peers_does_not_report_healthy_nodes(has_trigger):
    """O6, O11, P3.a: one of three hosts loses its peers. The control cuts it from etcd too."""
    table = generate_table(10)
    with start_shaped_platform({"lab": 9}) as platform:
        nodes = platform.list_nodes("lab")
        for node in nodes:
            node.kill()
        for index, node in enumerate(nodes):
            node.config = msgspec.structs.replace(node.config, failure_domain=f"host{index // 3}")
            node.start(wait=False)
        for node in nodes:
            node.wait_until_ready()
        (client_host,) = platform.network.add_hosts(1)
        hosts = [node.host.index for node in nodes]

        offsets = []

        def list_failed_nodes():
            client = platform.connect("lab", addresses=platform.get_addresses("lab")[:6], timeout=8)
            assert wait_until(lambda: all(node.is_alive for node in client.get_status().nodes), 20)
            client.write("events", table)
            time.sleep(3)
            offsets.extend(len(node.read_log()) for node in nodes)
            platform.network.cut([client_host.index, *hosts[:6]], hosts[6:])
            if not has_trigger:
                for node in nodes[6:]:
                    node.isolate()
            start_time, failed_nodes, previous = time.monotonic(), set(), None
            while (seconds := time.monotonic() - start_time) < 30:
                try:
                    result = [node.node for node in client.get_status().nodes if not node.is_alive]
                    failed_nodes.update(result)
                except shardwire.ShardwireError as error:
                    result = repr(error)
                if result != previous:
                    print(f"{seconds:.1f} to {time.monotonic() - start_time:.1f} s: {result}")
                previous = result
                time.sleep(0.2)
            client.write("events", table, mode="append")
            return failed_nodes

        with ThreadPoolExecutor(1, "client", enter_namespace, [client_host.namespace]) as pool:
            pool.submit(list_failed_nodes).result()
        reports = [
            (index, int(target))
            for index, node in enumerate(nodes)
            for target in re.findall(
                r"node (\d+) does not answer heart", node.read_log()[offsets[index] :]
            )
        ]
        print(f"{reports=}")
        assert {target for _, target in reports} == {6, 7, 8}


@with_control
@requires_etcd
@requires_root
def test_clients_read_on_both_sides_of_a_cut(has_trigger):
    """A9: each side has a node, a client, etcd and all rows. The control cuts only the clients."""
    table = generate_table(20_000)
    with start_shaped_platform({"lab": 2}) as platform:
        platform.connect("lab").write("events", table)
        hosts = [node.host.index for node in platform.list_nodes("lab")]
        client_hosts = platform.network.add_hosts(2)
        for index, host in enumerate(client_hosts):
            platform.network.cut([host.index], [hosts[1 - index]])
        if has_trigger:
            platform.network.cut(hosts[:1], hosts[1:])
        time.sleep(6)

        def read_rows(index):
            enter_namespace(client_hosts[index].namespace)
            addresses = platform.get_addresses("lab")[index : index + 1]
            client = platform.connect("lab", addresses=addresses, timeout=45)
            return capture_error(lambda: client.read("events").read_all())

        with ThreadPoolExecutor(2) as pool:
            errors = list(pool.map(read_rows, range(2)))
        assert not any(errors), repr(errors)
