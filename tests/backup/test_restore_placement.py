"""Restores of backups that are older than some nodes, or whose nodes are down."""

import time

import shardwire
from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    list_used_bytes,
    requires_etcd,
    wait_until,
)
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_restore_uses_memory_of_added_nodes(create_cluster, has_trigger):
    """UO12 (K1, K8): only a node that has an extent's file can load it."""
    cluster, expected = create_cluster(2), generate_random_table(190)
    with cluster.connect(timeout=20) as client:
        client.write("earlier", expected)
        if has_trigger:
            client.create_backup("earlier")
        for node in (2, 3):
            run_command("add-node", cluster.directory, cluster.get_host(node))
        cluster.start_nodes(2, 3)
        assert wait_until(lambda: max(list_used_bytes(client)) < 105e6, 90)
        if not has_trigger:
            client.create_backup("earlier")
        client.write("later", expected)  # The cluster is now 74% full.
        client.create_backup("later")
        cluster.power_off_nodes(*range(4))
        cluster.start_nodes(*range(4))

        for name in ("later", "earlier"):
            client.restore_backup(name, replace=True)
            assert_rows_equal(client, name, expected)


@with_control
def test_restore_names_stopped_node_with_moved_files(create_cluster, has_trigger):
    """UO11 (K9, C3): after a drain, an intact backup counts as corrupt while a node is down."""
    cluster = create_cluster(3, start=False)
    cluster.start_etcd()
    cluster.start_nodes(*([2] if has_trigger else [0, 1, 2]))
    cluster.wait_until_healthy()
    with cluster.connect(timeout=10) as client:
        client.write("events", generate_random_table(24), replicas=1)
        if has_trigger:
            client.create_backup("events")
            cluster.start_nodes(0, 1)
        client.drain_node(2)
        cluster.remove_drained_node(2)
        if not has_trigger:
            client.create_backup("events")
        client.verify_backup("events")
        cluster.stop_node(1)
        time.sleep(3)

        error = capture_error(lambda: client.restore_backup("events", new_name="copy"))

        assert not isinstance(error, shardwire.CorruptDataError), error


@with_control
def test_restore_shares_blocks_that_have_moved(create_cluster, has_trigger):
    """K7: after a node is replaced, undoing a one-row delete needs memory for unchanged rows."""
    cluster, expected = create_cluster(4), generate_random_table(440)
    with cluster.connect() as client:
        client.write("events", expected)  # This uses 86% of the budget.
        client.create_backup("events")
        if has_trigger:
            run_command("add-node", cluster.directory, cluster.get_host(4))
            cluster.start_nodes(4)
            time.sleep(15)  # Rebalancing gives node 4 its share.
            client.drain_node(0)
            cluster.remove_drained_node(0)
        assert client.delete("events", where=f"x = {expected['x'][0]}") == 1

        for _ in range(3):
            time.sleep(8)  # Collection frees the moved copies, and those of a failed attempt.
            if not (error := capture_error(lambda: client.restore_backup("events", replace=True))):
                break

        assert error is None, f"{list_used_bytes(client)=}"
        assert_rows_equal(client, "events", expected)


@with_control
def test_restore_keeps_shard_boundaries_while_node_is_down(create_cluster, has_trigger):
    """YS2 (K1): the restore divides the rows anew, although the absent node takes none."""

    def list_row_counts():
        return [shard.stop - shard.start for shard in client.describe("events").shards]

    cluster, table = create_cluster(3), generate_random_table(1)
    with cluster.connect(timeout=20) as client:
        if has_trigger:
            cluster.stop_node(2)
            cluster.wait_until_healthy()
        client.write_shards("events", [table[:10], table[:20], table[:30]])
        client.create_backup("events")

        client.restore_backup("events", replace=True)

        assert list_row_counts() == [10, 20, 30]
