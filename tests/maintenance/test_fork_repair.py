"""DF1 (O7): an array and its forks share one repair intent."""

import shardwire
from tests.polling import wait_until


def test_forks_do_not_delay_the_repair_of_each_other():
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        client = platform.connect("lab")
        shards = [{"x": [1]}] * 3
        client.write_shards("events@fork-lost", shards, replicas=1)
        names = ["events", *(f"events@fork-{index}" for index in range(12))]
        for name in names:
            client.write_shards(name, shards)
        platform.get_node("lab", 2).kill(wipe=True)
        wait_until(lambda: not client.get_status().nodes[2].is_alive, timeout=30)

        def is_repaired(name):
            return all(
                len(each.nodes) == 2 and 2 not in each.nodes
                for each in client.list_partitions(name)
            )

        wait_until(lambda: all(map(is_repaired, names)), timeout=60)
