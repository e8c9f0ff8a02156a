"""HP2: a node restores an extent from the holders of any version that lists it."""

import shardwire
from tests.polling import wait_until
from tests.support.platforms import assert_readable, generate_random_table


def test_rebalanced_extents_are_restored_from_the_holder_of_a_pinned_version():
    table = generate_random_table(120)
    with shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=256 << 20) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        with client.pin_version("events"):
            platform.add_node("lab")

            def list_moved_holders():
                return [each.nodes for each in client.list_partitions("events") if 2 in each.nodes]

            wait_until(list_moved_holders)
            nodes = [platform.get_node("lab", index) for index in list_moved_holders()[0]]
            assert len(nodes) == 2
            for node in nodes:
                node.kill(wipe=True)
            for node in nodes:
                node.start()

            assert_readable(client, "events", table, 30)
            wait_until(lambda: client.get_status().under_replicated_bytes == 0)
