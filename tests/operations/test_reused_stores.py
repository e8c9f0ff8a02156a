"""A new cluster on a host that has the store of a deleted one."""

import shutil
import time

from tests.support.cases import with_control
from tests.support.deployments import EXECUTABLE, run_command
from tests.support.platforms import requires_etcd

pytestmark = requires_etcd


def initialize_again(cluster, host_count):
    """Stop all processes, delete the cluster directory, and repeat `shardwire init`."""
    for key in sorted(cluster.processes, key=str):
        cluster.stop_node(key)
    shutil.rmtree(cluster.directory)
    run_command(
        "init", cluster.name, "-o", cluster.directory, "--memory", "256MB", "--port", 30900,
        "--store-root", cluster.store_root, "--etcd-hosts", cluster.get_host(200),
        "--hosts", ",".join(map(cluster.get_host, range(host_count))), "--etcd-port", 30900,
        executable=cluster.executable,
    )  # fmt: skip


@with_control
def test_new_cluster_works_after_old_store_is_deleted(create_cluster, has_trigger):
    """overload.md: "Delete its `store_directory` to discard them" must make the node usable."""
    cluster = create_cluster(1, executable=EXECUTABLE)
    with cluster.connect() as client:
        client.write("old", {"x": [1]})
    initialize_again(cluster, 1)
    cluster.start_etcd()
    if has_trigger:
        cluster.start_nodes(0)
        cluster.stop_node(0)
    shutil.rmtree(cluster.store_root / "shardwire-mother-0")
    cluster.start_nodes(0)

    with cluster.connect(timeout=10) as client:
        client.write("events", {"x": [1]})


@with_control
def test_old_store_of_one_node_does_not_stop_new_cluster(create_cluster, has_trigger):
    """A node with blocks of a deleted cluster fences the new catalog of the other nodes."""
    cluster = create_cluster(1, executable=EXECUTABLE)
    with cluster.connect() as client:
        for _ in range(30):
            client.write("old", {"x": [1]}, mode="replace")
    initialize_again(cluster, 3)
    if not has_trigger:
        shutil.rmtree(cluster.store_root / "shardwire-mother-0")
    cluster.start_etcd()
    cluster.start_nodes(1, 2)
    with cluster.connect_to_node(1, timeout=10) as client:
        client.create_user("alice")
        cluster.start_nodes(0)
        time.sleep(3)
        cluster.stop_node(0)

        assert "alice" in [each.name for each in client.list_principals()]
