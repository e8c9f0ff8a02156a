"""The operator's commands, from `init` to a granted pull between separately started nodes."""

import shutil
import stat
import sys

import pyarrow as pa

import shardwire
from shardwire.config import load_config
from shardwire.local.etcd import find_etcd
from tests.polling import wait_until

TABLE = pa.table({"value": range(10)})


def test_operator_deploys_two_clusters(run_command, start_process, hosts, tmp_path):
    options = f"--memory 256MiB --store-root {tmp_path}"
    etcd = find_etcd()
    catalog = f"--etcd-hosts {hosts[0]} --etcd-port 7402" if etcd else ""
    run_command(f"init mother --hosts {hosts[0]} {options} {catalog}")
    run_command(f"init lab --hosts {hosts[1]} {options} --no-tls")
    run_command("trust mother lab")
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert {stat.S_IMODE(path.stat().st_mode) for path in files} == {0o600}

    if etcd:
        start_process(etcd, "--config-file", "etcd.yaml", cwd="mother/etcd-0")
    # A node needs only its own directory.
    shutil.move("mother/node-0", "moved")
    shutil.rmtree("mother/authority")
    nodes = [
        start_process(sys.executable, "-m", "shardwire", "node", path)
        for path in ("moved/node.toml", "lab/node-0/node.toml")
    ]
    with shardwire.connect("mother/admin.toml", timeout=240) as mother:
        mother.write("events", TABLE)

    token = run_command("user create alice -o alice.toml -p lab/admin.toml")
    run_command("grant write events* --user alice -p lab/admin.toml")
    denial = run_command("pull mother events -p alice.toml", expected_code=5)
    assert "cluster 'lab' has no read grant" in denial["message"]
    run_command("grant read events --cluster lab -p mother/admin.toml")
    run_command("pull mother events -p alice.toml")
    with shardwire.connect("alice.toml") as alice:
        assert alice.read("events").read_all() == TABLE

    run_command(f"user revoke-token alice {token['token_id']} -p lab/admin.toml")
    run_command("ls -p alice.toml", expected_code=5)
    principals = run_command("user list -p lab/admin.toml")
    assert [item["name"] for item in principals] == ["mother", "admin", "alice"]

    def list_actions():
        events = run_command("audit --name lab -p mother/admin.toml")["events"]
        return [event["action"] for event in events]

    wait_until(lambda: len(list_actions()) > 2)
    assert list_actions() == ["denied", "send", "finish_send"]
    for node in nodes:
        node.terminate()
        assert node.wait(60) == 0


def test_init_refuses_unsafe_requests(run_command):
    command = "init mother --memory 1GB --hosts first"
    assert "etcd" in run_command(f"{command},second", expected_code=2)["message"]
    run_command(command)
    assert "not empty" in run_command(command, expected_code=2)["message"]
    assert "distinct names" in run_command("trust mother mother", expected_code=2)["message"]


def test_added_nodes_use_the_ports_of_init(run_command):
    run_command("init mother --memory 1GB --hosts first --etcd-hosts first --port 9000")
    for arguments in ("second", "second", "third", "second --replace 2", "first --replace 3"):
        run_command(f"add-node mother {arguments}")
    configs = [load_config(f"mother/node-{node}/node.toml") for node in range(4)]
    assert [config.control_port for config in configs] == [9000, 9000, 9002, 9002]
    error = run_command("add-node mother first --port 9001", expected_code=2)
    assert "port=9001" in error["message"]


def test_operator_adds_drains_and_moves_nodes(run_command, start_process, hosts, tmp_path):
    def start_node(node, port):
        path = f"mother/node-{node}/node.toml"
        process = start_process(sys.executable, "-m", "shardwire", "node", path)
        address = f"{hosts[0]}:{port}"
        client = shardwire.connect("mother/admin.toml", addresses=[address], timeout=240)
        while port not in [item.address.control_port for item in client.get_status().nodes]:
            assert process.poll() is None
        return process, client

    run_command(f"init mother --hosts {hosts[0]} --memory 64MiB --store-root {tmp_path}")
    assert "SQLite" in run_command(f"add-node mother {hosts[1]}", expected_code=2)["message"]
    run_command(f"add-node mother {hosts[0]} --replace 1", expected_code=2)
    first_process, client = start_node(0, 7400)
    with client:
        client.write("events", TABLE)

    run_command(f"add-node mother {hosts[0]} --port 7402")
    second_process, client = start_node(1, 7402)
    with client:
        client.drain_node(0)
    for process in (first_process, second_process):
        process.terminate()
        assert process.wait(60) == 0

    run_command(f"add-node mother {hosts[0]} --port 7404 --replace 1")
    with start_node(1, 7404)[1] as client:
        assert client.read("events").read_all() == TABLE


def test_nodes_of_one_host_share_a_failure_domain(run_command):
    command = "init mother --hosts a,b --etcd-hosts e --memory 1GB --nodes-per-host"
    assert "at least 1" in run_command(f"{command} 0", expected_code=2)["message"]
    run_command(f"{command} 2")

    configs = [load_config(f"mother/node-{node}/node.toml") for node in range(4)]
    actual = [(each.failure_domain, each.control_port, each.core_count) for each in configs]
    assert actual == [("a", 7400, 2), ("b", 7400, 2), ("a", 7402, 2), ("b", 7402, 2)]
