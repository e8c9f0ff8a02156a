"""Nodes that all restart at other addresses."""

import shutil

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import capture_error, requires_etcd, wait_until

pytestmark = requires_etcd


def replace_all_hosts(cluster, host_offset, keeps_state=True):
    """Move three nodes to other hosts, and update the profile's addresses."""
    cluster.kill_process("etcd")
    cluster.power_off_nodes(0, 1, 2)
    for node in range(3):
        if not keeps_state:
            shutil.rmtree(cluster.get_node_directory(node) / "state")
        old_host, new_host = cluster.get_host(node), cluster.get_host(node + host_offset)
        run_command("add-node", cluster.directory, new_host, "--replace", node)
        profile = cluster.profile.read_text().replace(f"{old_host}:", f"{new_host}:")
        cluster.profile.write_text(profile)
    cluster.start_all()


@with_control
def test_cluster_serves_after_all_hosts_are_replaced(create_cluster, has_trigger):
    """O2: all nodes run, but each asks the others at the addresses that they had before."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", {"x": [1]})

    replace_all_hosts(cluster, 10 if has_trigger else 0)

    with cluster.connect(timeout=15) as client:
        wait_until(lambda: not capture_error(client.list_arrays), 20)
        assert client.list_arrays() == ["events"]


def test_hosts_without_state_serve_at_other_addresses_after_an_override(create_cluster):
    """No node can prove that etcd's data is current, so only the operator can accept it."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", {"x": [1]})

    replace_all_hosts(cluster, 10, keeps_state=False)

    with cluster.connect(timeout=15) as client:
        with pytest.raises(shardwire.ShardwireError, match="force"):
            client.recover_catalog()
        client.recover_catalog(force=True)
        wait_until(lambda: not capture_error(client.list_arrays), 20)
        assert client.list_arrays() == ["events"]
        client.write("later", {"x": [2]})
        assert client.read("later").read_all().to_pydict() == {"x": [2]}
