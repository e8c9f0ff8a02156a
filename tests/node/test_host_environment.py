"""Nodes on hosts with other users, cgroup limits, IPv6 names and address translation."""

import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

import shardwire
from shardwire.config import load_config
from shardwire.local.resources import reserve_port
from shardwire.rpc.hosts import resolve_host
from shardwire.system import host_limits
from shardwire.system.private_files import ensure_private_directory

OTHER_UID = 65534


@pytest.fixture
def create_cgroups(monkeypatch, tmp_path):
    def create(membership, files):
        for name, content in {"membership": membership, **files}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(content)
        monkeypatch.setattr(host_limits, "_CGROUP_ROOT", tmp_path)
        monkeypatch.setattr(host_limits, "_CGROUP_MEMBERSHIP_FILE", tmp_path / "membership")

    return create


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/", {"cpu.max": "max 100000"}, 64),
        ("0::/pod/node", {"pod/cpu.max": "250000 100000", "pod/node/cpu.max": "max 100000"}, 3),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 64),
        (
            "1:cpu,cpuacct:/docker/node",
            {"cpu,cpuacct/cpu.cfs_quota_us": "50000", "cpu,cpuacct/cpu.cfs_period_us": "100000"},
            1,
        ),
    ],
)
def test_core_count_follows_the_cgroup_quota(
    create_cgroups, monkeypatch, membership, files, expected_count
):
    create_cgroups(membership, files)
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: range(64))
    assert host_limits.count_cores() == expected_count


def test_node_refuses_a_budget_above_its_limits(run_command, create_cgroups, hosts, tmp_path):
    options = f"--hosts {hosts[0]} --store-root {tmp_path}"
    run_command(f"init large {options} --memory {shutil.disk_usage(tmp_path).total // 10**9 + 1}GB")
    assert "file system" in run_command("node large/node-0/node.toml", 2)["message"]
    create_cgroups("0::/service", {"service/memory.max": "500000000"})
    run_command(f"init small {options} --memory 501MB")
    assert "cgroup, 500000000" in run_command("node small/node-0/node.toml", 2)["message"]


@pytest.mark.requires_root
@pytest.mark.parametrize("name", ["root", "root/store", "root/store/segment", "root/store/link"])
def test_directory_with_a_path_of_another_user_is_refused(tmp_path, name):
    tmp_path.chmod(0o1777)
    directory = tmp_path / "root/store"
    ensure_private_directory(directory)
    (directory / "segment").touch()
    (directory / "link").symlink_to(tmp_path)
    os.lchown(tmp_path / name, OTHER_UID, OTHER_UID)
    with pytest.raises(shardwire.InvalidRequestError, match=f"{name} is owned by uid {OTHER_UID}"):
        ensure_private_directory(directory)


@pytest.mark.requires_root
@pytest.mark.parametrize("key", ["store_directory", "state_directory"])
def test_node_does_not_start_in_a_directory_of_another_user(run_command, hosts, tmp_path, key):
    run_command(f"init lab --hosts {hosts[0]} --memory 64MiB --store-root {tmp_path}")
    directory = Path(getattr(load_config("lab/node-0/node.toml"), key))
    directory.mkdir()
    os.chown(directory, OTHER_UID, OTHER_UID)
    command = [sys.executable, "-m", "shardwire", "node", "lab/node-0/node.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=240)
    assert f"{directory} is owned by uid {OTHER_UID}" in result.stderr
    assert list(directory.iterdir()) == []


def test_node_listens_on_bind_host_and_advertises_host(run_command, start_process, hosts, tmp_path):
    run_command(
        f"init lab --hosts {hosts[0]} --bind-host 0.0.0.0 --memory 64MiB --store-root {tmp_path}"
    )
    with reserve_port() as control, reserve_port() as data:
        control_port, data_port = control.getsockname()[1], data.getsockname()[1]
        path = Path("lab/node-0/node.toml")
        text = path.read_text().replace("= 7400", f"= {control_port}")
        path.write_text(text.replace("= 7401", f"= {data_port}"))
        start_process(sys.executable, "-m", "shardwire", "node", path)
        addresses = [f"{hosts[1]}:{control_port}"]
        with shardwire.connect("lab/admin.toml", addresses=addresses, timeout=240) as client:
            client.write("events", {"x": [1]})
            assert [node.address.host for node in client.get_status().nodes] == [hosts[0]]


@pytest.mark.parametrize("addresses", [["::1"], ["::1", "127.0.0.1"]])
def test_name_resolves_to_ipv4_if_it_has_both_families(monkeypatch, addresses):
    results = [socket.getaddrinfo(address, None)[0] for address in addresses]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: results)
    assert resolve_host("node") == addresses[-1]


@pytest.mark.requires_root
def test_pull_between_an_ipv6_only_name_and_a_dual_stack_name(run_command, tmp_path):
    # The namespaces have their own /etc/hosts and loopback device, and end with the script.
    prefix = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"]
    setup = "mount --bind hosts /etc/hosts; ip link set lo up; ip address add fd00::5 dev lo"
    Path("hosts").write_text("fd00::5 ipv6-only\n::1 dual-stack\n127.0.0.1 dual-stack\n")
    if subprocess.run([*prefix, setup]).returncode:
        pytest.skip("cannot create a namespace with IPv6")
    Path("input.csv").write_text("x\n1\n2\n")
    for cluster, host in (("mother", "ipv6-only"), ("lab", "dual-stack")):
        run_command(f"init {cluster} --hosts {host} --memory 64MiB --store-root {tmp_path}")
    run_command("trust mother lab")
    script = f"""{setup}
        shardwire() {{ "{sys.executable}" -m shardwire "$@"; }}
        shardwire node mother/node-0/node.toml 2>mother.log &
        shardwire node lab/node-0/node.toml 2>lab.log &
        for log in mother.log lab.log; do until grep -q "is ready" $log; do sleep 0.1; done; done
        shardwire load events input.csv -p mother/admin.toml
        shardwire grant read events --cluster lab -p mother/admin.toml
        shardwire pull mother events -p lab/admin.toml
        shardwire export events output.csv -p lab/admin.toml
    """
    subprocess.run([*prefix, script], check=True, timeout=240)
    assert Path("output.csv").read_text().split()[1:] == ["1", "2"]


def test_kernel_tls_from_openssl_configuration_is_turned_off(run_command, tmp_path):
    run_command("init lab --hosts node --memory 1GB")
    Path("openssl.cnf").write_text(
        "openssl_conf = main\n[main]\nssl_conf = ssl\n[ssl]\nsystem_default = defaults\n"
        "[defaults]\nOptions = KTLS\n"
    )
    script = """if True:
        import ssl
        from shardwire.rpc.credentials import OP_ENABLE_KTLS, create_tls_context
        protocol, pem = ssl.PROTOCOL_TLS_SERVER, open("lab/node-0/ca.crt").read()
        for context in (ssl.SSLContext(protocol), create_tls_context(protocol, pem)):
            print(bool(context.options & OP_ENABLE_KTLS))
    """
    environment = os.environ | {"OPENSSL_CONF": str(tmp_path / "openssl.cnf")}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment, text=True)
    inherited, actual = output.split()
    if inherited == "False":
        pytest.skip("this OpenSSL has no KTLS option")
    assert actual == "False"
