"""Changes of trust and certificates on running nodes."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pytest
from msgspec.structs import replace

import shardwire
from shardwire.config import NodeConfig, save_config
from shardwire.local.etcd import find_etcd
from shardwire.system.toml_files import load_toml
from tests.polling import wait_until

TABLE = pa.table({"value": range(100_000)})


class Node:
    def __init__(self, directory):
        self._log_path = Path(directory, "node.log")
        command = [sys.executable, "-m", "shardwire", "node", f"{directory}/node-0/node.toml"]
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(command, stderr=log)

    def wait_for_message(self, message, count=1):
        wait_until(lambda: self._log_path.read_text().count(message) >= count, timeout=240)

    def reload_config(self, expected_message="reloaded certificates"):
        count = self._log_path.read_text().count(expected_message)
        self.process.send_signal(signal.SIGHUP)
        self.wait_for_message(expected_message, count + 1)


@pytest.fixture
def start_nodes():
    nodes = []

    def start(*directories):
        nodes.extend(map(Node, directories))
        for node in nodes:
            node.wait_for_message("node is ready")
        return nodes

    yield start
    for node in nodes:
        node.process.kill()
        node.process.wait()


@pytest.fixture
def initialize_cluster(run_command, hosts, tmp_path):
    def initialize(name, directory, port, options=""):
        run_command(
            f"init {name} -o {directory} --hosts {hosts[0]} --port {port} --memory 64MiB "
            f"--store-root {tmp_path / directory} {options}"
        )

    return initialize


def test_running_source_trusts_a_new_cluster_and_never_passes_on_its_grants(
    run_command, initialize_cluster, start_nodes
):
    def get_denial(directory):
        return run_command(f"pull mother events --replace -p {directory}/admin.toml", 5)["message"]

    initialize_cluster("mother", "mother", 7400)
    for directory, port in (("first", 7402), ("second", 7404)):
        initialize_cluster("lab", directory, port)
        run_command(f"trust {directory} mother/cluster.toml")
    source, *_ = start_nodes("mother", "first", "second")
    with shardwire.connect("mother/admin.toml") as client:
        client.write("events", TABLE)
    assert "'mother' does not trust cluster 'lab'" in get_denial("first")

    run_command("trust mother first/cluster.toml")
    source.reload_config()
    run_command("grant read events --cluster lab -p mother/admin.toml")
    run_command("trust mother first/cluster.toml")
    source.reload_config()
    path = Path("mother/node-0/node.toml")
    config = load_toml(path, NodeConfig)
    path.write_text("invalid")
    source.reload_config("was not reloaded")
    save_config(config, path)
    run_command("pull mother events -p first/admin.toml")

    assert "already trusts" in run_command("trust mother second/cluster.toml", 2)["message"]
    run_command("trust mother second/cluster.toml --replace")
    source.reload_config()
    assert "no read grant" in get_denial("second")
    assert "does not trust" in get_denial("first")

    save_config(replace(config, peers=()), path)
    run_command("trust mother second/cluster.toml")
    source.reload_config()
    assert "no read grant" in get_denial("second")
    run_command("grant read events --cluster lab -p mother/admin.toml")
    run_command("pull mother events -p second/admin.toml")

    save_config(replace(config, peers=()), path)
    run_command("trust mother second/cluster.toml")
    source.reload_config()
    assert "no read grant" in get_denial("second")


def test_pulls_and_scans_work_after_each_step_of_a_rotation(
    run_command, initialize_cluster, start_nodes, start_process, hosts
):
    def start_etcd():
        return start_process(find_etcd(), "--config-file", "etcd.yaml", cwd="mother/etcd-0")

    catalog = f"--etcd-hosts {hosts[0]} --etcd-port 7404" if find_etcd() else ""
    initialize_cluster("mother", "mother", 7400, catalog)
    initialize_cluster("lab", "lab", 7402)
    run_command("trust mother lab")
    shutil.copy("mother/admin.toml", "outdated.toml")
    etcd = catalog and start_etcd()
    nodes = start_nodes("mother", "lab")
    for source, destination in (("mother", "lab"), ("lab", "mother")):
        with shardwire.connect(f"{source}/admin.toml") as client:
            client.write("events", TABLE)
            client.grant_access("read", "events", cluster=destination)
    run_command("rotate-certificates mother issue", expected_code=2)

    for step in ("start", "issue", "finish"):
        run_command(f"rotate-certificates mother {step}")
        if step == "start":
            run_command("rotate-certificates mother finish", expected_code=2)
        run_command("trust lab mother/cluster.toml --rotated")
        for node in nodes:
            node.reload_config()
        if etcd:
            etcd.kill()
            etcd.wait()
            etcd = start_etcd()
            wait_until(lambda: can_list_arrays("mother/admin.toml"))
        for source, destination in (("mother", "lab"), ("lab", "mother")):
            with shardwire.connect(f"{destination}/admin.toml") as client:
                client.pull(source, "events", name=step).wait(60)
                assert client.read(step).read_all() == TABLE
                assert client.query(f'SELECT * FROM "{step}"') == TABLE
                assert client.delete(step, where="value < 10") == 10

    assert "certificate verify failed" in run_command("ls -p outdated.toml", 5)["message"]


def test_open_client_follows_a_rotation(run_command, initialize_cluster, start_nodes):
    initialize_cluster("mother", "mother", 7400)
    client = shardwire.connect("mother/admin.toml")
    for step in ("start", "issue"):
        run_command(f"rotate-certificates mother {step}")
    start_nodes("mother")
    with client:
        client.write("events", TABLE)
        assert client.read("events").read_all() == TABLE


def test_reload_during_the_imports_does_not_stop_a_node(initialize_cluster):
    initialize_cluster("mother", "mother", 7400)
    node = Node("mother")
    try:
        wait_until(lambda: "numpy" in Path(f"/proc/{node.process.pid}/maps").read_text())
        node.reload_config()
    finally:
        node.process.kill()
        node.process.wait()


def can_list_arrays(profile):
    with shardwire.connect(profile) as client:
        try:
            return bool(client.list_arrays())
        except shardwire.DataUnavailableError:
            return False


def test_new_trust_ignores_the_entry_of_a_removed_node(run_command, initialize_cluster):
    """OS5: `remove-node` leaves the node's directory, whose peer ID would revive old grants."""
    initialize_cluster("mother", "mother", 7400)
    initialize_cluster("lab", "lab", 7402)
    run_command("trust mother lab/cluster.toml")
    shutil.copytree("mother/node-0", "mother/node-1")
    path = Path("mother/node-0/node.toml")
    config = load_toml(path, NodeConfig)
    save_config(replace(config, peers=()), path)

    run_command("trust mother lab/cluster.toml")

    assert load_toml(path, NodeConfig).peers[0].id != config.peers[0].id
