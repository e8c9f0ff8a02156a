"""Commands on the destination of a pull that saturates its links."""

import time

import pytest

from tests.overload.probes import assert_prompt, prepare_clients, probe_latency, start_platform
from tests.support.platforms import generate_random_table, requires_etcd, requires_root, wait_until

pytestmark = [requires_etcd, requires_root]


@pytest.mark.idle_cores
def test_destination_commands_are_prompt_beside_a_pull_on_slow_links():
    """P3.a, JO49: the queues are in the switch, before each receiver's 2.5 Mbit/s link."""
    with start_platform(8, 3) as platform:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(40))
        with probe_latency({"mother": mother, "lab": lab}, interval=1) as samples:
            platform.network.set_link_rate(2.5)
            lab.pull("mother", "bulk", name="copy")
            time.sleep(12)
            platform.network.set_link_rate(1000)
        assert_prompt(samples)


@pytest.mark.skipif("not config.getoption('full_scale')", reason="needs --full-scale")
@pytest.mark.timeout(900)
def test_main_job_on_slow_links_keeps_commands_prompt_while_a_sender_dies():
    """B3, B6, JO49: 64 onto 24 nodes."""
    table = generate_random_table(200)
    with start_platform(64, 24, node_memory_bytes=128 << 20) as platform:
        mother, lab = prepare_clients(platform)
        mother.write_shards("bulk", table.to_batches(len(table) // 64))
        clients = {"mother": mother, "lab": lab}
        with probe_latency(clients, ("query", "append")) as samples:
            platform.network.set_link_rate(2.5)
            transfer = lab.pull("mother", "bulk", name="copy")
            wait_until(lambda: transfer.get_status().progress > 0.3, 300)
            platform.get_node("mother", 7).kill()
            status = transfer.wait(600, replicated=True)
        platform.network.set_link_rate(1000)
        print(f"{status.elapsed_seconds=:.0f}")
        assert lab.read("copy").read_all().equals(table)
        assert_prompt(samples)
