"""Drains during open writes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from tests.support.cases import with_control
from tests.support.platforms import generate_random_table, requires_etcd, wait_until
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_staged_write_commits_after_drain(create_cluster, has_trigger):
    """UO7 (O3, A8): `drain` returns while the node has the only copy of staged rows."""
    cluster, table = create_cluster(3), generate_random_table(1)
    with (
        cluster.connect_to_node(0, timeout=15) as client,
        ThreadPoolExecutor(1) as pool,
        client.begin_write("events", table.schema, 3, replicas=1) as write,
    ):
        shards = [client.stage_shard(write.handle, index, table) for index in range(3)]
        drain = pool.submit(client.drain_node, 2, timeout=60)
        if wait_until(drain.done, 10) and has_trigger:
            cluster.remove_drained_node(2)

        write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 3))
        drain.result()


@pytest.mark.parametrize(("mode", "replicas"), [("replace", 1), ("append", 2)])
def test_staged_write_commits_after_two_removals(create_cluster, mode, replicas):
    """UO7: the removed nodes also had every copy of a manifest."""
    cluster, table = create_cluster(4), generate_random_table(1)
    with cluster.connect_to_node(0, timeout=30) as client:
        client.write("events", table[:0], replicas=replicas)
        with client.begin_write("events", table.schema, 12, mode=mode, replicas=replicas) as write:
            shards = [client.stage_shard(write.handle, index, table) for index in range(12)]
            for node in (2, 3):
                client.drain_node(node, timeout=60)
                cluster.remove_drained_node(node)

            write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 12))


@with_control
def test_drain_covers_write_in_progress(create_cluster, has_trigger):
    """O2, O3: a write that began before `drain` commits rows to the node after it is drained."""
    cluster, expected = create_cluster(3), generate_random_table(3)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        if not has_trigger:
            client.drain_node(2)
        with client.begin_write("events", expected.schema, 3, replicas=1) as write:
            shards = [
                client.stage_shard(write.handle, index, expected.slice(index * 125_000, 125_000))
                for index in range(3)
            ]
            drain = pool.submit(client.drain_node, 2, timeout=60)
            wait_until(drain.done, 5)
            write.commit(shards)
        drain.result()
        cluster.power_off_nodes(2)
        cluster.start_nodes(2)

        assert client.read("events").read_all().equals(expected)


@with_control
def test_staged_write_commits_after_drain_and_reboot(create_cluster, has_trigger):
    """WO5 (O2, O3, A8): after `drain --cancel`, the commit does not search for the copies."""
    cluster, table = create_cluster(3), generate_random_table(1)
    with cluster.connect_to_node(0, timeout=15) as client:
        with client.begin_write("events", table.schema, 3, replicas=1) as write:
            shards = [client.stage_shard(write.handle, index, table) for index in range(3)]
            client.drain_node(2, timeout=60)
            cluster.power_off_nodes(2)
            cluster.start_nodes(2)
            cluster.wait_until_healthy()
            if has_trigger:
                cluster.run_command("drain", 2, "--cancel")
            time.sleep(3)  # Every node learns of the cancellation.

            write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 3))


@with_control
def test_streaming_write_survives_drain_and_removal(create_cluster, has_trigger):
    """WO4 (O3, O2): a running `write` sends rows to a node after its drain has returned."""
    cluster, table = create_cluster(3, "--memory", "768MB"), generate_random_table(4)
    with cluster.connect_to_node(0, timeout=15) as client:

        def generate_tables():
            yield from [table] * 70
            client.drain_node(2, timeout=60)
            yield from [table] * 20
            time.sleep(1)
            if has_trigger:
                cluster.remove_drained_node(2)

        client.write("events", generate_tables(), replicas=1)

        assert sum(map(len, client.read("events"))) == 90 * len(table)
