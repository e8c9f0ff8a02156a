"""Cut nodes and concurrent refreshes. Each `control` case omits the trigger."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

import shardwire
from tests.arrays.test_pin_faults import generate_table, with_control
from tests.overload.test_time_limits import enter_namespace
from tests.support.platforms import (
    capture_error,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_until,
)

CUT_SECONDS = 135


@with_control
@requires_etcd
@requires_root
def test_pin_survives_if_client_reaches_only_a_cut_node(has_trigger):
    """A10, A11: the client and node 2 lose nodes 0 and 1, but not etcd.

    The control cuts only the client from them.
    """
    table = generate_table(100_000)
    with start_shaped_platform({"lab": 3}) as platform:
        writer = platform.connect("lab")
        writer.write("events", table)
        (client_host,) = platform.network.add_hosts(1)
        hosts = [node.host.index for node in platform.list_nodes("lab")]

        def read_pinned_version():
            client = platform.connect("lab", addresses=platform.get_addresses("lab")[2:])
            with client.pin_version("events") as pinned:
                writer.write("events", table[:1], mode="replace")
                platform.network.cut([client_host.index, *hosts[2:] * has_trigger], hosts[:2])
                time.sleep(CUT_SECONDS)
                platform.network.heal()
                time.sleep(5)
                return client.read("events", version=pinned.version).read_all()

        with ThreadPoolExecutor(1, "client", enter_namespace, [client_host.namespace]) as pool:
            assert pool.submit(read_pinned_version).result().equals(table)


@with_control
def test_running_refresh_keeps_rows_of_later_refresh(has_trigger):
    """A1, T13: the control waits for the first refresh before the source changes."""
    table = generate_table(200_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", node_mbit=3)
        first = lab.refresh("events")
        if not has_trigger:
            first.wait(replicated=True)
        mother.write("events", table[:5], mode="replace")

        lab.refresh("events").wait()
        assert lab.describe("events").row_count == 5
        capture_error(first.wait)

        assert lab.describe("events").row_count == 5


@with_control
def test_replacing_pull_retries_refresh_that_found_local_changes(has_trigger):
    """P5.c: the error advises pull(replace=True). The control uses a new transfer ID."""
    table = generate_table(200_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", max_transfers=0)
        refresh = lab.refresh("events", transfer_id="nightly")
        lab.write("events", table[:1], mode="append")
        mother.limit_destination("lab", max_transfers=1)
        assert capture_error(refresh.wait)

        transfer_id = "nightly" if has_trigger else "other"
        lab.pull("mother", "events", replace=True, transfer_id=transfer_id).wait()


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
