"""A host that keeps its state directory under another node ID does not refuse the catalog."""

import shutil
import time

from tests.support.deployments import EXECUTABLE, run_command
from tests.support.platforms import capture_error, requires_etcd, wait_until

pytestmark = requires_etcd


def test_added_node_with_state_of_removed_node_keeps_catalog(create_cluster):
    """A removed node's host returns under a new ID, in the same directory."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(2) as client:
        client.create_user("alice")
        client.drain_node(2)
    cluster.remove_drained_node(2)
    run_command("add-node", cluster.directory, cluster.get_host(2))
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


def test_replacement_on_host_of_removed_node_keeps_catalog(create_cluster):
    """Node 3's last commit must not be compared with the writer slots of node 1."""
    cluster = create_cluster(4)
    with cluster.connect_to_node(3) as client:
        client.write("events", {"id": [1]})
        client.drain_node(3)
        time.sleep(8)  # Node 1 commits the result of its first store check.
        client.create_user("alice")
    cluster.remove_drained_node(3)
    cluster.power_off_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1) / "state")
    run_command("add-node", cluster.directory, cluster.get_host(3), "--replace", 1)
    (cluster.get_node_directory(3) / "state").rename(cluster.get_node_directory(1) / "state")
    cluster.start_nodes(1)
    time.sleep(3)

    with cluster.connect_to_node(0, timeout=10) as client:
        assert capture_error(client.list_arrays) is None
