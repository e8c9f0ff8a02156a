"""Backups beside a node that only the serving node cannot reach."""

import pytest

from tests.support.platforms import generate_random_table, requires_etcd, start_shaped_platform

pytestmark = [pytest.mark.requires_root, requires_etcd]


def test_another_node_restores_the_shard_of_an_unreachable_owner():
    table = generate_random_table(1)
    with start_shaped_platform({"lab": 4}, min_shard_bytes=0) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        client.write("events", table)
        client.create_backup("events")
        platform.network.cut(*([platform.get_node("lab", index).host.index] for index in (0, 2)))

        client.restore_backup("events", new_name="restored")

        assert client.read("restored").read_all().equals(table)
