"""Forked and intact histories of the catalog. Each `control` case omits the trigger."""

import time

import pytest

import shardwire
from tests.defects import test_operator_procedures
from tests.defects.support import capture_error, requires_etcd, wait_until
from tests.defects.test_operator_procedures import with_control
from tests.defects.test_operator_tools import EXECUTABLE, run_command
from tests.defects.test_recovery_limits import copy_etcd_data, restore_etcd_data

pytestmark = requires_etcd


create_cluster = test_operator_procedures.create_cluster


@with_control
def test_added_node_with_state_of_removed_node_keeps_catalog(create_cluster, has_trigger):
    """WR1 (O2): a removed node's host returns under a new ID, in the same directory."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(2) as client:
        client.create_user("alice")
        client.drain_node(2)
    cluster.remove_drained_node(2)
    run_command("add-node", cluster.directory, cluster.get_host(2))
    if has_trigger:
        (cluster.get_node_directory(2) / "state").rename(cluster.get_node_directory(3) / "state")
    cluster.start_process(3, [EXECUTABLE, "node", "node.toml"], cluster.get_node_directory(3))
    log_path = cluster.get_node_directory(3) / "process.log"
    wait_until(lambda: "node is ready" in log_path.read_text(), 30)
    time.sleep(3)
    print(log_path.read_text()[-1500:])

    with cluster.connect_to_node(0, timeout=10) as client:
        if error := capture_error(client.list_arrays):
            print("recover:", capture_error(client.recover_catalog))
        assert error is None
        print([(node.node, node.is_alive) for node in client.get_status().nodes])


@pytest.mark.parametrize("variant", ["trigger-short_history", "trigger-empty_etcd", "control"])
def test_recovery_keeps_arrays_of_both_histories(create_cluster, variant):
    """WR2, WR3 (O16): plain `recover` restores both acknowledged arrays, or refuses."""
    first_count, second_count = (100, 0) if "short" in variant else (0, 40)
    cluster = create_cluster(2)
    cluster.stop_node(1)
    copy_etcd_data(cluster)
    with cluster.connect() as client:
        client.write("first", {"id": [1]}, replicas=1)
        for index in range(first_count):
            client.create_user(f"user_{index}")
    cluster.wait_for_checkpoint()
    cluster.stop_node(0)
    cluster.kill_process("etcd")
    restore_etcd_data(cluster)
    cluster.start_etcd()
    cluster.start_nodes(1)
    with cluster.connect() as client:
        client.write("second", {"id": [2]}, replicas=1)
        for index in range(second_count):
            client.create_user(f"user_{index}")
    if second_count:
        cluster.wait_for_checkpoint()
    cluster.start_nodes(0)
    time.sleep(3)
    if "empty" in variant:
        cluster.replace_etcd_with_empty_member()

    with cluster.connect_to_node(0, timeout=20) as client:
        try:
            print("plain", client.recover_catalog())
        except shardwire.DataUnavailableError:
            print("forced", client.recover_catalog(force=True))
        assert client.list_arrays() == ["first", "second"]
