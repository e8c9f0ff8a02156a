"""SX7: a listing of backups waits for no node that it can do without."""

import time

import pytest

import shardwire
from tests.cluster.catalog_histories import requires_etcd
from tests.support.platforms import MAX_LATENCY_SECONDS, generate_random_table, measure_seconds

pytestmark = [requires_etcd, pytest.mark.requires_root]


@pytest.mark.parametrize("entry_node", [1, 0])
def test_list_backups_is_prompt_with_one_cut_link(entry_node):
    """Nodes 0 and 2 lost their link 6 s earlier."""
    with shardwire.LocalPlatform(
        {"lab": 4},
        catalog="etcd",
        node_memory_bytes=256 << 20,
        core_count=2,
        poll_interval_scale=1,
        link_mbit=1000,
    ) as platform:
        lab, nodes = platform.connect("lab"), platform.list_nodes("lab")
        for index in range(6):
            lab.write(f"results_{index}", generate_random_table(1))
            lab.create_backup(f"results_{index}")
        expected = lab.list_backups()
        platform.network.cut([nodes[0].host.index], [nodes[2].host.index])
        time.sleep(6)

        for _ in range(2):
            client = platform.connect("lab", addresses=[platform.get_addresses("lab")[entry_node]])
            assert measure_seconds(client.list_backups) <= MAX_LATENCY_SECONDS
            assert client.list_backups() == expected
