"""The commands that change a cluster directory."""

import json
import re
import tomllib
from pathlib import Path

import pytest

from shardwire.cli.main import main


def run_command(text):
    assert main(text.split()) == 0


def read_toml(path):
    return tomllib.loads(Path(path).read_text())


@pytest.fixture(autouse=True)
def cluster_directories(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("mother", "lab"):
        run_command(f"init {name} --hosts {name}0,{name}1 --etcd-hosts e0 --memory 1GB")


@pytest.mark.parametrize(
    "command", ["add-node mother m2", "trust lab mother", "rotate-certificates mother start"]
)
def test_files_of_an_early_release_get_the_settings_of_the_upgrade(command):
    etcd_path = Path("mother/etcd-0/etcd.yaml")
    expected = json.loads(etcd_path.read_text())
    added_keys = {"enable-grpc-gateway", "logger", "log-level", "quota-backend-bytes", "max-wals"}
    etcd_path.write_text(json.dumps({key: expected[key] for key in expected.keys() - added_keys}))
    for path in Path("mother").glob("node-*/node.toml"):
        path.write_text(re.sub("backup_directory = .*", "", path.read_text()))

    run_command(command)

    assert json.loads(etcd_path.read_text()) == expected
    configs = map(read_toml, Path("mother").glob("node-*/node.toml"))
    assert {config["backup_directory"] for config in configs} == {"backups"}


def test_trust_learns_added_nodes_and_keeps_edited_addresses():
    run_command("trust lab mother")
    path = Path("lab/node-0/node.toml")
    path.write_text(path.read_text().replace("mother0:", "edited:"))
    run_command("add-node mother replacement --replace 0")
    run_command("add-node mother added")

    run_command("trust lab mother/cluster.toml")

    expected = ["mother1:7400", "replacement:7400", "added:7400"]
    assert read_toml("mother/cluster.toml")["addresses"] == expected
    assert read_toml(path)["peers"][0]["addresses"] == ["edited:7400", *expected]


@pytest.mark.parametrize(
    "command",
    ["add-node mother node[01-02]", "init job --hosts n0 --etcd-hosts e{0..2} --memory 1GB"],
)
def test_host_range_is_refused_without_effect(command, capsys):
    paths = set(Path().rglob("*"))
    assert main(command.split()) == 2
    assert "is not a host name" in capsys.readouterr().err
    assert set(Path().rglob("*")) == paths
