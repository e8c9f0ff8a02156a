"""Procedures on a deployment with a SQLite catalog.

The upgrade tests need SHARDWIRE_PREVIOUS_EXECUTABLE, the `shardwire` command of release 0.2.0.
"""

import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import tomllib

import pytest

import shardwire
from tests.support.deployments import EXECUTABLE
from tests.support.platforms import wait_until

PREVIOUS_EXECUTABLE = os.environ.get("SHARDWIRE_PREVIOUS_EXECUTABLE")
requires_previous_release = pytest.mark.skipif(
    PREVIOUS_EXECUTABLE is None, reason="SHARDWIRE_PREVIOUS_EXECUTABLE is not set"
)


def run_command(executable, *arguments, check=True):
    command = [executable, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=check, timeout=120)


def wait_for_node_failure(client, node):
    def is_node_down():
        return not any(entry.node == node and entry.is_alive for entry in client.get_status().nodes)

    assert wait_until(is_node_down, timeout=30)
    time.sleep(3)  # The catalog records the failure later than `get_status` reports it.


def find_free_port_range(port_count):
    """Return the first of `port_count` consecutive loopback ports that can be bound."""
    for first_port in range(21000 + os.getpid() % 400 * 20, 32000, 20):
        try:
            for port in range(first_port, first_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
        except OSError:
            continue
        return first_port
    raise RuntimeError(f"no free range of port_count={port_count} ports")


class Deployment:
    """A cluster from `shardwire init`, with a failure domain and backup directory per node."""

    def __init__(self, directory, store_root):
        self.directory = directory
        self.store_root = store_root
        self.profile = directory / "admin.toml"
        self.processes = {}

    def create_configuration(self, node_count, executable=EXECUTABLE):
        run_command(
            executable, "init", "mother", "-o", self.directory, "--memory", "128MB",
            "--hosts", ",".join(["127.0.0.1"] * node_count),
            "--port", find_free_port_range(2 * node_count), "--store-root", self.store_root,
        )  # fmt: skip
        for node in range(node_count):
            path = self.get_configuration_path(node)
            setting = f'failure_domain = "rack-{node}"'
            path.write_text(re.sub(r"(?m)^failure_domain = .*$", setting, path.read_text()))

    def get_configuration_path(self, node):
        return self.directory / f"node-{node}" / "node.toml"

    def start_node(self, node, executable=EXECUTABLE):
        node_directory = self.directory / f"node-{node}"
        with open(node_directory / "node.log", "ab") as log_file:
            self.processes[node] = subprocess.Popen(
                [executable, "node", "node.toml"], cwd=node_directory, stderr=log_file
            )

    def start_nodes(self, node_count, executable=EXECUTABLE):
        for node in range(node_count):
            self.start_node(node, executable)
        expected = f"{node_count} of {node_count} nodes alive"
        assert wait_until(lambda: expected in self.run_status(executable).stdout, timeout=400)

    def stop_node(self, node):
        process = self.processes.pop(node)
        process.terminate()
        process.wait(timeout=60)

    def run_status(self, executable=EXECUTABLE):
        return run_command(executable, "status", "-p", self.profile, check=False)


@pytest.fixture
def deployment(tmp_path):
    store_root = tempfile.mkdtemp(prefix="shardwire-usage-", dir="/dev/shm")
    cluster = Deployment(tmp_path / "mother", store_root)
    yield cluster
    for node in list(cluster.processes):
        cluster.stop_node(node)
    shutil.rmtree(store_root)


@requires_previous_release
def test_one_node_of_previous_release_does_not_disable_cluster(deployment):
    deployment.create_configuration(node_count=3, executable=PREVIOUS_EXECUTABLE)
    deployment.start_nodes(node_count=3, executable=PREVIOUS_EXECUTABLE)
    csv_path = deployment.directory / "events.csv"
    csv_path.write_text("id\n" + "".join(f"{index}\n" for index in range(300_000)))
    run_command(PREVIOUS_EXECUTABLE, "load", "events", csv_path, "-p", deployment.profile)
    for node in range(3):
        deployment.stop_node(node)

    # The host of node 2 missed the `ln -sfnT` step of the upgrade.
    for node, executable in enumerate([EXECUTABLE, EXECUTABLE, PREVIOUS_EXECUTABLE]):
        deployment.start_node(node, executable)
    time.sleep(30)

    sql = "SELECT sum(id) FROM events"
    query_result = run_command(EXECUTABLE, "query", sql, "-p", deployment.profile, check=False)
    for result in (query_result, deployment.run_status()):
        assert result.returncode == 0 or "node 2" in result.stderr, result.stderr


@requires_previous_release
def test_add_node_to_configuration_of_previous_release_handles_backup_directory(deployment):
    deployment.create_configuration(node_count=2, executable=PREVIOUS_EXECUTABLE)

    result = run_command(EXECUTABLE, "add-node", deployment.directory, "127.0.0.1")

    configuration = tomllib.loads(deployment.get_configuration_path(2).read_text())
    assert (
        "backup_directory" in configuration or "backup_directory" in result.stdout + result.stderr
    )


@requires_previous_release
def test_rotation_of_previous_release_configuration_handles_etcd_gateway(tmp_path):
    directory = tmp_path / "mother"
    run_command(
        PREVIOUS_EXECUTABLE, "init", "mother", "-o", directory, "--memory", "128MB",
        "--hosts", "127.0.0.1", "--etcd-hosts", "127.0.0.1",
    )  # fmt: skip

    result = run_command(EXECUTABLE, "rotate-certificates", directory, "start")

    # The command instructs the operator to copy this file over the upgraded one.
    etcd_configuration = (directory / "etcd-0" / "etcd.yaml").read_text()
    assert "enable-grpc-gateway" in etcd_configuration + result.stdout + result.stderr


def test_removed_node_does_not_rejoin_after_restart(deployment):
    deployment.create_configuration(node_count=3)
    deployment.start_nodes(node_count=3)
    with shardwire.connect(deployment.profile) as client:
        client.drain_node(2)
        deployment.stop_node(2)
        wait_for_node_failure(client, 2)
        client.remove_node(2)

        # The documented procedure leaves the systemd unit enabled, so a reboot starts it.
        deployment.start_node(2)

        assert not wait_until(lambda: len(client.get_status().nodes) == 3, timeout=30)


def test_remove_node_succeeds_immediately_after_process_exit(deployment):
    deployment.create_configuration(node_count=3)
    deployment.start_nodes(node_count=3)
    with shardwire.connect(deployment.profile) as client:
        client.drain_node(2)
        deployment.stop_node(2)

        client.remove_node(2)


def test_open_client_reconnects_after_certificate_rotation(deployment):
    deployment.create_configuration(node_count=1)
    deployment.start_nodes(node_count=1)
    with shardwire.connect(deployment.profile) as client:
        client.write("events", {"id": [0]})
        for step in ("start", "issue"):  # Each step updates the profile file.
            run_command(EXECUTABLE, "rotate-certificates", deployment.directory, step)
        # A restart closes the connections, as the idle timeout of 60 s does after a reload.
        deployment.stop_node(0)
        deployment.start_nodes(node_count=1)

        client.write("events", {"id": [1]}, mode="append")


@pytest.mark.parametrize("hosts", ["node[01-04]", "gpu[01-02,07]"])
def test_init_expands_or_rejects_slurm_host_list(tmp_path, hosts):
    result = run_command(
        EXECUTABLE, "init", "job", "-o", tmp_path / "job", "--memory", "1GB",
        "--hosts", hosts, "--etcd-hosts", "127.0.0.1", check=False,
    )  # fmt: skip

    paths = tmp_path.glob("job/node-*/node.toml")
    host_names = [tomllib.loads(path.read_text())["host"] for path in paths]
    assert result.returncode in (0, 2)
    assert not any("[" in host_name for host_name in host_names), host_names
