import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pyarrow as pa
import pytest

import shardwire
from shardwire.local.cleanup import NAMESPACE_DIRECTORY, is_process_alive
from shardwire.local.etcd import find_etcd
from tests.template_process import call_in_new_process

TABLE = pa.table({"number": range(1000)})
requires_etcd = pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")

# Deliberately has no `if __name__ == "__main__"` guard.
PARENT_SCRIPT = """
import json, sys
import shardwire

platform = shardwire.LocalPlatform({"lab": 2}, **json.loads(sys.argv[1]))
nodes = platform.list_nodes("lab")
pids = [pid for node in nodes for pid in node.pids]
if "etcd" in sys.argv[1]:
    pids += [member.pid for member in platform.get_catalog("lab").members]
nodes[0].pause()
paths = [str(platform.directory), str(platform.store_directory)]
print(json.dumps([pids, paths, [node.namespace for node in nodes if node.namespace]]), flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize(
    "options",
    [
        {},
        pytest.param({"catalog": "etcd"}, marks=requires_etcd),
        pytest.param({"link_mbit": 100}, marks=pytest.mark.requires_root),
    ],
    ids=str,
)
def test_sigkill_of_the_parent_process_group_removes_everything(options, tmp_path):
    script = tmp_path / "parent.py"
    script.write_text(PARENT_SCRIPT)
    with subprocess.Popen(
        [sys.executable, script, json.dumps(options)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        process_group=0,
    ) as parent:
        pids, paths, namespaces = json.loads(parent.stdout.readline())
        paths += [NAMESPACE_DIRECTORY / name for name in namespaces]

        def list_resources():
            return [*filter(is_process_alive, pids), *filter(os.path.exists, paths)]

        assert list_resources() == pids + paths
        os.killpg(parent.pid, signal.SIGKILL)

    deadline = time.monotonic() + 60
    while list_resources() and time.monotonic() < deadline:
        time.sleep(0.05)
    assert list_resources() == []


def test_kill_keeps_memory_and_wipe_erases_it():
    with shardwire.LocalPlatform({"lab": 1}) as platform:
        client, node = platform.connect("lab", timeout=3), platform.get_node("lab", 0)
        client.write("numbers", TABLE)
        pids = node.pids
        assert len(pids) >= 2

        node.kill()
        assert not any(map(is_process_alive, pids))
        assert node.pids == []
        node.start()
        assert client.read("numbers").read_all() == TABLE

        node.kill(wipe=True)
        node.start()
        with pytest.raises(shardwire.DataUnavailableError):
            client.read("numbers").read_all()
        pids = node.pids

    assert not any(map(is_process_alive, pids))
    assert not platform.store_directory.exists()


def list_leaked_descriptors():
    initial_descriptors = set(os.listdir("/proc/self/fd"))
    with shardwire.LocalPlatform({"lab": 1}) as platform:
        platform.connect("lab").write("numbers", TABLE)
    platform.close()
    return set(os.listdir("/proc/self/fd")) - initial_descriptors


def test_close_releases_all_descriptors():
    assert call_in_new_process(list_leaked_descriptors) == set()


@pytest.mark.requires_root
def test_added_node_runs_in_its_namespace_and_can_be_isolated():
    with shardwire.LocalPlatform({"lab": 2}, link_mbit=100) as platform:
        client = platform.connect("lab")
        node = platform.add_node("lab")
        for pid in node.pids:
            assert Path(f"/proc/{pid}/ns/net").samefile(NAMESPACE_DIRECTORY / node.namespace)
        assert [status.is_alive for status in client.get_status().nodes] == [True, True, True]
        node.isolate()
        assert [status.is_alive for status in client.get_status().nodes] == [True, True, False]


def test_preload_failure_is_reported_with_its_cause():
    with pytest.raises(shardwire.ShardwireError, match="No module named 'absent_module'"):
        shardwire.LocalPlatform({"lab": 1}, preload=["absent_module"])


@pytest.mark.parametrize(
    ("clusters", "options", "expected_message"),
    [
        ({}, {}, "at least one cluster"),
        ({"lab": 0}, {}, "node count of 'lab'"),
        ({"a/b": 1}, {}, "invalid cluster name"),
        ({"lab": 1}, {"catalog": "redis"}, "'redis'"),
        ({"lab": 1}, {"link_mbit": 0}, "link_mbit must be positive"),
        ({"lab": 1}, {"node_memory_bytes": -1}, "node_memory_bytes"),
    ],
)
def test_invalid_arguments_are_rejected(clusters, options, expected_message):
    with pytest.raises(shardwire.InvalidRequestError, match=expected_message):
        shardwire.LocalPlatform(clusters, **options)


def test_invalid_lookups_name_the_valid_values(platform):
    with pytest.raises(shardwire.InvalidRequestError, match="did you mean 'mother'"):
        platform.connect("mothr")
    with pytest.raises(shardwire.InvalidRequestError, match="nodes 0 to 2"):
        platform.get_node("lab", 3)
    with pytest.raises(shardwire.InvalidRequestError, match="link_mbit"):
        platform.get_node("lab", 0).isolate()
