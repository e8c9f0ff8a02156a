"""Restores of backups that are older than some nodes."""

import time

import shardwire
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import (
    assert_rows_equal,
    list_used_bytes,
    with_control,
)
from tests.operations.test_operator_tools import run_command
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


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
