"""Recovery after another program has deleted or truncated commit logs."""

import os

import pytest

from tests.support.cases import with_control
from tests.support.platforms import requires_etcd

pytestmark = requires_etcd


@with_control
@pytest.mark.parametrize("node_count", [1, 3])
def test_recover_detects_deleted_log_segments_of_all_nodes(create_cluster, node_count, has_trigger):
    """O16 (OT6): a log without its `*.log` files still counts as complete."""
    cluster = create_cluster(node_count)
    cluster.wait_for_checkpoint()
    with cluster.connect() as client:
        client.write("events", {"id": [1]})
    cluster.kill_process("etcd")
    for path in cluster.list_state_files("*.log") if has_trigger else ():
        path.unlink()
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()

    result = cluster.run_command("recover", check=not has_trigger)

    with cluster.connect() as client:
        assert result.returncode != 0 or client.list_arrays() == ["events"], result.stdout


@with_control
@pytest.mark.parametrize("fault", ["deleted", "truncated"])
def test_recover_detects_lost_log_segments(create_cluster, fault, has_trigger):
    """O16: a node that has lost its `*.log` files counts as complete while `origin` exists."""
    cluster = create_cluster(3)
    expected_names = [f"table_{index:02}" for index in range(12)]
    cluster.wait_for_checkpoint()
    with cluster.connect() as client:
        for name in expected_names:
            client.write(name, {"id": [1]})
    cluster.kill_process("etcd")
    for path in cluster.get_node_directory(1).glob("state/catalog-*/*.log") if has_trigger else ():
        path.unlink() if fault == "deleted" else os.truncate(path, 0)
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()

    result = cluster.run_command("recover", check=not has_trigger)

    with cluster.connect() as client:
        assert result.returncode != 0 or client.list_arrays() == expected_names, result.stdout
