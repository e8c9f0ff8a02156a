"""Variants of UO13, XO3, HS1 and FS6. Each `control` case omits the trigger."""

import os
import shutil

import pytest

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster
EXECUTABLE = test_operator_procedures.EXECUTABLE


def remove_lost_node(cluster, client, node):
    cluster.power_off_nodes(node)
    shutil.rmtree(cluster.get_node_directory(node) / "backups")

    def is_removed():
        capture_error(lambda: client.remove_node(node))
        return node not in [each.node for each in client.get_status().nodes]

    assert wait_until(is_removed, 40)


@with_control
def test_repeated_removal_copies_files_of_returned_node(create_cluster, has_trigger):
    """YS3 (HS1, K1): a removal succeeds without the files of a node that is down."""
    cluster, table = create_cluster(4), generate_random_table(48)
    with cluster.connect(timeout=20) as client:
        client.write("events", table)
        client.create_backup("events")
        client.drop("events")
        if has_trigger:
            cluster.stop_node(2)
        remove_lost_node(cluster, client, 3)
        if has_trigger:
            cluster.start_nodes(2)
        cluster.wait_until_healthy()
        client.remove_node(3)
        remove_lost_node(cluster, client, 2)

        client.restore_backup("events")
        assert_rows_equal(client, "events", table)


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


@with_control
def test_retention_deletes_earlier_backups_after_node_loss(create_cluster, has_trigger):
    """YS4 (K10, U1): only the node that ran a backup under 0.4.0 has its owner marker."""
    previous = os.environ.get("SHARDWIRE_0_4_EXECUTABLE") or pytest.skip("0.4.0 is required")
    cluster = create_cluster(3, executable=previous)
    with cluster.connect_to_node(1 if has_trigger else 0) as client:
        for value in range(4):
            client.write("events", {"x": [value]}, mode="replace")
            with cluster.connect_to_node(1 if has_trigger else 0) as backup_client:
                backup_client.create_backup("events")
    for node in range(3):
        cluster.stop_node(node)
    cluster.executable = EXECUTABLE
    cluster.start_nodes(*range(3))
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        remove_lost_node(cluster, client, 1)
        client.write("events", {"x": [4]}, mode="replace")
        newest = client.create_backup("events")

        client.delete_backups("events", keep=1)

        assert [backup.version for backup in client.list_backups()] == [newest.version]


@with_control
def test_recovery_needs_no_force_after_store_recreation(create_cluster, has_trigger):
    """YS5 (O16): a failed size marker counts as a gap, although the record was written."""
    cluster = create_cluster(2)
    with cluster.connect() as client:
        client.write("earlier", {"id": [0]})
        for node in (0, 1) if has_trigger else ():
            shutil.rmtree(cluster.store_root / f"shardwire-{cluster.name}-{node}")
        client.write("later", {"id": [1]})
        cluster.wait_until_healthy()
        cluster.replace_etcd_with_empty_member()

        assert client.recover_catalog().arrays == ["earlier", "later"]
