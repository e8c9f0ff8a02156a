"""Clusters in which one node missed an upgrade.

SHARDWIRE_0_2_EXECUTABLE and SHARDWIRE_0_3_EXECUTABLE name the commands of those releases.
"""

import json
import os
import time
from functools import partial

import pytest

from tests.support.cases import with_control
from tests.support.deployments import EXECUTABLE, run_command
from tests.support.platforms import capture_error, requires_etcd, wait_until

pytestmark = requires_etcd


def get_previous_executable(release):
    variable = f"SHARDWIRE_{release.replace('.', '_')}_EXECUTABLE"
    return os.environ.get(variable) or pytest.skip(f"{variable} is not set")


def upgrade_cluster(cluster, skipped_node=None):
    """Follow "Upgrading". The host of `skipped_node` misses the `ln -sfnT` step."""
    nodes, previous_executable = sorted(cluster.processes.keys() - {"etcd"}), cluster.executable
    path = cluster.directory / "etcd-0" / "etcd.yaml"
    if not (options := json.loads(path.read_text())).get("enable-grpc-gateway"):
        settings = {"enable-grpc-gateway": True, "logger": "zap", "log-level": "error"}
        path.write_text(json.dumps(options | settings))
        cluster.stop_node("etcd")
        cluster.start_etcd()
    for node in nodes:
        cluster.stop_node(node)
        path = cluster.get_node_directory(node) / "node.toml"
        if node != skipped_node and "backup_directory" not in path.read_text():
            path.write_text('backup_directory = "backups"\n' + path.read_text())
    cluster.executable = EXECUTABLE
    cluster.start_nodes(*(node for node in nodes if node != skipped_node))
    if skipped_node is not None:
        command = [previous_executable, "node", "node.toml"]
        cluster.start_process(skipped_node, command, cluster.get_node_directory(skipped_node))


@with_control
def test_node_of_previous_release_does_not_fail_writes(create_cluster, has_trigger):
    """U4: a 0.3.0 node registers again after 15 s, and then is the commit node of some arrays."""
    cluster = create_cluster(3, executable=get_previous_executable("0.3"), start=False)
    cluster.start_all()
    upgrade_cluster(cluster, skipped_node=2)
    if not has_trigger:
        cluster.kill_process(2)
    time.sleep(8)
    errors, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline and not any(errors):
        with cluster.connect_to_node(0) as client:
            for name in (f"table_{index}" for index in range(8)):
                errors.append(
                    capture_error(partial(client.write, name, {"x": [1]}, mode="replace"))
                )

    assert not any(errors), next(filter(None, errors))


@with_control
def test_pull_avoids_source_node_of_previous_release(create_cluster, has_trigger):
    """U4, P4.b: a coordinator never leaves a source seed that runs 0.2.0."""
    executable = get_previous_executable("0.2")
    mother = create_cluster(3, executable=executable, start=False)
    lab = create_cluster(1, name="lab", start=False)
    run_command("trust", mother.directory, lab.directory / "cluster.toml", executable=executable)
    run_command("trust", lab.directory, mother.directory / "cluster.toml")
    mother.start_all()
    upgrade_cluster(mother, skipped_node=2)
    if not has_trigger:
        mother.kill_process(2)
    lab.start_all()
    with mother.connect_to_node(0) as client:
        assert wait_until(lambda: not capture_error(lambda: client.write("events", {"x": [1]})), 20)
        client.grant_access("read", "*", cluster="lab")

    # Each process of the destination chooses one of the three seeds at random.
    for _ in range(10):
        with lab.connect() as client:
            pull = partial(client.pull, "mother", "events", replace=True)
            errors = [capture_error(lambda pull=pull: pull().wait()) for _ in range(3)]
        assert not all(errors), errors
        lab.stop_node(0)
        lab.start_nodes(0)
