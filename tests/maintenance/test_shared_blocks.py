"""Restoration and drains copy a block once, however many arrays share it."""

import time

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import is_repaired, wait_until
from tests.support.rows import generate_table


@with_control
def test_wiped_node_restores_blocks_that_two_arrays_share(has_trigger):
    with shardwire.LocalPlatform({"mother": 3}, node_memory_bytes=96 << 20) as platform:
        client, node = platform.connect("mother"), platform.get_node("mother", 1)
        client.write("events", generate_table(5_500_000))
        client.create_backup("events")
        if has_trigger:
            client.restore_backup("events", new_name="restored")

        def list_used_fractions():
            return [each.used_bytes / each.budget_bytes for each in client.get_status().nodes]

        assert max(list_used_fractions()) < 0.6, "setup: the restore must share blocks"
        node.kill(wipe=True)
        node.start()
        time.sleep(3)

        assert wait_until(lambda: is_repaired(client), 20), f"{list_used_fractions()=}"


def test_drain_copies_blocks_that_two_arrays_share_once():
    table = generate_table(2_000_000)
    with shardwire.LocalPlatform({"mother": 4}) as platform:
        client = platform.connect("mother")
        client.write("events", table)
        client.create_backup("events")
        client.restore_backup("events", new_name="restored")
        used_bytes = sum(node.used_bytes for node in client.get_status().nodes)

        client.drain_node(3)

        assert sum(node.used_bytes for node in client.get_status().nodes[:3]) < 1.05 * used_bytes
        assert client.read("restored").read_all().equals(table)
